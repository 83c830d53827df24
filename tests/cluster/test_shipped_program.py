"""The shipped program and client library have none of the defects that tests plant."""

import re

from tests.support.cluster import BUILD_DIRECTORY


def list_defect_names(file_name):
    content = (BUILD_DIRECTORY / file_name).read_bytes()
    return set(
        re.findall(
            rb"(?:defect|fault)\.(?:compute|controller|log|metadata|replay|router|shard|storage|wal)\.\w+",
            content,
        )
    )


def test_only_the_testing_program_names_defects():
    assert len(list_defect_names("pagestore_testing")) >= 40
    assert list_defect_names("pagestore") == set()
    assert list_defect_names("libpagestore.so") == set()
