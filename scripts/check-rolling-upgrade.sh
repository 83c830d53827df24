#!/usr/bin/env bash
# Usage: check-rolling-upgrade.sh [PYTEST_ARGUMENT...]
# Builds a fictitious next version in which the most widely used messages and stored structs have
# one more field, and runs tests/upgrade between the result of `make build` and that program.
set -euo pipefail
cd "$(dirname "$0")/.."

struct_pattern='ReadTarget|PageReply|DatabaseRoute|StreamFrame|ReplicateRequest|GetRouteRequest'
struct_pattern+='|AppendEntry|CheckpointRecord|FramedIndex|Manifest|DatabaseRecord|NodeRecord'
magic_pattern='PSLA|PSMF|PSDB|PSND|PSSV|PSCB'

next_directory=$(mktemp -d)
trap 'rm -rf "$next_directory"' EXIT
git ls-files -z | xargs -0 cp --parents -t "$next_directory"
find "$next_directory/src" \( -name '*.h' -o -name '*.cc' \) \
    -exec tests/upgrade/make-next-source.sh "$struct_pattern" "$magic_pattern" -i {} +
cmake -S "$next_directory" -B "$next_directory/build" -G Ninja -DCMAKE_CXX_COMPILER=clang++-19 \
    -DPAGESTORE_LINE_TABLES=OFF
cmake --build "$next_directory/build" --parallel "$(nproc)" --target pagestore_testing
PAGESTORE_NEXT_PROGRAM=$next_directory/build/pagestore_testing \
    /usr/bin/python3 -m pytest tests/upgrade "$@"
