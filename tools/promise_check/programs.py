"""The programs through which the recorders reach the cluster: pagestore and client_adapter."""

import json
import subprocess
from typing import Any

from pagestore import ErrorCode, PagestoreError

from tools.promise_check.common import SIZE_BLOCK, JsonObject, Key
from tools.promise_check.node import build_cli_command, get_authority_directory, get_seed_addresses


def run_cli_command(config: JsonObject, *arguments: object) -> Any:
    """Returns the JSON output, or raises PagestoreError."""
    result = subprocess.run(build_cli_command(config, *arguments), capture_output=True, text=True)
    if not result.stdout:
        raise PagestoreError(
            ErrorCode.IO_ERROR, f"no output: status={result.returncode} {result.stderr[-300:]}"
        )
    document = json.loads(result.stdout)
    if error := document.get("error"):
        raise PagestoreError(ErrorCode[error["code"].upper().replace(" ", "_")], error["message"])
    return document


class AdapterProcess:
    """One process of client_adapter_main.cc, which has opened a database."""

    def __init__(self, config: JsonObject, name: str, retry_milliseconds: int = 30000) -> None:
        command = [f"{config['bin_directory']}/client_adapter", get_seed_addresses(config)]
        command += [get_authority_directory(config), name, str(retry_milliseconds)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        try:
            self.exchange_request(b"")
        except PagestoreError:
            self.close()
            raise

    def close(self) -> None:
        if self.process.poll() is None:
            self.process.kill()
            self.process.communicate()

    def exchange_request(self, request: bytes) -> list[int]:
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(request)
        self.process.stdin.flush()
        line = self.process.stdout.readline().decode(errors="replace")
        status, _, rest = line.rstrip("\n").partition(" ")
        if status == "error":
            code, _, message = rest.partition(" ")
            raise PagestoreError(ErrorCode(int(code)), message)
        if status != "ok":
            raise RuntimeError(f"client_adapter exited with status {self.process.wait()}")
        return list(map(int, rest.split()))

    def get_commit_lsn(self) -> int:
        return self.exchange_request(b"commit_lsn\n")[0]

    def append_wal(self, writer_index: int, lsns: list[int], content: bytes) -> list[int]:
        line = f"append {writer_index} {' '.join(map(str, lsns))}\n"
        return self.exchange_request(line.encode() + content)

    def read_keys(self, keys: list[Key], lsn: int, hint: int = 0) -> list[int]:
        return self.request_keys("sizes" if keys[0][3] == SIZE_BLOCK else "pages", keys, lsn, hint)

    def request_keys(self, command: str, keys: list[Key], lsn: int, hint: int = 0) -> list[int]:
        numbers = " ".join(str(number) for key in keys for number in key)
        return self.exchange_request(f"{command} {lsn} {hint} {numbers}\n".encode())

    def list_forks(self, lsn: int) -> list[Key]:
        numbers = self.exchange_request(f"list {lsn} 0\n".encode())
        return sorted(tuple(numbers[index : index + 4]) for index in range(0, len(numbers), 4))
