#!/usr/bin/env bash
# Usage: build-page-reader.sh OUTPUT_DIRECTORY
# Without the headers of postgresql-server-dev-15, it unpacks that package into OUTPUT_DIRECTORY.
set -euo pipefail
source_directory=$(dirname "$(realpath "$0")")
cd "$1"
include_directory=$(pg_config --includedir-server)
if [ ! -e "$include_directory/storage/bufmgr.h" ]; then
    apt-get download postgresql-server-dev-15
    dpkg -x postgresql-server-dev-15*.deb headers
    include_directory=headers$include_directory
fi
gcc -O2 -shared -fPIC -I "$include_directory" "$source_directory/page_reader.c" -o page_reader.so -lisal
