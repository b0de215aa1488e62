"""An unmodified chronyd takes synctree as its reference clock."""

import getpass
import os
import re
import time

from harness import PHASE_BUDGET_NS, SOURCE_DIRECTORY, run_command, wait_until


def read_documented_directives(sample_socket):
    manual = (SOURCE_DIRECTORY / "docs/deployment.md").read_text()
    recipe = re.findall(r"```\n(refclock SOCK.*?)```", manual, re.DOTALL)[0]
    return recipe.replace("/run/chrony.synctree.sock", str(sample_socket)).splitlines()


def test_documented_recipe_gives_chronyd_the_tai_offset(network):
    # -Q never adjusts the clock. chronyd logs this line once it has verified the zone's TAI offset.
    result = run_command(
        *(["setpriv", "--bounding-set=-sys_time"] if os.geteuid() == 0 else []),
        *["chronyd", "-Q", "-t", "1", "-U", "-u", getpass.getuser()],
        *read_documented_directives(network.directory / "samples.sock"),
        expected_status=None,
    )
    assert "Using right/UTC timezone to obtain leap second data" in result.stderr


def test_chronyd_selects_synctree_only_within_the_budget(network, grandmaster, radio):
    sample_socket = network.directory / "samples.sock"
    command_socket = network.directory / "chronyd.sock"
    radio.config["output"] = {"chrony_socket": sample_socket}
    grandmaster.start()
    radio.start()
    wait_until(lambda: radio.read_events("chrony_output_failed"), "the absent socket is logged")

    # With -x, and without CAP_SYS_TIME, chronyd cannot adjust this host's clock.
    network.start_process(
        *(["setpriv", "--bounding-set=-sys_time"] if os.geteuid() == 0 else []),
        *["chronyd", "-d", "-x", "-U", "-u", getpass.getuser()],
        *read_documented_directives(sample_socket),
        f"bindcmdaddress {command_socket}",
        f"pidfile {network.directory}/chronyd.pid",
        "cmdport 0",
    )
    wait_until(command_socket.exists, "chronyd starts")

    def query_source():
        row = run_command("chronyc", "-h", command_socket, "-c", "sources").stdout.split(",")
        return {"is_selected": row[1] == "*", "reach": int(row[5], 8), "offset_s": float(row[8])}

    wait_until(lambda: query_source()["is_selected"], "chronyd selects the reference clock")
    assert abs(query_source()["offset_s"]) < PHASE_BUDGET_NS * 1e-9
    assert len(radio.read_events("chrony_output_resumed")) == 1

    grandmaster.stop()
    radio.wait_for_status(state="holdover")
    time.sleep(4)
    assert query_source()["reach"] & 0b111 != 0

    radio.stop()
    radio.config["phase_budget_ns"] = 1000
    radio.start()
    wait_until(lambda: query_source()["reach"] & 0b111 == 0, "three polls have no sample")
