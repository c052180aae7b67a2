#!/usr/bin/env bash
# Runs attacks against a fresh cluster on this machine: benchmarks/attacks.sh [arguments of `keelhaul attack`]
# VICTIM is the program that is attacked, if it is another version. UP is passed to its `up`.
set -euo pipefail
attacker=$(realpath "${KEELHAUL:-$(dirname "$0")/../target/release/keelhaul}")
victim=$(realpath "${VICTIM:-$attacker}")
dir=$(mktemp -d)
ulimit -n "$(ulimit -Hn)"
# shellcheck disable=SC2086
"$victim" up --dir "$dir" ${UP:-} >/dev/null &
up=$!
trap 'kill $up; wait $up || true; rm -rf "$dir"' EXIT
until [ -f "$dir/cluster.json" ]; do kill -0 $up; sleep 0.2; done
"$attacker" attack --cluster "$dir/cluster.json" --program "$victim" "$@"
