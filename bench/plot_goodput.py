"""Plots the output of bench.goodput.

Usage: python3 -m bench.plot_goodput <journal/goodput.jsonl >journal/goodput.svg
"""

import json
import sys
from typing import Any

from bench.plot_split_scaling import (
    PANEL_HEIGHT,
    PANEL_WIDTH,
    format_grid_line,
    format_text,
    print_figure,
)

MAX_OFFERED, MAX_GOODPUT = 5, 1.2  # As multiples of the capacity.
SWEEP_COLOR, OVERLOAD_COLOR = "#1f77b4", "#d95f02"


def compute_point(offered: float, goodput: float) -> tuple[int, int]:
    x, y = PANEL_WIDTH * offered / MAX_OFFERED, PANEL_HEIGHT * (1 - goodput / MAX_GOODPUT)
    return round(x), round(y)


def draw_panel(kind: str, steps: list[Any]) -> list[str]:
    elements = [
        format_text(PANEL_WIDTH / 2, -12, f"Goodput / capacity: {kind}"),
        format_text(PANEL_WIDTH / 2, PANEL_HEIGHT + 34, "Offered load / capacity"),
    ]
    for goodput in (0, 0.25, 0.5, 0.75, 0.9, 1):
        _, y = compute_point(0, goodput)
        elements += [format_grid_line(0, y, PANEL_WIDTH, y), format_text(-6, y + 4, goodput, "end")]
    for offered in range(MAX_OFFERED + 1):
        x, y = compute_point(offered, 0)
        elements += [format_grid_line(x, 0, x, y), format_text(x, y + 16, offered)]
    capacity = max(step["goodput"] for step in steps if "p99_after_ms" not in step)
    for step in steps:
        x, y = compute_point(step["offered"] / capacity, step["goodput"] / capacity)
        color = OVERLOAD_COLOR if "p99_after_ms" in step else SWEEP_COLOR
        if x <= PANEL_WIDTH:
            elements.append(f'<circle cx="{x}" cy="{y}" r="4" fill="{color}"/>')
    return elements


def main() -> None:
    steps_by_kind: dict[str, list[Any]] = {}
    for step in map(json.loads, sys.stdin):
        steps_by_kind.setdefault(step["kind"], []).append(step)
    panels = [draw_panel(kind, steps) for kind, steps in steps_by_kind.items()]
    print_figure(panels, {"sweep": SWEEP_COLOR, "sustained overload": OVERLOAD_COLOR})


if __name__ == "__main__":
    main()
