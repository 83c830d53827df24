"""Plots the output of bench.split_scaling.

Usage: python3 -m bench.plot_split_scaling <split-scaling.jsonl >split-scaling.svg
"""

import json
import math
import sys
from collections.abc import Callable
from typing import Any

PANEL_WIDTH, PANEL_HEIGHT, LEFT_MARGIN, TOP_MARGIN = 240, 200, 60, 30
SIZE_TICKS_GB = (1, 10, 100, 1000)
MIN_SIZE_GB, MAX_SIZE_GB = 0.6, 4000
COMPRESSIBLE_ROW_BYTES = 32
SERIES_COLORS = {"nearly empty pages": "#1f77b4", "incompressible pages": "#d95f02"}
PANELS: dict[str, Callable[[Any], Any]] = {
    "Split duration, s": lambda run: run["split_seconds"],
    "Bytes moved during the split, MB": lambda run: run["moved_mb"],
    "Worst read during the split, ms": lambda run: run["reads_during_split"]["max_us"] / 1000,
}


def format_text(
    x: float, y: float, text: object, anchor: str = "middle", fill: str = "#000"
) -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{fill}">{text}</text>'


def format_grid_line(x1: float, y1: float, x2: float, y2: float) -> str:
    return f'<path d="M{x1:.0f} {y1:.0f}L{x2:.0f} {y2:.0f}" stroke="#ddd"/>'


def compute_x(size_gb: float) -> float:
    return PANEL_WIDTH * math.log(size_gb / MIN_SIZE_GB, MAX_SIZE_GB / MIN_SIZE_GB)


def choose_tick_step(max_value: float) -> float:
    """Returns the round step with which four intervals cover max_value."""
    power = 10.0 ** math.floor(math.log10(max(max_value, 1) / 4))
    return next(power * factor for factor in (1, 2, 2.5, 5, 10) if 4 * power * factor >= max_value)


def draw_panel(title: str, runs: list[Any]) -> list[str]:
    get_value = PANELS[title]
    step = choose_tick_step(max(map(get_value, runs)))
    elements = [
        format_text(PANEL_WIDTH / 2, -12, title),
        format_text(PANEL_WIDTH / 2, PANEL_HEIGHT + 34, "Logical size of the static pages, GB"),
    ]
    for index in range(5):
        y = PANEL_HEIGHT * (1 - index / 4)
        label = format_text(-6, y + 4, f"{index * step:g}", "end")
        elements += [format_grid_line(0, y, PANEL_WIDTH, y), label]
    for size_gb in SIZE_TICKS_GB:
        x = compute_x(size_gb)
        label = format_text(x, PANEL_HEIGHT + 16, size_gb)
        elements += [format_grid_line(x, 0, x, PANEL_HEIGHT), label]
    for run in runs:
        color = list(SERIES_COLORS.values())[run["row_bytes"] > COMPRESSIBLE_ROW_BYTES]
        x, y = compute_x(run["logical_gb"]), PANEL_HEIGHT * (1 - get_value(run) / (4 * step))
        elements.append(f'<circle cx="{x:.0f}" cy="{y:.0f}" r="4" fill="{color}"/>')
    return elements


def print_figure(panels: list[list[str]], series_colors: dict[str, str]) -> None:
    width, height = len(panels) * (LEFT_MARGIN + PANEL_WIDTH) + 20, TOP_MARGIN + PANEL_HEIGHT + 70
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}"', end=" ")
    print('font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="#fff"/>')
    for index, elements in enumerate(panels):
        x = LEFT_MARGIN + index * (LEFT_MARGIN + PANEL_WIDTH)
        print(f'<g transform="translate({x} {TOP_MARGIN})">', *elements, "</g>")
    for index, (name, color) in enumerate(series_colors.items()):
        print(
            format_text(LEFT_MARGIN + 170 * index, height - 10, f"&#9679; {name}", "start", color)
        )
    print("</svg>")


def main() -> None:
    runs = [json.loads(line) for line in sys.stdin]
    print_figure([draw_panel(title, runs) for title in PANELS], SERIES_COLORS)


if __name__ == "__main__":
    main()
