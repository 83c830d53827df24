"""An invalid value gives status 2, both at the start and with --check-config."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY

INVALID_SETTINGS = {
    "no_workers": {"workers": "0"},
    "memory_per_worker": {"workers": "4", "memory-mib": "256"},
    "wildcard_without_advertise_host": {"listen": '"0.0.0.0:0"'},
    "port_range": {"workers": "2", "listen": '"127.0.0.1:65535"'},
    "zone": {"zone": '"eu west"'},
    "object_store_without_bucket": {"object-store": '"http://127.0.0.1:13598"'},
    "object_store_scheme": {"object-store": '"s3://pagestore"'},
    "object_store_without_scheme": {"object-store": '"127.0.0.1:13598/pages"'},
    "object_store_with_one_slash": {"object-store": '"http:/127.0.0.1:13598/pages"'},
    "object_store_variable": {"object-store": '"${BUCKET_URL}"'},
    "object_store_empty_component": {"object-store": '"http://127.0.0.1:13598/pages//a"'},
}


@pytest.mark.parametrize("name", INVALID_SETTINGS)
def test_invalid_value_is_a_usage_error(network, tmp_path, name):
    settings = {
        "name": '"s1"',
        "data-directory": f'"{tmp_path}/data"',
        "etcd": '["127.0.0.1:13599"]',
        "object-store": f'"{tmp_path}/objects"',
        "plaintext": "true",
        "workers": "1",
        "memory-mib": "256",
    } | INVALID_SETTINGS[name]
    path = tmp_path / "shard-server.toml"
    path.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
    command = [BUILD_DIRECTORY / "pagestore", "shard-server", f"--config={path}"]
    check, start = (
        subprocess.run(arguments, capture_output=True, text=True, cwd=tmp_path, timeout=10)
        for arguments in ([*command, "--check-config"], command)
    )
    assert (check.returncode, start.returncode) == (2, 2), start.stderr.splitlines()[-1]
