"""The command line of synctree-events."""

import argparse
import signal
import sys
import threading
import time
from pathlib import Path

import waitress.server

from synctree_fleet.installation import add_version_option

from .api import MAX_REQUEST_SIZE, MAX_SUBSCRIPTION_COUNT, create_application
from .clock_state import ClockState
from .subscriptions import SubscriptionStore

POLL_INTERVAL_S = 0.02
# Each new subscription occupies a thread until its endpoint has replied.
THREAD_COUNT = MAX_SUBSCRIPTION_COUNT + 4
EXIT_BAD_INPUT = 2


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "synctree-events",
        description="Publishes this node's state through O-RAN's O-Cloud notification API.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add_version_option(parser)
    parser.add_argument("state_file", type=Path, help="keeps the subscriptions across restarts")
    parser.add_argument("--page", default="/run/synctree/clock", help="the clock page")
    parser.add_argument("--listen", default="127.0.0.1:9043", help="ADDRESS:PORT")
    parser.add_argument(
        "--holdover-budget-ns", type=int, default=1500, help="a wider holdover is FREERUN"
    )
    return parser


def main() -> int:
    arguments = create_parser().parse_args()
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    clock = ClockState(arguments.page, arguments.holdover_budget_ns)
    clock.update_values()
    try:
        subject = arguments.state_file
        application = create_application(clock, SubscriptionStore(arguments.state_file, clock))
        subject = arguments.listen
        server = waitress.server.create_server(
            application,
            listen=arguments.listen,
            max_request_body_size=MAX_REQUEST_SIZE,
            threads=THREAD_COUNT,
        )
    except (OSError, ValueError, TypeError, KeyError) as error:
        print(f"synctree-events: cannot use {subject}: {error}", file=sys.stderr)
        return EXIT_BAD_INPUT
    # If the main thread fails, the process ends, so no outdated state is served.
    threading.Thread(target=server.run, daemon=True).start()
    print(f"API: http://{arguments.listen}/ocloudNotifications/v2", flush=True)
    while True:
        time.sleep(POLL_INTERVAL_S)
        clock.update_values()
