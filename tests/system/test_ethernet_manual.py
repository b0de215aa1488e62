"""The files of docs/ethernet.md take the time from a vendor core to a vendor radio."""

import os
import re
import tomllib

from ethernet_site import EthernetSite
from harness import PHASE_BUDGET_NS, SYNCTREECTL, SYNCTREED, run_command, wait_until
from manual import find_example
from mock_kernel import MockKernel
from veth_host import VethHost


def add_documented_daemon(network, name, marker):
    daemon = network.add_daemon(name, "radio")
    example = tomllib.loads(find_example("ethernet.md", "toml", marker))
    daemon.config = example | {"paths": daemon.config["paths"]}
    daemon.write_config()
    run_command(SYNCTREECTL, "check-config", daemon.config_path)
    # The mock's PHC has the delays of the kernel's timestamps.
    daemon.config["phase_budget_ns"] = PHASE_BUDGET_NS
    daemon.config["network"]["max_timestamp_error_ns"] = 1000
    return daemon, MockKernel(daemon.directory).command_prefix


def test_vendor_radio_follows_the_vendor_core(network):
    hub_pid, hub_prefix = network.create_namespace("unshare", "--map-root-user")
    site_pid, site_prefix = network.create_namespace(*hub_prefix, "unshare")
    VethHost(hub_pid, hub_prefix, "backhaul0", "192.0.2.1", "UDPv4").connect_to(
        VethHost(site_pid, site_prefix, "uplink0", "192.0.2.2", "UDPv4")
    )
    core_site, radio_site = EthernetSite(network, hub_prefix), EthernetSite(network, site_prefix)
    core_site.connect_interfaces("core0", "vendor")
    radio_site.connect_interfaces("fronthaul0", "vendor")
    hub, hub_mock = add_documented_daemon(network, "hub", "core0")
    site, site_mock = add_documented_daemon(network, "site", "fronthaul0")
    # On software timestamps, ptp4l stamps in UTC.
    hub.config["ethernet_port"][0]["third_party"]["timescale"] = "utc"

    core = core_site.start_ptp4l("core", "-ivendor", "--clockClass=6", "--clockAccuracy=0x21")
    radio = radio_site.start_ptp4l("radio", "-s", "-ivendor")
    hub.start([*hub_prefix, *hub_mock, SYNCTREED])
    site.start([*site_prefix, *site_mock, SYNCTREED])

    radio.wait_for_offset()
    script = find_example("ethernet.md", "sh").replace("ctl ", f"ctl -s {site.socket_path} ")
    environment = {"PATH": f"{SYNCTREECTL.parent}:{os.getenv('PATH')}"}
    output = run_command("bash", "-ec", script, env=environment).stdout
    assert re.search(r"^fronthaul0 +server +2 +yes +6 +1 ", output, re.MULTILINE)
    wait_until(
        lambda: radio.query_data_set("PARENT_DATA_SET").get("grandmasterIdentity", "")
        == core.query_data_set("DEFAULT_DATA_SET").get("clockIdentity"),
        "the radio names the core as its grandmaster",
    )
