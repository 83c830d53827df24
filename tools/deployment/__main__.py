"""Runs benchmarks on separate machines, and reports where the time goes."""

import argparse
import subprocess
import sys
from pathlib import Path

from tools.deployment import bundle, layout, report, samples
from tools.deployment.local_host import LocalHost


def add_host_actions(parser: argparse.ArgumentParser) -> None:
    add_action = parser.add_subparsers(dest="action", required=True).add_parser
    add_action("start", help="start this host's processes that are not running")
    action = add_action("wait-until-ready", help="wait until every node is ready")
    action.add_argument("--timeout-seconds", type=float, default=120)
    action = add_action("serve-floors", help="on log and shard hosts, start the bare servers")
    action.add_argument("--seconds", type=float, default=120, help="until they exit")
    action = add_action("measure-floors", help="on the first generator host, measure those")
    action.add_argument("--seconds", type=float, default=3, help="of each measurement")
    action.add_argument("--commit-rate", type=float, default=1333)
    action.add_argument("--commit-bytes", type=int, default=90_000)
    action.add_argument("--read-rate", type=float, default=5000, help="on each shard host")
    action = add_action("bench", help="on generator hosts, drive a part of the workload")
    action.add_argument("workload", type=Path)
    action.add_argument("arguments", nargs=argparse.REMAINDER, help="for `pagestore bench`")
    add_action("kill-node", help="send SIGKILL to this host's node")
    add_action("stop-node", help="send SIGTERM to it")
    add_action("start-node", help="start it again")
    action = add_action("set-store", help="change the S3 model that this host's node uses")
    action.add_argument("settings", help="a JSON object; see tools/s3_model/README.md")
    action = add_action("run", help="run a program here, with the cluster's environment")
    action.add_argument("program")
    action.add_argument("arguments", nargs=argparse.REMAINDER)
    action = add_action("collect", help="write this host's samples, events and results")
    action.add_argument("output_directory", type=Path)
    add_action("erase", help="kill this host's processes and delete its data")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("deployment", description=__doc__, fromfile_prefix_chars="@")
    add_command = parser.add_subparsers(dest="command", required=True).add_parser

    command = add_command("bundle", help="collect programs, libraries and new credentials")
    layout.add_layout_arguments(command)
    command.add_argument("--build-directory", type=Path, default=Path("build"))
    command.add_argument("--program", action="append", default=[], help="a further one, like perf")
    command.add_argument("output_directory", type=Path)

    command = add_command("host", help="act on one host, which is this machine")
    layout.add_layout_arguments(command)
    command.add_argument("--index", type=int, required=True, help="of this host, from 0")
    command.add_argument("--bundle", type=Path, required=True)
    command.add_argument("--data-directory", type=Path, required=True)
    command.add_argument("--interface", default="eth0", help="whose traffic is sampled")
    command.add_argument("--sample-seconds", type=float, default=1)
    command.add_argument("--s3-latency-factor", type=float, default=1)
    for role in layout.NODE_COMMANDS:
        command.add_argument(f"--{role}-options", default="", help="further options of the node")
    add_host_actions(command)

    command = add_command("report", help="print where the time of a run went")
    command.add_argument("directory", type=Path, help="with the collected files of all hosts")
    command.add_argument("--bundle", type=Path, required=True)

    command = add_command("metrics", help="print the rates of metrics in an interval, by role")
    command.add_argument("directory", type=Path)
    command.add_argument("--start", type=float, required=True, help="in Unix time")
    command.add_argument("--seconds", type=float, required=True)
    command.add_argument("--names", default="^(?!.*_bucket)", help="a regular expression")
    return parser


def run_command(options: argparse.Namespace) -> None:
    match options.command:
        case "bundle":
            hosts = layout.list_hosts(options)
            bundle.create_bundle(
                options.build_directory, options.output_directory, hosts, options.program
            )
        case "host":
            LocalHost(options).run_action()
        case "report":
            report.print_report(options.directory, options.bundle)
        case "metrics":
            if options.seconds <= 0:
                raise ValueError(f"--seconds is {options.seconds}, but must be positive")
            interval = options.start, options.start + options.seconds
            samples.print_metrics(options.directory, options.names, interval)


def main() -> None:
    try:
        run_command(create_parser().parse_args())
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        sys.exit(f"deployment: {error}")


if __name__ == "__main__":
    main()
