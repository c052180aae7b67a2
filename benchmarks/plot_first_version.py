#!/usr/bin/env python3
"""Draws the plots of journal/first-measurements.md from results/first-version. It needs matplotlib."""

import json
from pathlib import Path
from statistics import median

import matplotlib.pyplot as pyplot

HERE = Path(__file__).parent
RESULTS = HERE / "results" / "first-version" / "cluster"
PLOTS = HERE.parent / "journal" / "plots"
LIMIT_MS = 200


def runs(name):
    return [json.loads(path.read_text()) for path in sorted(RESULTS.glob(f"{name}-[0-9].json"))]


def figure(title, x_label, y_label):
    _, axes = pyplot.subplots(figsize=(8, 4), layout="constrained")
    axes.set(title=title, xlabel=x_label, ylabel=y_label)
    axes.grid(alpha=0.3)
    return axes


def save(axes, name):
    axes.legend()
    axes.figure.savefig(PLOTS / f"{name}.png", dpi=110)


def rate_against_executors():
    counts = [1, 2, 4, 8, 16, 32, 64]
    one_core = median(json.loads((RESULTS / "one-core.json").read_text())["heavy"]["executors"])
    rates = [[run["rate"] for run in runs(f"t3-{count}")] for count in counts]
    axes = figure("heavy: the highest rate with p99 within 200 ms", "executors", "transactions a second")
    axes.loglog(counts, [count * one_core for count in counts], "--", color="grey", label="that many times one core")
    axes.loglog(counts, [median(each) for each in rates], color="C0", label="median, and each run")
    for count, each in zip(counts, rates):
        axes.scatter([count] * len(each), each, s=14, color="C0")
    axes.set_xticks(counts, counts)
    axes.set_xticks([], minor=True)
    save(axes, "rate-against-executors")


def latency_against_rate():
    axes = figure("close on 64 executors", "thousands of transactions a second", "wait in ms")
    steps = json.loads((RESULTS / "close-ladder.json").read_text())["steps"]
    rates = [step["offered_rate"] / 1000 for step in steps]
    axes.plot(rates, [step["p50_ms"] for step in steps], "o-", label="median")
    axes.plot(rates, [step["confirmed_p99_ms"] for step in steps], "o-", label="p99 of the confirmed")
    refusing = [(rate, step["confirmed_p99_ms"]) for rate, step in zip(rates, steps) if step["refused"]]
    if refusing:
        axes.scatter(*zip(*refusing), marker="x", s=120, color="red", label="some were refused")
    axes.axhline(LIMIT_MS, linestyle="--", color="grey")
    axes.set_ylim(bottom=0)
    save(axes, "latency-against-rate")


def latency_through_failures(seconds=range(146, 220)):
    axes = figure("close at 80,000 a second, as one node after another fails (third round)", "seconds", "wait in ms")
    series = json.loads((RESULTS / "t7.json").read_text())["series"]
    axes.plot(seconds, [series[second]["max_ms"] for second in seconds], label="longest")
    axes.plot(seconds, [series[second]["p50_ms"] for second in seconds], label="median")
    faults = json.loads((RESULTS / "t7-faults.json").read_text())
    for second in seconds:
        label = ", ".join(f"{fault['how']} {fault['who']}" for fault in faults if fault["second"] == second)
        axes.text(second, 440, label, rotation=90, fontsize=7, ha="center", va="top")
    axes.axhline(LIMIT_MS, linestyle="--", color="grey")
    axes.set_ylim(0, 450)
    axes.legend(loc="center right")
    axes.figure.savefig(PLOTS / "latency-through-failures.png", dpi=110)


def memory():
    axes = figure("80,000 a second for 30 minutes", "minutes", "resident MiB")
    for name, label, style in [("close", "close", "-"), ("fixed-state", "no new balances", ":")]:
        lines = (RESULTS.parent / "one-machine" / f"soak-{name}-memory.jsonl").read_text().splitlines()
        samples = [json.loads(line) for line in lines]
        for color, node in enumerate(["resolver-0", "executor-0", "archive-0"]):
            minutes, sizes = zip(*((sample["second"] / 60, sample["mib"][node]) for sample in samples))
            axes.plot(minutes, sizes, style, color=f"C{color}", label=f"{node}, {label}")
    axes.set_ylim(0, 800)
    save(axes, "memory")


if __name__ == "__main__":
    PLOTS.mkdir(exist_ok=True)
    rate_against_executors()
    latency_against_rate()
    latency_through_failures()
    memory()
