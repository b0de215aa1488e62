"""Checks synctree's promises from outside. Exit status: 0 held, 1 violated, 2 bad input."""

import argparse
import json
import random
import signal
import socket
import subprocess
import sys
from pathlib import Path

from .deep_scenario import format_scenario
from .deployment import Deployment, TopologyBuilder, generate_steps
from .deployment import load_deployment, save_deployment
from .host_summary import merge_summaries, summarize_host
from .lab_trace import check_trace
from .launcher import launch_host
from .model import PROMISES, SECOND_NS, History
from .network_checks import check_network
from .testbed.launcher import make_record
from .testbed.verdicts import check_record, format_verdicts

EXAMPLE_COUNT = 5


def print_report(history: History) -> int:
    """Returns the exit status."""
    start_ns = min(span.first_ns for span in history.spans)
    counts = dict.fromkeys(PROMISES, 0)
    examples = []
    for time_ns, promise, node, detail in sorted(history.violations):
        counts[promise] += 1
        if counts[promise] <= EXAMPLE_COUNT:
            time_s = (time_ns - start_ns) / SECOND_NS
            examples.append(f"{promise}: {history.nodes[node].name} at {time_s:.3f} s: {detail}")
    report = {"violations": counts, "first_violations": examples}
    print(json.dumps(report | dict(sorted(history.metrics.items())), indent=2))
    return 1 if history.violations else 0


def run_generate(options: argparse.Namespace) -> int:
    generator = random.Random(options.seed)
    builder = TopologyBuilder(len(options.hosts), options.first_port, generator)
    builder.add_relays(options.relay_count, options.depth)
    builder.add_radios(options.radio_count)
    fault_times_s = range(options.first_fault_s, options.last_fault_s + 1, options.fault_interval_s)
    deployment = Deployment(
        addresses=[socket.gethostbyname(host) for host in options.hosts],
        first_port=options.first_port,
        phase_budget_ns=options.phase_budget_ns,
        duration_s=options.duration_s,
        nodes=builder.nodes,
        steps=generate_steps(builder.nodes, fault_times_s, generator),
    )
    save_deployment(deployment, options.deployment)
    return 0


def run_launch(options: argparse.Namespace) -> int:
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    directories = options.build_directory, options.record_directory, options.state_directory
    deployment = load_deployment(options.deployment)
    launch_host(deployment, options.host_index, options.first_daemon, *directories)
    return 0


def run_summarize(options: argparse.Namespace) -> int:
    deployment = load_deployment(options.deployment)
    summarize_host(deployment, options.host_index, options.record_directory, options.output)
    return 0


def run_check(options: argparse.Namespace) -> int:
    history = merge_summaries(load_deployment(options.deployment), options.summaries)
    check_network(history)
    return print_report(history)


def run_check_trace(options: argparse.Namespace) -> int:
    return print_report(check_trace(options.scenario, options.trace))


def run_generate_scenario(options: argparse.Namespace) -> int:
    options.scenario.write_text(format_scenario(options.seed))
    return 0


def run_record(options: argparse.Namespace) -> int:
    programs = options.build_directory, options.old_daemon, options.ptp4l
    make_record(options.record_directory, *programs, options.seed, options.fault_duration_s)
    return 0


def run_check_record(options: argparse.Namespace) -> int:
    report = check_record(options.record_directory)
    (options.record_directory / "verdicts.json").write_text(json.dumps(report, indent=2))
    print(format_verdicts(report))
    verdicts = {row["verdict"] for row in report["promises"].values()}
    return 1 if verdicts - {"held", "not covered", "void"} else 2 if "void" in verdicts else 0


def add_testbed_commands(commands: "argparse._SubParsersAction[argparse.ArgumentParser]") -> None:
    record = commands.add_parser("record", help="run the testbed in namespaces, as root")
    record.add_argument("record_directory", type=Path)
    record.add_argument("--build-directory", type=Path, default=Path("build"))
    record.add_argument("--old-daemon", type=Path, help="the synctreed of half of the nodes")
    record.add_argument("--ptp4l", type=Path, nargs="+", default=[Path("ptp4l")])
    record.add_argument("--seed", type=int, default=1)
    record.add_argument("--fault-duration-s", type=float, default=240)
    record.set_defaults(handler=run_record)
    check = commands.add_parser("check-record", help="check a record of the testbed")
    check.add_argument("record_directory", type=Path)
    check.set_defaults(handler=run_check_record)


def add_generate_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--hosts", nargs="+", required=True, help="the grandmasters' host first")
    defaults = {
        "--first-port": 10000,
        "--relay-count": 400,
        "--depth": 8,
        "--radio-count": 3000,
        "--phase-budget-ns": 20_000_000,
        "--first-fault-s": 90,
        "--last-fault-s": 360,
        "--fault-interval-s": 15,
        "--duration-s": 450,
        "--seed": 1,
    }
    for name, default in defaults.items():
        parser.add_argument(name, type=int, default=default, help="default: %(default)s")


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    generate = commands.add_parser("generate", help="write a deployment file")
    launch = commands.add_parser("launch", help="run one host's daemons, reader and faults")
    summarize = commands.add_parser("summarize", help="check and reduce one host's records")
    check = commands.add_parser("check", help="check the summaries of all hosts")
    trace = commands.add_parser("check-trace", help="check a trace.csv of synctree-lab")
    for command in (generate, launch, summarize, check):
        command.add_argument("deployment", type=Path)
    for command in (launch, summarize):
        command.add_argument("--host-index", type=int, required=True)
        command.add_argument("--record-directory", type=Path, required=True)
    add_generate_options(generate)
    generate.set_defaults(handler=run_generate)
    launch.add_argument("--build-directory", type=Path, default=Path("build"))
    launch.add_argument("--state-directory", type=Path, required=True)
    launch.add_argument(
        "--first-daemon", type=Path, help="another synctreed, which runs until a node is killed"
    )
    launch.set_defaults(handler=run_launch)
    summarize.add_argument("--output", type=Path, required=True)
    summarize.set_defaults(handler=run_summarize)
    check.add_argument("summaries", type=Path, nargs="+")
    check.set_defaults(handler=run_check)
    trace.add_argument("scenario", type=Path)
    trace.add_argument("trace", type=Path)
    trace.set_defaults(handler=run_check_trace)
    scenario = commands.add_parser("generate-scenario", help="write a lab scenario of eight hops")
    scenario.add_argument("scenario", type=Path)
    scenario.add_argument("--seed", type=int, default=1)
    scenario.set_defaults(handler=run_generate_scenario)
    add_testbed_commands(commands)
    return parser


def main() -> int:
    options = build_parser().parse_args()
    try:
        return options.handler(options)
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        print(f"{options.command}: {error}", file=sys.stderr)
        return 2
