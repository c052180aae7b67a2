#!/usr/bin/env python3
"""Draws the plots of README.md and docs/performance.md. It needs matplotlib."""

import re
from pathlib import Path

import matplotlib.pyplot as pyplot

HERE = Path(__file__).parent
RUNS = (HERE / "results/real-machines/7-reference.txt").read_text()
PLOTS = HERE.parent / "journal/plots"
OURS, OTHERS = "#1f6fb2", "#999999"


def figure(title, height=3.4):
    _, axes = pyplot.subplots(figsize=(8, height), layout="constrained")
    axes.set_title(title, loc="left")
    axes.spines[["top", "right"]].set_visible(False)
    return axes


def peers():
    """The worst p99 of each comparison, from journal/retired/performance-of-0.2.md and experiments/aeron."""
    rows = [("TigerBeetle, 8 cores each", 135), ("Keelhaul 0.2, the same machines", 11.7)]
    rows += [("Aeron Cluster, 4 cores each", 12.2), ("Keelhaul before 0.2, the same machines", 17.4)]
    axes = figure("p99 at 80,000 transfers a second on three machines, in ms", 2.4)
    bars = axes.barh([0, 1, 2.5, 3.5], [p99 for _, p99 in rows], color=[OTHERS, OURS] * 2)
    axes.set_yticks([0, 1, 2.5, 3.5], [name for name, _ in rows])
    axes.bar_label(bars, padding=3)
    axes.invert_yaxis()
    pyplot.savefig(PLOTS / "waits-against-peers.png", dpi=110)


def the_close():
    axes = figure("p99 of each second of close: 40,000 a second, and then 80,000")
    for program, name, color in (("0.2", "0.2", OTHERS), ("new", "0.3", OURS)):
        for number, line in enumerate(re.findall(rf"^{program} close 40000,80000 .*\| (.*)$", RUNS, re.M)):
            label = None if number else f"version {name}, three runs"
            axes.plot(range(1, 17), list(map(int, line.split())), color=color, label=label)
    axes.set(xlabel="second", ylabel="ms", ylim=0)
    axes.legend(frameon=False)
    pyplot.savefig(PLOTS / "the-close.png", dpi=110)


def executors():
    points = re.findall(r"executors=(\d+)\n.*\n.*\nnew market-heavy @.* rate (\d+)", RUNS)
    axes = figure("Capacity for market-heavy, in transactions a second")
    axes.plot(*zip(*[(int(count), int(rate)) for count, rate in points], strict=True), "o-", color=OURS)
    axes.set(xlabel="executors of one core", xlim=0, ylim=0)
    pyplot.savefig(PLOTS / "market-heavy-against-executors.png", dpi=110)


peers()
the_close()
executors()
