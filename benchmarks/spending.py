"""What the processes of a venue on this machine spend: processor time by thread, and memory."""

import re
from collections import Counter
from contextlib import suppress
from pathlib import Path

# Nanoseconds on a core, by the process's name, the thread's name and the thread's id.
Times = Counter[tuple[str, str, str]]


def thread_times(pids: dict[str, int]) -> Times:
    """A process's first thread is called `main`, and all that have ended count together as `ended`."""
    times: Times = Counter()
    for process, pid in pids.items():
        with suppress(OSError):
            ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            times[process, "ended", str(pid)] = sum(map(int, ticks)) * 10_000_000
        for task in Path(f"/proc/{pid}").glob("task/*"):
            with suppress(OSError):
                name = "main" if task.name == str(pid) else _unnumbered((task / "comm").read_text().strip())
                times[process, name, task.name] = ran = int((task / "schedstat").read_text().split()[0])
                times[process, "ended", str(pid)] -= ran
    return times


def micros(spent: Times, transactions: float) -> dict[str, object]:
    """For one transaction: the time of each role, each kind of thread that matters, and each role's busiest thread."""
    roles: Counter[str] = Counter()
    threads: Counter[str] = Counter()
    busiest: Counter[str] = Counter()
    for (process, thread, _), nanos in spent.items():
        role = _unnumbered(process)
        roles[role] += nanos
        threads[f"{role}/{thread}"] += nanos
        busiest[role] = max(busiest[role], 0 if thread == "ended" else nanos)

    def each(sums: Counter[str]) -> dict[str, float]:
        rounded = ((name, round(nanos / 1000 / transactions, 2)) for name, nanos in sums.most_common())
        return {name: time for name, time in rounded if time >= 0.2}

    return {"cpu_us": each(roles), "thread_us": each(threads), "busiest_thread_us": each(busiest)}


def peak_mib(pids: dict[str, int]) -> dict[str, int]:
    """The most that each process has had resident, added up by role."""
    peaks: Counter[str] = Counter()
    for process, pid in pids.items():
        with suppress(OSError, IndexError):
            kib = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
            peaks[_unnumbered(process)] += int(kib) >> 10
    return dict(peaks)


def _unnumbered(name: str) -> str:
    return re.sub(r"[-: ]?\d+$", "", name)
