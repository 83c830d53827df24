"""Verifies the Promela models of spec/ exhaustively, and again without each of their rules."""

import re
import subprocess
from pathlib import Path

import pytest

SPEC_DIRECTORY = Path(__file__).resolve().parents[2] / "spec"
MEMBERSHIP_BOUNDS = ["MAX_CHANGES=2", "LEASE_TICKS=0"]


def list_switches(model_name):
    """Returns the -D switches that the header comment of the model lists."""
    text = (SPEC_DIRECTORY / model_name).read_text()
    switches = re.findall(r"^ \*   ([A-Z_]+)  ", text, re.MULTILINE)
    assert switches
    return [(model_name, switch) for switch in switches]


def run_verifier(directory, model_name, definitions, optimization):
    """Returns the output of a complete search, or of one that ends at the first error."""
    options = [f"-D{definition}" for definition in definitions]
    for command in (
        ["spin", *options, "-a", str(SPEC_DIRECTORY / model_name)],
        [
            "gcc",
            optimization,
            "-w",
            "-DSAFETY",
            "-DNOREDUCE",
            "-DMEMLIM=4096",
            "pan.c",
            "-o",
            "pan",
        ],
        ["./pan", "-m100000", "-w24", "-n"],
    ):
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize(
    ("model_name", "definitions"),
    [
        ("election.pml", ["MAX_EPOCH=4", "MAX_RESTARTS=0"]),
        ("election.pml", ["MAX_EPOCH=3", "MAX_RESTARTS=3"]),
        ("election.pml", ["MAX_EPOCH=2", "MAX_RESTARTS=3", "MAX_DAMAGES=3"]),
        ("split.pml", []),
        ("inheritance.pml", []),
        ("merge.pml", []),
        ("partitions.pml", []),
        ("read_lease.pml", []),
        ("read_lease.pml", MEMBERSHIP_BOUNDS),
        ("successor_check.pml", []),
        ("compute_lease.pml", []),
    ],
    ids=[
        "election",
        "recovery",
        "damage",
        "split",
        "inheritance",
        "merge",
        "partitions",
        "read_lease",
        "read_lease_membership",
        "successor_check",
        "compute_lease",
    ],
)
def test_model_holds(tmp_path, model_name, definitions):
    output = run_verifier(tmp_path, model_name, definitions, "-O2")
    assert "errors: 0" in output, output
    assert "Search not completed" not in output, output
    assert "max search depth too small" not in output, output


@pytest.mark.parametrize(
    ("model_name", "switch"),
    [
        switch
        for path in sorted(SPEC_DIRECTORY.glob("*.pml"))
        for switch in list_switches(path.name)
    ],
)
def test_model_fails_without_rule(tmp_path, model_name, switch):
    # The counterexample of Raft's figure 8 needs four epochs, and no restart.
    bounds = ["MAX_EPOCH=4", "MAX_RESTARTS=0"] if switch == "NO_OWN_EPOCH" else []
    if (model_name, switch) == ("read_lease.pml", "NO_BEST_LOG"):
        bounds = [*MEMBERSHIP_BOUNDS, "MAX_RESTARTS=0"]
    output = run_verifier(tmp_path, model_name, [switch, *bounds], "-O0")
    assert "assertion violated" in output, output
    assert "invalid array index" not in output, output
