#!/usr/bin/env bash
# Offers one rate after another to a fresh cluster on this machine, and prints what overload looks like at each:
# benchmarks/overload.sh WORKLOAD RATE... UP is passed to `up`, and BENCH to `bench`.
set -euo pipefail
keelhaul=${KEELHAUL:-$(dirname "$0")/../target/release/keelhaul}
workload=$1
shift
source "$(dirname "$0")/with-cluster.sh"
start_cluster "$keelhaul"
for rate in "$@"; do
    # shellcheck disable=SC2086
    "$keelhaul" bench --cluster "$dir/cluster.json" --workload "$workload" --seed 71 --rate "$rate" \
        --seconds "${SECONDS_EACH:-5}" --json ${BENCH:-} | python3 -c '
import json, sys
run = json.load(sys.stdin)
first = run["series"][0]
print(sys.argv[1], "in time {within_200ms_rate:.0f}, missed {0}, p50 {p50_ms:.0f}, confirmed p99 {confirmed_p99_ms:.0f},"
      " refusal p99 {refusal_p99_ms:.0f};".format(run["refused"] + run["unknown"], **run),
      "first second {within_200ms_rate:.0f}, p99 {confirmed_p99_ms:.0f}".format(**first))' "$workload $rate:"
done
