# shellcheck shell=bash
# Sourced by the scripts here. `start_cluster PROGRAM` starts a fresh cluster in $dir, which ends with the script.
# UP is passed to `up`.
start_cluster() {
    dir=$(mktemp -d)
    ulimit -n "$(ulimit -Hn)"
    # shellcheck disable=SC2086
    "$1" up --dir "$dir" ${UP:-} >"$dir.log" 2>&1 &
    up=$!
    trap 'kill $up; wait $up || true; rm -rf "$dir" "$dir.log"' EXIT
    until [ -f "$dir/cluster.json" ]; do
        kill -0 $up
        sleep 0.2
    done
}
