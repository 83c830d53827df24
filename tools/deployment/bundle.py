"""Collects everything that a host without packages needs into one directory."""

import re
import shutil
import subprocess
import tempfile
import zipapp
from pathlib import Path

from tools.deployment.layout import Host

BUILT_PROGRAMS = ("pagestore", "measure_floor", "s3_model")
# These must match the host's dynamic loader.
SYSTEM_LIBRARY = re.compile(r"lib(c|m|resolv|dl|rt|pthread)\.so")


def copy_libraries(programs: list[Path], output_directory: Path) -> None:
    # ldd fails for a static program, and still lists the libraries of the others.
    listing = subprocess.run(["ldd", *programs], capture_output=True, text=True, check=False).stdout
    for path in set(map(Path, re.findall(r"=> (/\S+)", listing))):
        if not SYSTEM_LIBRARY.match(path.name):
            shutil.copy(path, output_directory)


def issue_credentials(program: Path, hosts: list[Host], output_directory: Path) -> None:
    """All hosts share one certificate. The authority's key is not kept."""
    with tempfile.TemporaryDirectory() as directory:
        host_option = "--host=" + ",".join(host.address for host in hosts)
        for arguments in (
            ["init"],
            ["issue", "benchmark", host_option, f"--output-directory={output_directory}"],
        ):
            subprocess.run(
                [str(program), "credentials", *arguments, f"--authority={directory}/authority"],
                stdout=subprocess.DEVNULL,
                check=True,
            )


def archive_tool(output_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory:
        package_directory = Path(directory, "tools/deployment")
        ignored_names = shutil.ignore_patterns("__pycache__")
        shutil.copytree(Path(__file__).parent, package_directory, ignore=ignored_names)
        (package_directory.parent / "__init__.py").touch()
        main_function = "tools.deployment.__main__:main"
        zipapp.create_archive(directory, output_path, "/usr/bin/env python3", main_function)


def create_bundle(
    build_directory: Path, output_directory: Path, hosts: list[Host], extra_programs: list[str]
) -> None:
    program_directory, library_directory = output_directory / "bin", output_directory / "lib"
    output_directory.mkdir(parents=True)
    program_directory.mkdir()
    library_directory.mkdir()
    for name in BUILT_PROGRAMS:
        paths = [program_directory / name, build_directory / name]
        subprocess.run(["strip", "--strip-debug", "-o", *paths], check=True)
    for name in ["etcd", *extra_programs]:
        shutil.copy(shutil.which(name) or name, program_directory)
    copy_libraries(list(program_directory.iterdir()), library_directory)
    issue_credentials(build_directory / "pagestore", hosts, output_directory / "credentials")
    shutil.copytree(Path(__file__).parents[2] / "bench/workloads", output_directory / "workloads")
    archive_tool(output_directory / "deployment")
