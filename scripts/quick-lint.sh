#!/usr/bin/env bash
# Runs clang-format, ruff and mypy, and refuses the debug presentation of fmt.
set -euo pipefail
cd "$(dirname "$0")/.."

list_files() { git ls-files --cached --others --exclude-standard "$@"; }

list_files '*.c' '*.cc' '*.h' | xargs clang-format-19 --dry-run --Werror
if git grep --untracked -nE '\{[^{}" ]*:[^{}" ]*\?\}' -- '*.cc' '*.h'; then
    echo "Use quote_text of base/quote.h instead of the presentation '?'." >&2
    exit 1
fi
.tools/bin/ruff check --quiet
.tools/bin/ruff format --check --quiet
list_files '*.py' ':!:*/test_*.py' ':!:*/conftest.py' | xargs -r /usr/bin/python3 -m mypy
