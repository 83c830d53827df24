"""Background processes that outlive the command that starts them."""

import contextlib
import os
import subprocess
import time
from pathlib import Path

STOP_TIMEOUT_SECONDS = 120


def read_stat_fields(process_id: int) -> list[str]:
    """Returns the fields of /proc/PID/stat from the third on, or none after the process's exit."""
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []
    # The main thread can be a zombie while the others still hold the process's files.
    return [] if fields[0] == "Z" and fields[17] == "1" else fields


def read_start_time(process_id: int) -> str:
    """Tells a process from a later one with the same ID. Empty after its exit."""
    return "".join(read_stat_fields(process_id)[19:20])


class ProcessTable:
    """Has the files NAME.pid and NAME.log in directory for each process."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def find_process(self, name: str) -> int | None:
        try:
            process_id, start_time = (self.directory / f"{name}.pid").read_text().split()
        except (FileNotFoundError, ValueError):
            return None
        return int(process_id) if read_start_time(int(process_id)) == start_time else None

    def list_names(self) -> list[str]:
        return [path.stem for path in self.directory.glob("*.pid")]

    def record_process(self, name: str, process_id: int) -> None:
        (self.directory / f"{name}.pid").write_text(f"{process_id} {read_start_time(process_id)}")

    def start_process(self, name: str, command: list[str], environment: dict[str, str]) -> None:
        """Does nothing if the process is running."""
        if self.find_process(name):
            return
        with (self.directory / f"{name}.log").open("a") as log_file:
            process = subprocess.Popen(
                command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        self.record_process(name, process.pid)

    def stop_process(self, name: str, signal_number: int) -> None:
        if process_id := self.find_process(name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        while self.find_process(name):
            if time.monotonic() > deadline:
                raise TimeoutError(f"process={name} has not exited in {STOP_TIMEOUT_SECONDS} s")
            time.sleep(0.05)
