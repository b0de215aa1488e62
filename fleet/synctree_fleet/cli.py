"""The command line of synctree-fleet."""

import argparse
import gc
import json
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

from .budget import MAX_COOLING_KELVIN
from .commission import commission_fleet, report_pending_nodes
from .commissioning_state import load_state, load_state_options
from .files import InputError
from .incidents import IncidentFinder
from .installation import add_version_option
from .network_view import NetworkView
from .plan import Plan, create_plan, load_plan
from .plan_history import record_plan_change
from .plan_output import write_plan
from .premises import migrate_records, reconcile_records
from .processes import exit_at_once
from .prometheus_api import PrometheusClient
from .prometheus_config import DEFAULT_LISTEN_ADDRESS
from .prometheus_reader import PrometheusReader
from .report_reader import DirectReader
from .rollout import Rollout, RolloutOptions
from .running_fleet import NodeReader
from .snapshot_source import SnapshotSource
from .status import FleetStatus
from .step import StepSelector
from .transaction import lock_directory

EXIT_BAD_INPUT = 2
# The default limit of Prometheus. These queries select several series of every link.
COMMISSION_QUERY_TIMEOUT_S = 120
# `status` starts scrapes of the radios that have no report for this long.
STATUS_SCRAPE_DURATION_S = 30
COMMAND_HELP = (
    "shell command that installs $SYNCTREE_CONFIG and $SYNCTREE_KEY_FILE on $SYNCTREE_NODE, which "
    "is at $SYNCTREE_ADDRESS, and then does $SYNCTREE_ACTION, reload or restart"
)


def load_and_reconcile_records(plan: Plan) -> list[str]:
    """`plan.state` has only the new plan's options before the call. Returns the notices."""
    options, plan.state = plan.state, load_state(plan.directory)
    migrate_records(plan)
    plan.state.cooling_kelvin = options.cooling_kelvin
    plan.state.active_key_id = options.active_key_id
    record_plan_change(plan)
    return reconcile_records(plan)


def execute_plan(arguments: argparse.Namespace) -> int:
    gc.disable()  # A plan frees little before the process ends.
    plan = create_plan(arguments.inventory, arguments.classes, arguments.output)
    plan.directory.mkdir(parents=True, exist_ok=True)
    with lock_directory(plan.directory):
        plan.state = load_state_options(plan.directory)
        if arguments.cooling_kelvin is not None:
            plan.state.cooling_kelvin = arguments.cooling_kelvin
        plan.requested_key_id, plan.rotates_key = arguments.active_key_id, arguments.rotate_key
        plan.revoked_names = arguments.revoke_keys
        summary = write_plan(plan, load_and_reconcile_records)
    print(summary.text)
    exit_at_once(1 if summary.finding_count else 0)


def run_rollout(plan: Plan, reader: NodeReader, arguments: argparse.Namespace) -> Rollout:
    options = RolloutOptions(
        arguments.command, arguments.jobs, arguments.timeout_s, arguments.execute is execute_apply
    )
    rollout = Rollout(plan, reader, options)
    rollout.apply_plan()
    print(rollout.format_summary())
    return rollout


def create_prometheus_reader(plan: Plan, arguments: argparse.Namespace) -> PrometheusReader:
    client = PrometheusClient(arguments.prometheus, COMMISSION_QUERY_TIMEOUT_S)
    return PrometheusReader(plan, client, not arguments.prometheus_only)


def execute_apply(arguments: argparse.Namespace) -> int:
    with lock_directory(arguments.directory):
        plan = load_plan(arguments.directory)
        migrate_records(plan)
        reader: NodeReader = DirectReader(plan)
        if arguments.prometheus:
            reader = create_prometheus_reader(plan, arguments)
        elif arguments.prometheus_only:
            raise InputError("--prometheus-only requires --prometheus")
        rollout = run_rollout(plan, reader, arguments)
    return 1 if rollout.pending or rollout.list_unverified_names() else 0


def execute_commission(arguments: argparse.Namespace) -> int:
    gc.disable()  # It frees little before the roll-out.
    with lock_directory(arguments.directory):
        plan = load_plan(arguments.directory)
        reader = create_prometheus_reader(plan, arguments)
        is_complete, view = commission_fleet(plan, reader, arguments.accept_longer_routes)
        if arguments.command is None:
            is_complete &= report_pending_nodes(view)
        else:
            gc.enable()
            is_complete &= not run_rollout(plan, reader, arguments).pending
    exit_at_once(0 if is_complete else 1)


def execute_keys(arguments: argparse.Namespace) -> int:
    gc.disable()
    with lock_directory(arguments.directory):
        plan = load_plan(arguments.directory)
        if not (node := plan.inventory.get(arguments.name)) or node.third_party:
            raise InputError(f"the plan has no synctree node {arguments.name!r}")
        selector = StepSelector(NetworkView(plan), starts_migration=True)
        selector.key_plan.save_keys()
        if not (text := selector.format_planned_key_file(node)):
            raise InputError("the plan has authentication = false")
    sys.stdout.buffer.write(text.encode(errors="surrogateescape"))
    exit_at_once(0)


def execute_status(arguments: argparse.Namespace) -> int:
    plan, client = load_plan(arguments.directory), PrometheusClient(arguments.prometheus)
    if arguments.age_s or arguments.prometheus_only:
        time_s = time.time() - arguments.age_s
        snapshot = SnapshotSource(plan, client, None).fetch_recorded_snapshot(time_s)
    else:
        snapshot, time_s = SnapshotSource(
            plan, client, STATUS_SCRAPE_DURATION_S
        ).fetch_present_snapshot()
    status = FleetStatus(plan, IncidentFinder(plan), snapshot, time_s)
    print(json.dumps(status.describe_fleet()) if arguments.json else status.format_text())
    return 1 if status.incidents or status.unmonitored_count else 0


