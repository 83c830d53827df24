"""The packages work without the checkout."""

import re
import shutil
import subprocess

import pytest

from tests.cluster.test_configuration import issue_credentials
from tests.support.cluster import Cluster, wait_until
from tests.support.markdown import list_broken_links, list_manual_pages

ROLES = ["controller", "log-server", "shard-server", "follower"]


def run_command(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **options).stdout


def test_control_files_declare_dependencies_and_configuration(package_root):
    control = (package_root / "pagestore/control").read_text()
    fields = dict(line.split(": ", 1) for line in control.splitlines() if line[:1].isalpha())
    assert {"libssl3", "liburing2", "libpq5", "adduser"} <= set(
        fields["Depends"].replace(",", "").split()
    )
    assert fields["Recommends"] == "etcd-server, fuse3"
    configuration_files = {f"/etc/pagestore/{p.name}" for p in package_root.glob("etc/pagestore/*")}
    assert set((package_root / "pagestore/conffiles").read_text().split()) == configuration_files
    assert b", stripped" in run_command("file", package_root / "usr/bin/pagestore")
    for path in ["pagestore/alerts.yml", "pagestore/openapi.yaml"]:
        assert (package_root / "usr/share" / path).stat().st_size > 0


def test_packaged_manual_has_no_dead_link(package_root):
    paths = list_manual_pages(package_root / "usr/share/doc/pagestore")
    assert "operations.md" in [path.name for path in paths]
    assert [f"{path.name}: {link}" for path in paths for link in list_broken_links(path)] == []
    for unit_path in package_root.glob("usr/lib/systemd/system/*.service"):
        page_path = re.search(r"^Documentation=file:/(.*)", unit_path.read_text(), re.MULTILINE)[1]
        assert package_root / page_path in paths


@pytest.mark.parametrize("role", ROLES)
def test_unit_starts_the_program_with_a_valid_configuration(package_root, tmp_path, role):
    name = f"pagestore-{role}.service"
    unit = (package_root / "usr/lib/systemd/system" / name).read_text()
    settings = dict(line.split("=", 1) for line in unit.splitlines() if line[:1].isalpha())
    command = (
        settings["ExecStart"]
        .replace("/usr", f"{package_root}/usr")
        .replace(" /etc", f" {package_root}/etc")
    )
    run_command(*command.split(), "--check-config", f"--credentials={issue_credentials(tmp_path)}")
    configuration = (package_root / f"etc/pagestore/{role}.toml").read_text()
    assert all(f'"/var/lib/{path}"' in configuration for path in settings["StateDirectory"].split())

    if shutil.which("systemd-analyze"):
        (tmp_path / name).write_text(unit.replace(settings["ExecStart"], command))
        analysis = run_command(
            "systemd-analyze", "verify", "--man=no", tmp_path / name, stderr=subprocess.STDOUT
        )
        assert name.encode() not in analysis


def test_shared_library_exports_its_header_and_imposes_nothing(package_root):
    path = package_root / "usr/lib/libpagestore.so"

    def list_symbols(option):
        output = run_command("nm", "--dynamic", "--format=just-symbols", option, path, text=True)
        return {name.partition("@")[0] for name in output.split()}

    header = (package_root / "usr/include/pagestore/pagestore.h").read_text()
    assert list_symbols("--defined-only") == set(re.findall(r"(pagestore_\w+)\(", header))
    assert not list_symbols("--undefined-only") & {"signal", "sigaction", "setrlimit", "mallopt"}
    dependencies = run_command("ldd", "-r", path, text=True)
    assert not re.search("jemalloc|undefined symbol|not found", dependencies)
    assert "libssl3" in (package_root / "libpagestore0/control").read_text()
    assert "libpagestore0 (= " in (package_root / "libpagestore-dev/control").read_text()


@pytest.mark.parametrize("example_name", ["example", "c-example"])
def test_packaged_program_and_library_serve_a_database(
    package_root, tmp_path, wal_directory, monkeypatch, example_name
):
    example_directory = package_root / "usr/share/doc/libpagestore-dev" / example_name
    options = [f"-DCMAKE_PREFIX_PATH={package_root}/usr", "-DCMAKE_CXX_COMPILER=g++", "-GNinja"]
    options.append("-DCMAKE_C_FLAGS=-std=c99 -pedantic -Wall -Wextra -Werror")
    run_command("cmake", "-S", example_directory, "-B", tmp_path / "example", *options)
    subprocess.run(["cmake", "--build", tmp_path / "example"], check=True)

    with Cluster(tmp_path / "cluster") as cluster:
        cluster.program = package_root / "usr/bin/pagestore"
        cluster.start("--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=512")
        for name in ("expected", "example"):
            cluster.run("database", "create", name, "--shards=2", "--stripe-size=4")
        cluster.run("wal", "append", "expected", f"--wal-directory={wal_directory}")
        cluster.run("shard", "split", "expected", "--shard=1")
        cluster.verify_database("expected")
        lsn = cluster.show_database("expected")["commit_lsn"]
        cluster.run("export", "expected", f"--lsn={lsn}", f"--output-directory={tmp_path}/export")
        main_forks = [path for path in tmp_path.glob("export/base/*/*") if path.name.isdecimal()]
        path = max(main_forks, key=lambda path: path.stat().st_size)

        if example_name == "c-example":
            monkeypatch.setenv("PAGESTORE_CA_FILE", f"{cluster.directory}/credentials/ca.crt")
            monkeypatch.setenv("PAGESTORE_TOKEN_FILE", f"{cluster.directory}/credentials/token")
        program = tmp_path / "example/append_and_read"
        address = cluster.list_nodes("controller")[0].address
        arguments = [address, "example", f"1663/{path.parent.name}/{path.name}"]
        wal = b"".join(path.read_bytes() for path in sorted(wal_directory.iterdir()))
        assert run_command(program, *arguments, input=wal) == path.read_bytes() != b""
        assert cluster.show_database("example")["commit_lsn"] == lsn

        repetition = subprocess.run([program, *arguments], input=wal, capture_output=True)
        assert (repetition.returncode, repetition.stderr.lower()[:12]) == (1, b"invalid wal:")

        cluster.run("database", "create", "fenced", "--shards=1")
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        with subprocess.Popen([program, address, "fenced", arguments[-1]], **pipes) as process:
            process.stdin.write(wal[:1_000_000])
            process.stdin.flush()
            wait_until(lambda: cluster.show_database("fenced")["commit_lsn"] != "0/0", "an append")
            cluster.run("wal", "append", "fenced", f"--wal-directory={wal_directory}")
            assert process.communicate(wal[1_000_000:])[1].startswith(b"fenced:")
