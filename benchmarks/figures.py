"""Prints the reports of `keelhaul bench --json`. docs/internals/benchmarking.md says what each figure means."""

import re
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

Json = dict[str, Any]
BESIDE = ("small_brokers", "reads", "statements", "asset_lists", "feed_pages")
# A role that takes less of a core is left out of the table.
CORE_SHARE_MIN = 0.02


def rounded(number: float) -> float:
    return round(number) if number >= 100 else round(number, 1 if number >= 10 else 2)


def joined(numbers: Iterable[float]) -> str:
    return "/".join(str(rounded(number)) for number in numbers)


def say(title: str, seen: Json) -> None:
    print(f"{title}:", *(f"{name}={figure}" for name, figure in seen.items()), flush=True)


def latencies(summary: Json) -> Json:
    """`ms` is the median, the p99 and the longest. Counts that are zero are left out."""
    seen: Json = {"ms": joined(summary[name] for name in ("p50_ms", "p99_ms", "max_ms"))}
    return seen | {name: summary[name] for name in ("refused", "unsent", "unknown") if summary.get(name)}


def roles(report: Json) -> dict[str, list[Json]]:
    found = defaultdict(list)
    for host in report.get("hosts", []):
        for name, process in host["processes"].items():
            found[re.sub(r"-\d+$", "", name)].append(process)
    return found


def disturbance(report: Json) -> Json:
    """The seconds that the host stole, and the most that a process of each role waited for a core."""
    waits = {role: max(it["waited_s"] for it in processes) for role, processes in roles(report).items()}
    stolen = sum(sum(host["stolen_s"]) for host in report.get("hosts", []))
    noticed = ",".join(f"{role}:{wait:.1f}" for role, wait in waits.items() if wait >= 0.05)
    return {"stolen_s": rounded(stolen), "waited_s": noticed or 0} if report.get("hosts") else {}


def in_brief(report: Json) -> Json:
    seen = latencies(report) | {f"{name}_p99": rounded(report[name]["p99_ms"]) for name in beside(report)}
    seen |= {"why": ",".join(report["misses"])} if report.get("misses") else {}
    seen |= {"checked": report["check"]["transactions"]} if report.get("check") else {}
    return seen | disturbance(report)


def beside(report: Json) -> list[str]:
    return [name for name in BESIDE if report.get(name, {}).get("offered_rate")]


def micros(report: Json, seconds: float) -> float:
    """For each transaction that was confirmed."""
    return seconds * 1e6 / max(report["confirmed"], 1)


def key_figures(report: Json) -> Json:
    spent = {role: sum(it["cpu_s"] for it in processes) for role, processes in roles(report).items()}
    load, offered = spent.pop("load", 0), max(report["confirmed"] + report["refused"] + report["unknown"], 1)
    seen = {"rate": round(report["rate"]), "missed_percent": rounded(100 - 100 * report["confirmed"] / offered)}
    seen |= {name: rounded(report[name]) for name in ("p50_ms", "p99_ms", "max_ms")}
    seen |= {"small_p99_ms": rounded(report["small_brokers"]["p99_ms"])} if "small_brokers" in report else {}
    seen |= {"cold_p99_ms": rounded(report["cold_start"]["p99_ms"])} if report.get("cold_start") else {}
    resolver = max((it["busiest_cpu_s"] for it in roles(report)["resolver"]), default=0)
    seen |= {"nodes_us": rounded(micros(report, sum(spent.values()))), "resolver_us": rounded(micros(report, resolver))}
    seen |= {"load_us": rounded(load * 1e6 / offered), "load_late_ms": round(report["send_delay_max_ms"])}
    return seen | {"stolen_s": disturbance(report).get("stolen_s")}


def print_threads(report: Json) -> None:
    row = "  {:<10}{:>7}  {:<16}{:>6}{:>12}{:>7}{:>7}  {}".format
    print(row("role", "all µs", "busiest thread", "µs", "fills at", "waited", "MiB", "each process waited, s"))
    seconds = report["hosts"][0]["seconds"]
    for role, processes in sorted(roles(report).items(), key=lambda it: -max(one["busiest_cpu_s"] for one in it[1])):
        spent, top = sum(it["cpu_s"] for it in processes), max(processes, key=lambda it: it["busiest_cpu_s"])
        if spent >= CORE_SHARE_MIN * seconds:
            each = micros(report, top["busiest_cpu_s"])
            thread = top["busiest_thread"], f"{each:.2f}", f"{round(1e6 / each, -3):,.0f}"
            waited, memory = f"{top['busiest_waited_s'] / seconds:.0%}", max(it["peak_mib"] for it in processes)
            waits = " ".join(f"{it['waited_s']:.1f}" for it in processes)
            print(row(role, rounded(micros(report, spent)), *thread, waited, memory, waits))


def print_in_full(title: str, report: Json) -> None:
    say(title, latencies(report) | {"worst_second_p99": rounded(report["worst_second_p99_ms"])} | report["misses"])
    for name in ["cold_start"] * bool(report["cold_start"]) + beside(report):
        say(f"  {name}", latencies(report[name]))
    if report.get("lags"):
        say("  seconds behind", {stage: "{}->{}".format(*lags) for stage, lags in report["lags"].items()})
    if report.get("check"):
        say("  equal to serial execution", {"transactions": report["check"]["transactions"]})
    for host in report["hosts"]:
        stolen = {"s": rounded(sum(host["stolen_s"])), "worst_second": rounded(max(host["stolen_s"], default=0))}
        say("  stolen", stolen)
    if report["hosts"]:
        print_threads(report)
