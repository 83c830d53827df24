"""Without a manifest, only its structure shows that a tar archive has lost whole members."""

import gzip
import subprocess
import tarfile

from tests.support.postgres import get_import_options


def test_archive_without_some_members_is_refused(sources):
    server = sources.start_primary()
    server.run_sql(
        f"""CREATE TABLESPACE linked LOCATION '{sources.create_directory()}';
        SET default_tablespace = linked;
        CREATE TABLE item AS SELECT generate_series(1, 1000) AS id;
        CREATE TABLE item_copy AS TABLE item"""
    )
    backup_directory = sources.take_backup(server, "--format=tar", "--no-manifest")
    [archive_path] = backup_directory.glob("[0-9]*.tar")
    content = archive_path.read_bytes()
    extracted_directory = sources.create_directory()
    with tarfile.open(archive_path) as archive:
        first_offset, last_offset = [entry.offset for entry in archive if entry.isfile()]
        archive.extractall(extracted_directory)
    archive_path.unlink()

    for damaged_content in (
        content[:last_offset],
        content[:last_offset].ljust(len(content), b"\0"),
        content[:first_offset].ljust(last_offset, b"\0") + content[last_offset:],
    ):
        for suffix, encode in ((".tar", bytes), (".tar.gz", gzip.compress)):
            path = archive_path.with_suffix(suffix)
            path.write_bytes(encode(damaged_content))
            import_options = get_import_options(backup_directory)
            result = sources.run_command(
                "database create", "--shards=2", *import_options, check=False
            )
            assert result.returncode == 1
            assert f"the archive {path.name} is truncated or overwritten" in result.stderr.decode()
            path.unlink()

    # GNU tar has longer headers in this format, and pads the archive.
    tar_command = ["tar", "--format=pax", "-cf", archive_path, "-C", extracted_directory, "."]
    subprocess.run(tar_command, check=True)
    sources.import_backup(backup_directory)
    server.run_sql("INSERT INTO item VALUES (0)")
    sources.append_wal(server.wal_directory)
    assert sources.query_restore("SELECT count(*) FROM item JOIN item_copy USING (id)") == "1000"


def test_large_blocking_factor_needs_every_file_of_the_manifest(sources):
    server = sources.start_primary()
    backup_directory = sources.take_backup(server, "--format=tar")
    archive_path, extracted_directory = backup_directory / "base.tar", sources.create_directory()
    with tarfile.open(archive_path) as archive:
        archive.extractall(extracted_directory)
    last_name = "postgresql.auto.conf"  # The verification of the manifest ignores this file.
    names = [path.name for path in extracted_directory.iterdir() if path.name != last_name]
    tar_command = ["tar", "--blocking-factor=2048", "-cf", archive_path, "-C", extracted_directory]
    subprocess.run([*tar_command, *names, last_name], check=True)
    content = archive_path.read_bytes() + bytes(2048 * 512)  # The padding can be short by chance.
    with tarfile.open(archive_path) as archive:
        last_offset = archive.getmember(last_name).offset

    def read_import_refusal():
        import_options = get_import_options(backup_directory)
        return sources.read_refusal("database create", "--shards=2", *import_options)

    archive_path.write_bytes(content[:last_offset].ljust(len(content), b"\0"))
    assert f"{last_name} is in backup_manifest, but in no archive" in read_import_refusal()
    archive_path.write_bytes(content)
    manifest_path = (backup_directory / "backup_manifest").rename(sources.make_path())
    assert "a blocking factor above 20 needs a valid backup_manifest" in read_import_refusal()
    manifest_path.rename(backup_directory / "backup_manifest")
    sources.import_backup(backup_directory)
    server.run_sql("INSERT INTO event VALUES ('first')")
    sources.append_wal(server.wal_directory)
    assert sources.query_restore() == "first"


def test_long_padding_is_refused_without_checksums(sources):
    server = sources.start_primary()
    server.run_sql(
        f"""CREATE TABLESPACE linked LOCATION '{sources.create_directory()}';
        CREATE TABLE item TABLESPACE linked AS SELECT generate_series(1, 200) AS id"""
    )
    backup_directory = sources.take_backup(server, "--format=tar", "--manifest-checksums=NONE")
    [archive_path] = backup_directory.glob("[0-9]*.tar")
    with tarfile.open(archive_path) as archive:
        [data_offset] = [entry.offset_data for entry in archive if entry.isfile()]
    content = archive_path.read_bytes()
    # The further blocks stand for headers of empty directories, which no manifest lists.
    archive_path.write_bytes(content[:data_offset].ljust(len(content) + 512 * 21, b"\0"))
    import_options = get_import_options(backup_directory)
    refusal = sources.read_refusal("database create", "--shards=2", *import_options)
    assert "needs checksums in backup_manifest" in refusal
