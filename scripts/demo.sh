#!/usr/bin/env bash
# Usage: demo.sh PROGRAM [BENCH_OPTION...]
# Runs the main job, scaled to this machine, on a temporary cluster, and verifies every page.
# Then runs PostgreSQL as a compute, kills it, and replaces it.
set -euo pipefail

if [[ $# -lt 1 || ! -x $1 ]]; then
  echo "usage: $0 PROGRAM [BENCH_OPTION...], where PROGRAM is the built pagestore" >&2
  exit 2
fi
program=$(realpath "$1")
shift
workload=$(dirname "$(realpath "$0")")/../bench/workloads/main.toml

directory=$(mktemp --directory --tmpdir pagestore-demo-XXXXXX)
export PAGESTORE_CLUSTER=$directory/cluster
compute_pid=

remove_cluster() {
  trap '' INT TERM HUP
  echo "== Stopping the cluster"
  [[ -z $compute_pid ]] || { kill "$compute_pid" && wait "$compute_pid"; } || true
  "$program" cluster down >/dev/null || true
  rm -rf "$directory"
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

owner=$(id --user --name)
[[ $owner != root ]] || owner=postgres # PostgreSQL refuses to run as root.
chmod 711 "$directory"
install --directory --owner "$owner" --mode 700 "$directory/socket"

run_sql() {
  psql --no-psqlrc --quiet --tuples-only --no-align --host "$directory/socket" --port 5432 \
    --username postgres --dbname postgres --command "$1"
}

start_compute() {
  exec {compute_output}< <(exec "$program" compute shop \
    --cache-directory "$directory/cache" --cache-mib 64 \
    --mount-point "$directory/data" --owner "$owner" -- \
    -k "$directory/socket" -p 5432 -c listen_addresses= -c log_min_messages=fatal)
  compute_pid=$!
  read -r result <&"$compute_output" # Printed when PostgreSQL accepts connections.
  echo "$result"
}

echo "== Running unmodified PostgreSQL as a compute, and committing more rows than its cache holds"
"$program" database create shop --shards 4 --initdb
start_compute
run_sql "CREATE TABLE orders AS SELECT id, repeat(md5(id::text), 4) AS item FROM generate_series(1, 1000000) id"
checksum_query="SELECT count(*) || ' rows with checksum ' || sum(hashtext(id || item)) FROM orders"
expected_rows=$(run_sql "$checksum_query")
echo "The compute has $expected_rows"

echo "== Killing the compute, deleting its directory, and starting another"
kill -KILL "$compute_pid"
wait "$compute_pid" 2>/dev/null || true
rm -rf "$directory/cache"
start_compute
actual_rows=$(run_sql "$checksum_query")
echo "Its successor has $actual_rows"
[[ $actual_rows == "$expected_rows" ]]

echo "== The demo passed: no wrong or failed read, every page verified, and no commit lost"
