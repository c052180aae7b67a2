#!/usr/bin/env python3
"""Adds a profile up by stage: perf script -i FILE --no-inline -F ip,sym | ./stages.py NS_A_TRANSACTION"""

import re
import sys
from collections import Counter

# A sample belongs to the first stage that names any function on its stack.
STAGES = {
    "reads": "read_service",
    "running rules in place": "TimedRunner|look_ahead.*lookahead|Engine::look_ahead",
    "traces: decoding, comparing, validating": "Verdicts|ChunkTraces|speculation::Trace|on_traces",
    "dispatch: cutting and filling chunks": "dispatch::(?!upcoming|Dispatcher::look_ahead)",
    "reading uncommitted entries ahead": "Dispatcher::look_ahead|upcoming",
    "prefetching the state": "State>::prepare",
    "executing": "serial_pass",
    "registry: keys and ids": "Admission::admit|NumberedEntry::admit",
    "decoding requests": "Examined|Submitter|intake",
    "packing blocks": "Journal::pack|Packing",
    "answers and bookkeeping": "Pipeline::finish|gateway_service|block_buffer|usage_meter|"
    "Validator::execute(?!.*Engine::step)",
    "sockets, TLS, message coding": "transport|links",
    "waking and awaiting workers": "help_or_yield|rayon",
}
counts: Counter[str] = Counter()
for sample in filter(str.strip, sys.stdin.read().split("\n\n")):
    stack = " ".join(reversed(sample.split("\n")))
    stack = re.sub(r"keelhaul_clearing::execute::dispatch", "", stack)
    counts[next((stage for stage, names in STAGES.items() if re.search(names, stack)), "other")] += 1
for stage in [*STAGES, "other"]:
    print(f"{counts[stage] / counts.total() * int(sys.argv[1]):6.0f} {counts[stage] / counts.total():6.1%} {stage}")
