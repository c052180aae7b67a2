#!/usr/bin/env python3
"""Draws the rate against the resolver's cores, from what `measure` printed. It needs matplotlib."""

import json
from pathlib import Path

import matplotlib.pyplot as pyplot

ROOT = Path(__file__).parents[2]
RESULTS = ROOT / "benchmarks" / "results" / "parallel-execution" / "rivals.jsonl"
NAMES = {"waves": "waves (the product)", "bounds": "bounds", "pipeline": "pipeline", "block-stm": "Block-STM"}

runs = [json.loads(line) for line in RESULTS.read_text().splitlines()]
figure, panels = pyplot.subplots(1, 4, figsize=(13, 3.8), layout="constrained")
for axes, workload in zip(panels, ["plain", "scarce", "close", "storm"]):
    own = [run for run in runs if run["workload"] == workload]
    for colour, (engine, name) in enumerate(NAMES.items()):
        # On one core all the designs are the same loop.
        points = sorted((run["cores"], run["rate"]) for run in own if run["engine"] == engine or run["cores"] == 1)
        if len(points) > 1:
            axes.plot(*zip(*points), "o-", color=f"C{colour}", label=name)
    axes.set_xscale("log", base=2)
    axes.set_xticks([1, 2, 4, 8], ["1", "2", "4", "8"])
    axes.set(title=workload, xlabel="the resolver's cores", ylim=(0, 1.1 * max(run["rate"] for run in own)))
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.grid(alpha=0.3)
    axes.legend(loc="lower right")
panels[0].set_ylabel("transactions confirmed a second")
figure.savefig(ROOT / "journal" / "plots" / "rate-against-resolver-cores.png", dpi=100)