def execute_serve(arguments: argparse.Namespace) -> int:
    from .web_server import create_server  # Flask's import time would delay the other commands.

    plan, client = load_plan(arguments.directory), PrometheusClient(arguments.prometheus)
    server = create_server(
        plan, client, arguments.listen, contacts_nodes=not arguments.prometheus_only
    )
    print(f"Page: http://{arguments.listen}/", flush=True)
    server.run()
    return 0


def execute_demo(arguments: argparse.Namespace) -> int:
    from .demo import run_demo  # It imports Flask too.

    return run_demo(arguments.listen, arguments.duration_s)


def make_integer_parser(minimum: int, maximum: int) -> Callable[[str], int]:
    def parse_integer(text: str) -> int:
        if not text.isdecimal() or not minimum <= int(text) <= maximum:
            raise argparse.ArgumentTypeError(
                f"must be an integer from {minimum} to {maximum}, got {text!r}"
            )
        return int(text)

    return parse_integer


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "synctree-fleet", description="Plans, configures and monitors a synctree network."
    )
    add_version_option(parser)
    subparsers = parser.add_subparsers(required=True, metavar="COMMAND")

    def add_command(
        name: str, execute: Callable[[argparse.Namespace], int], description: str
    ) -> argparse.ArgumentParser:
        command = subparsers.add_parser(name, help=description, description=description)
        command.set_defaults(execute=execute)
        return command

    plan = add_command("plan", execute_plan, "Check an inventory and write its configurations")
    plan.add_argument("inventory", type=Path, metavar="INVENTORY.csv")
    plan.add_argument(
        "--classes", type=Path, required=True, metavar="FILE", help="oscillator and link tables"
    )
    plan.add_argument("--output", type=Path, required=True, metavar="DIR")
    plan.add_argument(
        "--cooling-kelvin",
        type=make_integer_parser(0, MAX_COOLING_KELVIN),
        metavar="N",
        help="how far a fibre can cool after its survey (default: 20, or the last plan's)",
    )
    key_options = plan.add_mutually_exclusive_group()
    key_options.add_argument(
        "--rotate-key", action="store_true", help="replace the shared key and every link key"
    )
    key_options.add_argument(
        "--active-key-id",
        type=make_integer_parser(1, 2**32 - 1),
        metavar="ID",
        help="the key of sa.cfg that signs (default: the only key, or the last plan's)",
    )
    plan.add_argument(
        "--revoke-keys",
        action="append",
        default=[],
        metavar="NAME",
        help="give this node new keys, and reject its present ones; can be repeated",
    )
    keys = add_command("keys", execute_keys, "Print the key file of one node")
    keys.add_argument("directory", type=Path, metavar="DIR", help="the output of plan")
    keys.add_argument("name", metavar="NAME")
    apply = add_command("apply", execute_apply, "Bring every node to its planned configuration")
    apply.add_argument("--command", required=True, help=COMMAND_HELP)
    apply.add_argument(
        "--prometheus", metavar="URL", help="read the nodes' state there, instead of from each node"
    )
    commission = add_command("commission", execute_commission, "Declare the surveyed round trips")
    commission.add_argument("--apply", dest="command", metavar="COMMAND", help=COMMAND_HELP)
    # `commission` is repeated after a survey, which `apply` waits for.
    for command, timeout_s in ((apply, 1800), (commission, 60)):
        command.add_argument(
            "--jobs",
            type=make_integer_parser(1, 256),
            default=16,
            metavar="N",
            help="commands that run at a time (default: %(default)s)",
        )
        command.add_argument(
            "--timeout-s",
            type=make_integer_parser(0, 86_400),
            default=timeout_s,
            metavar="N",
            help="longest wait for a survey or a lock (default: %(default)s)",
        )
    commission.add_argument(
        "--accept-longer-routes",
        action="store_true",
        help="commission lengthened links again; use it only if the old routes will not return",
    )
    status = add_command("status", execute_status, "Print the incidents and the worst radios")
    status.add_argument("--json", action="store_true", help="print JSON, with every radio")
    status.add_argument(
        "--age-s", type=make_integer_parser(0, 10**9), default=0, metavar="N", help="show N s ago"
    )
    serve = add_command("serve", execute_serve, "Serve the web page and the incident metrics")
    demo = add_command("demo", execute_demo, "Run a small live fleet with its page")
    demo.add_argument(
        "--duration-s",
        type=make_integer_parser(1, 86_400),
        default=900,
        metavar="N",
        help="default: %(default)s",
    )
    for command in (apply, commission, status, serve):
        command.add_argument("directory", type=Path, metavar="DIR", help="the output of plan")
        command.add_argument(
            "--prometheus-only",
            action="store_true",
            help="contact no node; the plan must then have scrape_radios = true",
        )
    for command in (commission, status, serve):
        command.add_argument(
            "--prometheus",
            default="http://127.0.0.1:9090",
            metavar="URL",
            help="default: %(default)s",
        )
    for command in (serve, demo):
        command.add_argument(
            "--listen",
            default=DEFAULT_LISTEN_ADDRESS,
            metavar="ADDRESS:PORT",
            help="default: %(default)s",
        )
    return parser


def main() -> int:
    arguments = create_parser().parse_args()
    # The default threshold of 700 allocations rescans a large inventory many times.
    gc.set_threshold(1_000_000)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return arguments.execute(arguments)
    except KeyboardInterrupt:
        return 128 + signal.SIGINT
    except BrokenPipeError:
        return 128 + signal.SIGPIPE
    except (InputError, OSError) as error:
        print(f"synctree-fleet: {error}", file=sys.stderr)
        return EXIT_BAD_INPUT
