#!/usr/bin/env bash
# Usage: make-next-source.sh STRUCT_PATTERN MAGIC_PATTERN SED_ARGUMENT...
# Converts source files to those of a fictitious next version, in which the matching structs have
# one more field. MAGIC_PATTERN matches the formats that contain them.
set -euo pipefail

field='  Since<kCurrentVersion, std::string> next_field{"next-version-field"};'
sed -E \
    -e 's/(constexpr uint32_t kCurrentVersion = [0-9]+);/\1 + 1;/' \
    -e "/^struct ($1) \{/,/^\};/ s/^\};/$field\n};/" \
    -e "s/\{\"($2)\", ([6-9]|[0-9]{2})\}/{\"\1\", \2, \2}/" \
    -e "s/\{\"($2)\", ([0-9]+), ([^,}]+)[^}]*\}/{\"\1\", kCurrentVersion, \3, \2}/" \
    "${@:3}"
