#!/usr/bin/env bash
# A whole cluster and its load on one machine, and then one core alone. Prints one line of figures for each trial.
# It wants a quiet machine with 32 cores, and takes about two minutes.
#
#     cargo build --release --package keelhaul && benchmarks/one-machine.sh [PROGRAM]
set -euo pipefail

keelhaul=${1:-target/release/keelhaul}
venue=(--accounts "${ACCOUNTS:-3000000}" --seed 71)
folder=$(mktemp -d)

"$keelhaul" up --dir "$folder/venue" --executors 16 > "$folder/up.log" 2>&1 &
up=$!
trap 'kill "$up" 2> /dev/null && wait "$up"; rm -rf "$folder"' EXIT
until grep -q 'Keelhaul is up' "$folder/up.log"; do
    kill -0 "$up" || { cat "$folder/up.log"; exit 1; }
    sleep 0.2
done

# Prints the named figures of the JSON on standard input. A report gives the whole run's before those of its parts.
figures() {
    local report name
    report=$(cat)
    for name in "$@"; do
        printf ' %s' "$(grep -o "\"$name\":[0-9.]*" <<< "$report" | sed -n '1{s/"//g;s/:/=/p}')"
    done
    echo
}

# A failure is a figure too, so it is printed, and the other trials still run.
offer() {
    local workload=$1 rate=$2 seconds=$3 ending=0
    shift 3
    timeout 120 "$keelhaul" bench --cluster "$folder/venue/cluster.json" "${venue[@]}" --json \
        --workload "$workload" --rate "$rate" --seconds "$seconds" "$@" > "$folder/report.json" || ending=$?
    printf '%s offered=%s%s exit=%s' "$workload" "$rate" "${*:+ $*}" "$ending"
    figures rate within_200ms_rate refused unknown p50_ms p99_ms < "$folder/report.json"
}

one_core() {
    printf 'one-core %s' "$1"
    "$keelhaul" one-core "${venue[@]}" --workload "$1" --txs "$2" --json | figures rate peak_memory_bytes
}

offer close 80000 15 --check
offer plain 1500000 8
offer close 700000 8
offer storm-groups 20000 8
kill "$up"
wait "$up" || true

one_core plain 5000000
one_core close 1000000
one_core heavy 30000
