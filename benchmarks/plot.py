#!/usr/bin/env python3
"""Plots latency against load, from what peers.py printed. It needs matplotlib.

    benchmarks/plot.py benchmarks/results/release-0.6/peers.txt docs/latency-against-load.svg

A line `# NAME, seed N` comes before each run. A curve joins the medians of a system's runs, and its band spans them.
It ends with a cross at the first rate at which most of its runs missed a transfer or had a p99 of over a second.
"""

import re
import statistics
import sys
from collections import defaultdict
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

TOP_MS = 1000
COLOURS = ("#0072b2", "#56b4e9", "#999999", "#009e73", "#d55e00")
THOUSANDS = (20, 80, 250, 1000, 4000)

# For each rate, the median and the p99 of each run.
Runs = dict[int, list[tuple[float, float]]]


def read(path: Path) -> dict[str, Runs]:
    systems: dict[str, Runs] = {}
    runs: Runs = {}
    for line in path.read_text().splitlines():
        if title := re.match(r"# (.+), seed \d+", line):
            runs = systems.setdefault(title[1], defaultdict(list))
        elif step := re.match(r"(\d+): ms=([\d.]+)/([\d.]+)/", line):
            has_missed = "refused=" in line or "unknown=" in line or float(step[3]) > TOP_MS
            runs[int(step[1])].append((TOP_MS, TOP_MS) if has_missed else (float(step[2]), float(step[3])))
    return systems


def draw(systems: dict[str, Runs]) -> Figure:
    figure = Figure(figsize=(9, 3.9), layout="constrained")
    for column, (axes, title) in enumerate(zip(figure.subplots(1, 2, sharey=True), ("median, ms", "p99, ms"))):
        for (name, runs), colour in zip(systems.items(), COLOURS):
            rates = sorted(runs)
            waits = [[run[column] for run in runs[rate]] for rate in rates]
            middle = [statistics.median_high(it) for it in waits]
            if TOP_MS in middle:
                end = middle.index(TOP_MS) + 1
                rates, waits, middle = rates[:end], waits[:end], middle[:end]
                axes.plot(rates[-1], TOP_MS, "x", color=colour, markersize=8)
            axes.plot(rates, middle, ".-", color=colour, label=None if column else name)
            axes.fill_between(rates, [*map(min, waits)], [*map(max, waits)], color=colour, alpha=0.12, linewidth=0)
        axes.set(xscale="log", yscale="log", ylim=(1, 1.3 * TOP_MS), title=title, xlabel="transfers offered a second")
        axes.set_xticks([1000 * it for it in THOUSANDS], [f"{1000 * it:,}" for it in THOUSANDS])
        axes.set_yticks([1, 10, 100, TOP_MS], ["1", "10", "100", "behind"])
        axes.minorticks_off()
        axes.grid(color="#eeeeee")
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    return figure


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    # Text stays text, and the same figures give the same file.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "keelhaul"})
    draw(read(Path(sys.argv[1]))).savefig(sys.argv[2], metadata={"Date": None})


if __name__ == "__main__":
    main()
