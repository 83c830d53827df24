from tests.oracle.conftest import create_database, scratch_directory, start_server

__all__ = ["create_database", "scratch_directory", "start_server"]
