"""Draws the share of pulls on time against the load.

python3 lab/bench/plot.py <docs/performance.csv >docs/performance.svg
"""

import csv
import statistics
import sys
from collections import defaultdict

LEFT, RIGHT, TOP, BOTTOM = 60, 560, 20, 320
COLOURS = ["#777777", "#0072b2", "#009e73", "#d55e00"]
TARGET_PERCENT = 99

Runs = dict[str, dict[float, list[float]]]


def read() -> Runs:
    """Each run's percentage, by setup and load."""
    runs: Runs = defaultdict(lambda: defaultdict(list))
    for row in csv.DictReader(sys.stdin):
        runs[row["setup"]][float(row["gbps"])].append(float(row["percent_on_time"]))
    return runs


def draw(runs: Runs) -> list[str]:
    """A dot for each run, and a line through each setup's medians."""
    most_gbps = int(max(gbps for loads in runs.values() for gbps in loads)) + 2
    least_percent = int(min(min(each) for loads in runs.values() for each in loads.values())) // 10 * 10

    def x(gbps: float) -> int:
        return round(LEFT + (RIGHT - LEFT) * gbps / most_gbps)

    def y(percent: float) -> int:
        return round(TOP + (BOTTOM - TOP) * (100 - percent) / (100 - least_percent))

    parts = ['<rect width="100%" height="100%" fill="white"/>']
    for percent in range(least_percent, 101, 10):
        parts.append(f'<path d="M{LEFT} {y(percent)}H{RIGHT}" stroke="#e4e4e4"/>')
        parts.append(f'<text x="{LEFT - 8}" y="{y(percent) + 4}" text-anchor="end">{percent}</text>')
    for tick in range(0, most_gbps, 10):
        parts.append(f'<text x="{x(tick)}" y="{BOTTOM + 20}" text-anchor="middle">{tick}</text>')
    parts.append(f'<text x="{(LEFT + RIGHT) // 2}" y="{BOTTOM + 42}" text-anchor="middle">Load, Gb/s</text>')
    parts.append(f'<text transform="translate(18 {(TOP + BOTTOM) // 2}) rotate(-90)" text-anchor="middle">Pulls on time, %</text>')
    parts.append(f'<path d="M{LEFT} {y(TARGET_PERCENT)}H{RIGHT}" stroke="black" stroke-dasharray="2 4"/>')
    parts.append(f'<text x="{RIGHT + 8}" y="{y(TARGET_PERCENT) + 4}">Target: {TARGET_PERCENT}%</text>')
    for number, ((setup, loads), colour) in enumerate(zip(runs.items(), COLOURS, strict=True)):
        medians = " ".join(f"{x(gbps)},{y(statistics.median(each))}" for gbps, each in sorted(loads.items()))
        parts.append(f'<polyline points="{medians}" fill="none" stroke="{colour}" stroke-width="2"/>')
        for gbps, each in loads.items():
            parts += [f'<circle cx="{x(gbps)}" cy="{y(it)}" r="4" fill="{colour}" fill-opacity="0.7"/>' for it in each]
        parts.append(f'<text x="{RIGHT + 8}" y="{TOP + 70 + 22 * number}" fill="{colour}">&#9679; {setup}</text>')
    return parts


if __name__ == "__main__":
    print('<svg xmlns="http://www.w3.org/2000/svg" width="680" height="375" font-family="sans-serif" font-size="14">')
    print(*draw(read()), "</svg>", sep="\n")
