#!/usr/bin/env bash
# Runs attacks against a fresh cluster on this machine: benchmarks/attacks.sh [arguments of `keelhaul attack`]
# VICTIM is the program that is attacked, if it is another version. UP is passed to its `up`.
set -euo pipefail
attacker=$(realpath "${KEELHAUL:-$(dirname "$0")/../target/release/keelhaul}")
victim=$(realpath "${VICTIM:-$attacker}")
source "$(dirname "$0")/with-cluster.sh"
start_cluster "$victim"
"$attacker" attack --cluster "$dir/cluster.json" --program "$victim" "$@"
