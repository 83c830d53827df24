#!/usr/bin/env bash
# Usage: run-clang-tidy.sh BUILD_DIRECTORY JOB_COUNT
set -euo pipefail
cd "$(dirname "$0")/.."

run-clang-tidy-19 -quiet -p "$1" -j "$2" 2>&1 |
    { grep -Ev '^(\[ *[0-9]+/[0-9]+\]|[0-9]+ warnings? generated|$)' || true; }
