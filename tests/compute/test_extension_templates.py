"""CREATE DATABASE from a template whose extension has data between pd_lower and pd_upper."""

import psycopg2
import pytest

from tests.compute.test_page_repairs import import_source, stop_source

DATA = b"extension data"
DATA_OFFSET = 8192 + 4096  # In the second page.
QUERY = f"SELECT pg_read_binary_file(pg_relation_filepath('item_id'), {DATA_OFFSET}, {len(DATA)})"
SCRIPT = """CREATE EXTENSION bloom;
    CREATE ACCESS METHOD other_heap TYPE TABLE HANDLER heap_tableam_handler;
    CREATE TABLE item USING other_heap AS SELECT generate_series(1, 250) id;
    CREATE INDEX item_id ON item USING bloom (id) WITH (length = 16);"""


def test_copy_that_would_lose_data_is_refused(cluster, start_server, start_compute):
    source = start_server()
    paths = []
    # The table's bytes stand for those that a heap page keeps of its removed rows.
    for database, relation in (("nonstandard", "item_id"), ("standard", "item")):
        source.run_sql(f"CREATE DATABASE {database}")
        paths.append(
            source.run_sql(f"{SCRIPT} SELECT pg_relation_filepath('{relation}')", database)
        )
    source.stop()
    for path in paths:
        with (source.data_directory / path).open("r+b") as file:
            file.seek(DATA_OFFSET)
            file.write(DATA)
    source.start()
    import_source(cluster, source)
    stop_source(cluster, source)
    compute = start_compute(source.get_move_in_option())
    compute.run_sql("CREATE DATABASE first TEMPLATE standard")
    with pytest.raises(psycopg2.Error, match="could not create file"):
        compute.run_sql("CREATE DATABASE second TEMPLATE nonstandard")
    assert "STRATEGY FILE_COPY" in compute.read_log()
    compute.run_sql("CREATE DATABASE second TEMPLATE nonstandard STRATEGY FILE_COPY")
    compute.kill()
    compute = start_compute()
    assert compute.run_sql("SELECT count(*) FROM item", database="first") == [(250,)]
    assert bytes(compute.run_sql(QUERY, database="second")[0][0]) == DATA
