#!/usr/bin/env bash
# Usage: demo.sh PROGRAM [BENCH_OPTION...]
# Runs the main job, scaled to this machine, on a temporary cluster, and verifies every page.
set -euo pipefail

if [[ $# -lt 1 || ! -x $1 ]]; then
  echo "usage: $0 PROGRAM [BENCH_OPTION...], where PROGRAM is the built pagestore" >&2
  exit 2
fi
program=$(realpath "$1")
shift
workload=$(dirname "$(realpath "$0")")/../bench/workloads/main.toml

PAGESTORE_CLUSTER=$(mktemp --directory --tmpdir pagestore-demo-XXXXXX)
export PAGESTORE_CLUSTER

remove_cluster() {
  trap '' INT TERM HUP
  echo "== Stopping the cluster"
  "$program" cluster down >/dev/null || true
  rm -rf "$PAGESTORE_CLUSTER"
}
trap remove_cluster EXIT
trap 'exit 130' INT
trap 'exit 143' TERM HUP

echo "== Starting a cluster in $PAGESTORE_CLUSTER"
"$program" cluster up

echo "== Running the main job: append, read at the acknowledged LSN, split the hot shard"
"$program" bench --workload "$workload" --scale-to-machine "$@"

echo "== Comparing every page with a single-process replay of the log"
"$program" database show main
commit_lsn=$("$program" database show main --json | sed -n 's/.*"commit_lsn": *"\([^"]*\)".*/\1/p')
"$program" verify main --lsn "$commit_lsn"

echo "== The demo passed: no wrong read, no failed read, and every page verified"
