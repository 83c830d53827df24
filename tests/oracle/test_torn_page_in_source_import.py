"""`database create --source` accepts a page that the source reads while it writes that page."""

import subprocess

import pytest

from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer

# Linux does not make pread atomic with respect to a concurrent pwrite. This library makes the race
# deterministic: it pauses one pread of the file DIRECTORY/target after 4,096 bytes, and changes no
# byte.
LIBRARY_SOURCE = """
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* bytes, size_t size, off_t offset) {
  struct stat file, target;
  if (size <= 8192 || stat(DIRECTORY "/target", &target) || fstat(descriptor, &file) ||
      file.st_ino != target.st_ino)
    return syscall(SYS_pread64, descriptor, bytes, size, offset);
  syscall(SYS_pread64, descriptor, bytes, 4096, offset);
  rename(DIRECTORY "/target", DIRECTORY "/paused");
  while (access(DIRECTORY "/paused", F_OK) == 0) usleep(1000);
  return 4096 + syscall(SYS_pread64, descriptor, (char*)bytes + 4096, size - 4096, offset + 4096);
}
"""


@pytest.mark.parametrize("writes_page", [False, True], ids=["control", "concurrent_write"])
def test_source_import_accepts_torn_page_with_old_header(
    start_cluster, scratch_directory, monkeypatch, writes_page
):
    library_path = scratch_directory / "pause_read.so"
    command = ["gcc", "-shared", "-fPIC", f'-DDIRECTORY="{scratch_directory}"', "-xc", "-"]
    subprocess.run([*command, "-o", library_path], input=LIBRARY_SOURCE, text=True, check=True)
    wrapper_path = scratch_directory / "postgres"
    wrapper_path.write_text(
        f'#!/bin/sh\nLD_PRELOAD={library_path} exec {postgres.BIN_DIRECTORY}/postgres "$@"\n'
    )
    wrapper_path.chmod(0o755)
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    with PostgresServer.initialize(scratch_directory / "source", {}, ["-k"]) as server:
        with monkeypatch.context() as patch:
            patch.setattr(postgres, "BIN_DIRECTORY", scratch_directory)
            server.start()
        relation_path = server.run_sql(
            """CREATE TABLE items WITH (fillfactor = 30) AS SELECT generate_series(1, 1000) AS id;
            VACUUM FREEZE items;
            SELECT pg_relation_filepath('items')"""
        )
        (scratch_directory / "target").symlink_to(server.data_directory / relation_path)
        process = cluster.start_command(
            "database", "create", "db", "--shards=2", f"--source={server.conninfo}"
        )
        marker_path = scratch_directory / "paused"
        wait_until(marker_path.exists, "the source has read half of block 0")
        if writes_page:
            server.run_sql("UPDATE items SET id = 0 WHERE id = 1")
        server.run_sql("CHECKPOINT")
        marker_path.unlink()
        errors = process.communicate(timeout=120)[1]
    assert process.returncode == 0, errors
    cluster.run("wal", "append", "db", *server.get_wal_options())
    relation = "1663/" + relation_path.removeprefix("base/")
    cluster.run("page", "get", "db", f"--relation={relation}", "--block=0")
