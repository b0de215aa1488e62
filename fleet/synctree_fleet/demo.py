"""A small live fleet with recurring faults, and its page."""

import json
import re
import shutil
import tempfile
import threading
from pathlib import Path

from .installation import DATA_DIRECTORY
from .lab_fleet import run_lab_fleet
from .plan import create_plan
from .web_server import create_server

SCRAPE_INTERVAL_S = 2
FIRST_FAULT_S = 60
FAULT_PERIOD_S = 90
FAULT_DURATION_S = 40
CRASHED_NODES = (["hill"], ["core-a"], ["gm-a"])
NOTICE = "The demo makes its own faults. Killing one of its daemons ends it."


def format_events(duration_s: int) -> str:
    events = [
        f'{{ at_s = {time_s}, action = "crash", duration_s = {FAULT_DURATION_S}, '
        f"nodes = {json.dumps(CRASHED_NODES[index % len(CRASHED_NODES)])} }}"
        for index, time_s in enumerate(range(FIRST_FAULT_S, duration_s, FAULT_PERIOD_S))
    ]
    return f"[{', '.join(events)}]"


def run_demo(listen_address: str, duration_s: int) -> int:
    """Returns the lab's exit status."""
    samples = DATA_DIRECTORY / "samples"
    lab_options = [f"--duration-s={duration_s}", f"--set=event={format_events(duration_s)}"]
    lab_options.append("--set=warmup_s=0")
    with tempfile.TemporaryDirectory(prefix="synctree-fleet-") as directory:
        plan = create_plan(samples / "inventory.csv", samples / "classes.toml", Path(directory))
        with run_lab_fleet(plan, lab_options, listen_address, SCRAPE_INTERVAL_S) as fleet:
            server = create_server(plan, fleet.client, listen_address, [NOTICE])
            threading.Thread(target=server.run, daemon=True).start()
            print(
                f"Page:       http://{listen_address}/\n"
                f"Alerts:     {fleet.client.url}/api/v1/alerts\n"
                f"Status:     synctree-fleet status {directory} --prometheus {fleet.client.url}\n"
                f"{len(plan.inventory)} daemons run for {duration_s} s, or until Ctrl-C. From "
                f"{FIRST_FAULT_S} s on, a server crashes every {FAULT_PERIOD_S} s, for "
                f"{FAULT_DURATION_S} s.\n{NOTICE}",
                flush=True,
            )
            status = fleet.lab.wait()
        text = (plan.directory / "lab.log").read_text()
        # After a failure, the summary can name a daemon's log.
        if status != 0:
            kept_directory = tempfile.mkdtemp(prefix="synctree-fleet-logs-")
            shutil.move(plan.directory / "lab", kept_directory)
            text = f"{text.replace(directory, kept_directory)}Logs: {kept_directory}"
        # The lab's summary follows its progress lines, and the report is deleted with `directory`.
        lines = text.splitlines()
        print("\n".join(line for line in lines[1:] if not re.match(r" *\d+ s|Report:", line)))
        return status
