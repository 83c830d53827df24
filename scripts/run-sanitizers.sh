#!/usr/bin/env bash
# Runs the threaded code under ThreadSanitizer, or seeds of the simulator under AddressSanitizer.
# Usage: run-sanitizers.sh thread|address BUILD_DIRECTORY JOB_COUNT
# BUILD_DIRECTORY has the ordinary build. The sanitized build is removed unless a check fails.
set -euo pipefail
cd "$(dirname "$0")/.."
sanitizer=$1
build_directory=$(realpath "$2")
job_count=$3
sanitized_directory=$build_directory/sanitize-$sanitizer

# Usage: build_targets OPTIMIZATION_LEVEL TARGETS
build_targets() {
    make build BUILD_DIRECTORY="$sanitized_directory" SANITIZERS="$sanitizer" TARGET="$2" \
        JOB_COUNT="$job_count" \
        CMAKE_OPTIONS="-DPAGESTORE_OPTIMIZATION_LEVEL=$1 -DPAGESTORE_LINE_TABLES=OFF"
}

if [ "$sanitizer" = thread ]; then
    build_targets 1 "net_test threaded_client"
    seq 0 $((job_count - 1)) | xargs --max-procs "$job_count" -I {} \
        env GTEST_TOTAL_SHARDS="$job_count" GTEST_SHARD_INDEX={} \
        "$sanitized_directory/net_test" --gtest_brief=1
    PAGESTORE_BUILD_DIRECTORY=$build_directory \
        PAGESTORE_THREADED_CLIENT=$sanitized_directory/threaded_client \
        /usr/bin/python3 -m pytest tests/clients/test_threaded_client.py
else
    # The build takes far longer than the seeds, which have no timeout in real time.
    build_targets 0 simulate_cluster
    "$sanitized_directory/simulate_cluster" --seed-count 16 --jobs $((job_count < 16 ? job_count : 16))
fi
rm -r "$sanitized_directory"
