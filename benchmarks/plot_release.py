#!/usr/bin/env python3
"""Draws the plots of README.md and docs/performance.md. It needs matplotlib."""

import re
from pathlib import Path

import matplotlib.pyplot as pyplot

HERE = Path(__file__).parent
RESULTS = HERE / "results/real-machines"
RUNS = (RESULTS / "22-reference.txt").read_text()
PLOTS = HERE.parent / "journal/plots"
OURS, OTHERS = "#1f6fb2", "#999999"


def figure(title, height=3.4):
    _, axes = pyplot.subplots(figsize=(8, height), layout="constrained")
    axes.set_title(title, loc="left")
    axes.spines[["top", "right"]].set_visible(False)
    return axes


def peers():
    runs = (RESULTS / "20-small-cluster.txt").read_text()
    names = {"Keelhaul": "b transfers", "TigerBeetle": "TigerBeetle", "Aeron Cluster": "Aeron"}
    waits = [float(re.search(rf"^{name} 80000 .*p99\S* ([\d.]+)", runs, re.M)[1]) for name in names.values()]
    axes = figure("p99 at 80,000 transfers a second on three machines of four cores, in ms", 2.0)
    bars = axes.barh(list(names), waits, color=[OURS, OTHERS, OTHERS])
    axes.bar_label(bars, fmt="%.1f", padding=3)
    axes.invert_yaxis()
    pyplot.savefig(PLOTS / "waits-against-peers.png", dpi=110)


def the_close():
    axes = figure("p99 of each second of close: 40,000 a second, and then 80,000")
    for program, name, color in (("0.2", "0.2", OTHERS), ("new", "0.3", OURS)):
        for number, line in enumerate(re.findall(rf"^{program} close 40000,80000 .*\| (.*)$", RUNS, re.M)):
            label = None if number else f"version {name}, three runs"
            axes.plot(range(1, 13), list(map(int, line.split())), color=color, label=label)
    axes.set(xlabel="second", ylabel="ms", ylim=0)
    axes.legend(frameon=False)
    pyplot.savefig(PLOTS / "the-close.png", dpi=110)


def executors():
    runs = (RESULTS / "26-overload-and-seeds.txt").read_text() + RUNS
    points = re.findall(r"executors=(\d+)\nnew market-heavy @.* rate (\d+)", runs)
    axes = figure("Capacity for market-heavy, in transactions a second")
    axes.plot(*zip(*[(int(count), int(rate)) for count, rate in points], strict=True), "o-", color=OURS)
    axes.set(xlabel="executors of one core", xlim=0, ylim=0)
    pyplot.savefig(PLOTS / "market-heavy-against-executors.png", dpi=110)


peers()
the_close()
executors()
