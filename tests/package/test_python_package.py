"""The Python package works without the checkout."""

import shutil
import subprocess
import sys

from tests.support.cluster import REPOSITORY_DIRECTORY


def test_pip_installs_a_typed_package_that_loads_the_packaged_library(package_root, tmp_path):
    source = shutil.copytree(REPOSITORY_DIRECTORY / "clients/python", tmp_path / "source")
    options = ["--no-index", "--no-build-isolation", f"--target={tmp_path}/site"]
    subprocess.run([sys.executable, "-m", "pip", "install", *options, source], check=True)
    assert (tmp_path / "site/pagestore/py.typed").exists()
    command = [sys.executable, "-S", "-c", "from pagestore import Client"]
    environment = {"LD_LIBRARY_PATH": str(package_root / "usr/lib")}
    subprocess.run(command, cwd=tmp_path / "site", env=environment, check=True)
