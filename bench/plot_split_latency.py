"""Plots the latencies of each second of a benchmark report that has one split.

Usage: pagestore bench ... --json | python3 -m bench.plot_split_latency >split-latency.svg
"""

import json
import math
import sys
from typing import Any

from bench.plot_split_scaling import format_grid_line, format_text

WIDTH, HEIGHT, LEFT_MARGIN, TOP_MARGIN = 720, 260, 60, 24
MIN_EXPONENT, MAX_EXPONENT = 1, 5  # Of the latency in microseconds.
SERIES = (
    ("read p50", "reads", "p50_us", "#1b9e77"),
    ("read p99", "reads", "p99_us", "#1f77b4"),
    ("longest read", "reads", "max_us", "#999"),
    ("commit p99", "commits", "p99_us", "#d95f02"),
)


def compute_y(latency_us: float) -> float:
    exponent = min(max(math.log10(max(latency_us, 1)), MIN_EXPONENT), MAX_EXPONENT)
    return HEIGHT * (MAX_EXPONENT - exponent) / (MAX_EXPONENT - MIN_EXPONENT)


def draw_axes(second_count: int) -> list[str]:
    elements = [format_text(WIDTH / 2, HEIGHT + 34, "Seconds")]
    for exponent in range(MIN_EXPONENT, MAX_EXPONENT + 1):
        y = compute_y(10**exponent)
        label = format_text(-6, y + 4, f"{10**exponent / 1000:g} ms", "end")
        elements += [format_grid_line(0, y, WIDTH, y), label]
    for second in range(0, second_count + 1, max(1, second_count // 6)):
        elements.append(format_text(WIDTH * second / second_count, HEIGHT + 16, second))
    return elements


def draw_plot(report: Any) -> list[str]:
    seconds = report["seconds"]
    second_width = WIDTH / len(seconds)
    split = next(event for event in report["events"] if event["action"] == "split")
    split_x, split_width = (second_width * split[key] for key in ("at_seconds", "elapsed_seconds"))
    floor_y = compute_y(report["floor_read_p99_us"])
    elements = [
        f'<rect x="{split_x:.0f}" width="{split_width:.0f}" height="{HEIGHT}" fill="#fff3c4"/>',
        format_text(split_x + split_width / 2, -8, "split"),
        *draw_axes(len(seconds)),
        f'<path d="M0 {floor_y:.0f}H{WIDTH}" stroke="#000" stroke-dasharray="4"/>',
        format_text(130 * len(SERIES), HEIGHT + 56, "- - read p99 of the floor", "start"),
    ]
    for index, (name, group, key, color) in enumerate(SERIES):
        points = " ".join(
            f"{(second['second'] + 0.5) * second_width:.0f},{compute_y(second[group][key]):.0f}"
            for second in seconds
            if second[group]["count"]
        )
        elements += [
            f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"/>',
            format_text(130 * index, HEIGHT + 56, f"&#9679; {name}", "start", color),
        ]
    return elements


def main() -> None:
    width, height = LEFT_MARGIN + WIDTH + 20, TOP_MARGIN + HEIGHT + 70
    print(f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}"', end=" ")
    print('font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="#fff"/>')
    elements = draw_plot(json.load(sys.stdin))
    print(f'<g transform="translate({LEFT_MARGIN} {TOP_MARGIN})">', *elements, "</g></svg>")


if __name__ == "__main__":
    main()
