#!/usr/bin/env bash
# Is an honest broker struck on starved machines? benchmarks/starved.sh PROGRAM
# `market-heavy` runs while the whole venue shares two cores with six busy loops, and its executors and resolvers are paused.
set -euo pipefail
program=$(realpath "$1")
dir=$(mktemp -d)
cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')
taskset -c "$cores" "$program" up --dir "$dir" > /dev/null &
up=$!
trap 'jobs -p | xargs kill; wait; rm -rf "$dir"' EXIT
until [ -f "$dir/cluster.json" ]; do kill -0 $up; sleep 0.2; done
load() { "$program" bench --cluster "$dir/cluster.json" --workload market-heavy --accounts 20000 "$@"; }
load --rate 100 --seconds 1 > /dev/null
load --skip-setup --rate 3000 --seconds 25 &
bench=$!
sleep 5
for _ in {1..6}; do taskset -c "$cores" sh -c 'while :; do :; done' & done
for role in executor resolver executor resolver; do
    sleep 2
    mapfile -t nodes < <(pgrep --parent $up --full "$role")
    kill -STOP "${nodes[@]}" && sleep 1.5 && kill -CONT "${nodes[@]}"
done
wait $bench || true
echo "objections: $(grep -rI 'objecting to slow calls' "$dir" | wc -l)"
! grep -rIh 'struck requests' "$dir"
