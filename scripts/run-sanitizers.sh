#!/usr/bin/env bash
# Runs the threaded code under ThreadSanitizer, and seeds of the simulator under AddressSanitizer.
# Usage: run-sanitizers.sh BUILD_DIRECTORY JOB_COUNT
# BUILD_DIRECTORY has the ordinary build. The sanitized builds are removed unless a check fails.
set -euo pipefail
cd "$(dirname "$0")/.."
build_directory=$(realpath "$1")
job_count=$2
thread_directory=$build_directory/sanitize-thread
address_directory=$build_directory/sanitize-address

# Usage: build_targets DIRECTORY SANITIZER OPTIMIZATION_LEVEL TARGETS
build_targets() {
    make build BUILD_DIRECTORY="$1" SANITIZERS="$2" TARGET="$4" JOB_COUNT="$job_count" \
        CMAKE_OPTIONS="-DPAGESTORE_OPTIMIZATION_LEVEL=$3 -DPAGESTORE_LINE_TABLES=OFF"
}

build_targets "$thread_directory" thread 1 "net_test threaded_client"
seq 0 $((job_count - 1)) | xargs --max-procs "$job_count" -I {} \
    env GTEST_TOTAL_SHARDS="$job_count" GTEST_SHARD_INDEX={} \
    "$thread_directory/net_test" --gtest_brief=1
PAGESTORE_BUILD_DIRECTORY=$build_directory PAGESTORE_THREADED_CLIENT=$thread_directory/threaded_client \
    /usr/bin/python3 -m pytest tests/clients/test_threaded_client.py
rm -r "$thread_directory"

# The build takes far longer than the seeds, which have no timeout in real time.
build_targets "$address_directory" address 0 simulate_cluster
"$address_directory/simulate_cluster" --seed-count 16 --jobs $((job_count < 16 ? job_count : 16))
rm -r "$address_directory"
