"""The Python and C examples of docs/clients.md, with only their addresses and end LSN replaced."""

import re
import shutil
import subprocess

import pytest

from tests.support import postgres
from tests.support.cluster import REPOSITORY_DIRECTORY
from tests.support.wal_generator import WalGenerator, make_key

LIBRARY_DIRECTORY = REPOSITORY_DIRECTORY / "build"  # Needs no runtime of a sanitizer.


@pytest.fixture
def cluster(start_cluster, tmp_path, monkeypatch):
    """Has the empty database "shop", whose credentials are in the working directory."""
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "shop", "--shards=2")
    shutil.copy(cluster.directory / "credentials/ca.crt", tmp_path)
    options = ["--database=shop", "--scope=read,write", f"--output-file={tmp_path}/shop.token"]
    cluster.run("token", "create", *options)
    monkeypatch.chdir(tmp_path)
    return cluster


def read_example(cluster, language):
    manual = (REPOSITORY_DIRECTORY / "docs/clients.md").read_text()
    example = re.search(f"```{language}\n(.*?)```", manual, re.DOTALL)[1]
    addresses = ",".join(cluster.list_seed_addresses())
    example, match_count = re.subn(r'"10\.0\.0\.[^"]*"', f'"{addresses}"', example)
    assert match_count == 1
    return example


def test_python_example_appends_to_an_empty_database_and_continues(cluster, tmp_path):
    with (
        postgres.create_scratch_directory() as directory,
        postgres.PostgresServer.initialize(directory / "data", {}) as server,
    ):
        server.start()
        server.run_sql("SELECT pg_switch_wal();\nCHECKPOINT;")
        for table_name in ("first_table", "second_table"):
            server.run_sql(f"CREATE TABLE {table_name} (id int);\nCHECKPOINT;")
            end_lsn, variables = server.get_wal_end_lsn(), {}
            shutil.copy(server.wal_directory / "000000010000000000000002", tmp_path)
            exec(read_example(cluster, "python").replace("0/2000148", end_lsn), variables)
            assert variables["lsn"] == postgres.parse_lsn(end_lsn)
            assert any(table_name.encode() in page.content for page in variables["pages"])


def test_c_example_reads_a_page(cluster, create_client, tmp_path):
    generator, database = WalGenerator(), create_client(cluster).open_database("shop")
    lsn = database.open_writer().append(generator.make_chunk(block_count=1))
    (tmp_path / "main.c").write_text(f"""
#include <pagestore/pagestore.h>
#include <stdio.h>
int main(void) {{
  const PagestorePageKey keys[] = {{{{{{1663, 5, 16384, PAGESTORE_MAIN_FORK}}, 0}}}};
  const uint64_t key_count = 1, lsn = {lsn};
  uint8_t pages[PAGESTORE_PAGE_SIZE] = {{0}};
  {read_example(cluster, "c")}
  fwrite(pages, sizeof(pages), 1, stdout);
  return status;
}}
""")
    options = ["-std=c99", "-pedantic", "-Wall", "-Werror"]
    options += [f"-I{REPOSITORY_DIRECTORY}/src/sdk/include", f"-Wl,-rpath,{LIBRARY_DIRECTORY}"]
    subprocess.run(["cc", *options, "main.c", LIBRARY_DIRECTORY / "libpagestore.so"], check=True)
    assert subprocess.check_output(["./a.out"]) == generator.pages[make_key(0)]
