#!/usr/bin/env python3
"""Draws the rate against the resolver's cores, from what `measure` printed. It needs matplotlib."""

import json
from pathlib import Path
from statistics import median

import matplotlib.pyplot as pyplot

ROOT = Path(__file__).parents[2]
RESULTS = ROOT / "benchmarks" / "results" / "parallel-execution"


def plot(results, names, workloads, picture):
    """One panel for each workload, with a line through the medians of each design and a dot for each run."""
    runs = [json.loads(line) for line in (RESULTS / results).read_text().splitlines()]
    figure, panels = pyplot.subplots(1, len(workloads), figsize=(13, 3.8), layout="constrained")
    for axes, workload in zip(panels, workloads):
        own = [run for run in runs if run["workload"] == workload]
        for colour, (engine, name) in enumerate(names.items()):
            # On one core all the designs are the same loop.
            points = [(run["cores"], run["rate"]) for run in own if run["engine"] == engine or run["cores"] == 1]
            counts = sorted({cores for cores, _ in points})
            if len(counts) > 1:
                medians = [median(rate for cores, rate in points if cores == count) for count in counts]
                axes.plot(counts, medians, "-", color=f"C{colour}", label=name)
                axes.plot(*zip(*points), "o", color=f"C{colour}", markersize=4)
        axes.set_xscale("log", base=2)
        axes.set_xticks([1, 2, 4, 8], ["1", "2", "4", "8"])
        axes.set(title=workload, xlabel="the resolver's cores", ylim=(0, 1.1 * max(run["rate"] for run in own)))
        axes.yaxis.set_major_formatter("{x:,.0f}")
        axes.grid(alpha=0.3)
        axes.legend(loc="lower right")
    panels[0].set_ylabel("transactions confirmed a second")
    figure.savefig(ROOT / "journal" / "plots" / picture, dpi=100)


RIVALS = {"waves": "partitioned waves", "bounds": "bounds", "pipeline": "pipeline", "block-stm": "Block-STM"}
plot("rivals.jsonl", RIVALS, ["plain", "scarce", "close", "storm"], "rivals-against-resolver-cores.png")
plot(
    "overlapping.jsonl",
    {"overlapping": "overlapping waves"},
    ["plain", "chain", "close", "storm"],
    "rate-against-resolver-cores.png",
)
