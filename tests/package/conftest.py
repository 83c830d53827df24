"""The Debian packages, unpacked outside the checkout."""

import shutil
import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY


@pytest.fixture(scope="session")
def package_root(tmp_path_factory):
    """Has the files of all packages, and the control files of each in a directory of its name."""
    directory = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "-B", directory], cwd=BUILD_DIRECTORY, check=True)
    root = directory / "root"
    for package in directory.glob("*.deb"):
        subprocess.run(["dpkg-deb", "--extract", package, root], check=True)
        control_directory = root / package.name.partition("_")[0]
        subprocess.run(["dpkg-deb", "--control", package, control_directory], check=True)
    yield root
    shutil.rmtree(directory)
