"""The fleet tool runs real daemons between a G.8275.1 core and a G.8275.1 radio, both ptp4l."""

import json

from ethernet_site import EthernetSite
from fleet_commands import HEADER, SYNCTREE_FLEET, run_plan
from harness import SYNCTREED, run_command, wait_until
from test_netsync_monitor import ANSWER_SETTINGS

INVENTORY = f"""{HEADER},third_party,parent_interface,client_interface
core,grandmaster,02:00:00:00:00:01,,host,,yes,,port0
edge,grandmaster,02:00:00:00:00:02,,host,,yes,,port1
hub,relay,127.0.0.2,core,host,patch
site,radio,127.0.0.3,hub edge,host,patch
unit,radio,02:00:00:00:00:03,site,,patch,yes,port2
"""
CLASSES = """timestamping = "kernel"
scrape_radios = false
phase_budget_ns = 1e7
[oscillator.host]
declared = { max_offset_ppb = 600000, max_wander_ppb = 2000, max_error_ns = 1000 }
[link.patch]
declared = { max_asymmetry_ns = 1e6, floor_window_s = 10 }
[settings.grandmaster]
third_party = { authentication = false, timescale = "utc" }
[settings.radio]
# This ptp4l cannot steer the host's clock, so it differs from the site by the site's own error.
third_party = { timescale = "utc", phase_budget_ns = 10_000_000 }
"""
# STARTER starts the daemons, so that they end with the test.
COMMAND = """mkdir -p $SYNCTREE_NODE && cd $SYNCTREE_NODE &&
install -m600 $SYNCTREE_KEY_FILE sa.cfg &&
printf '[paths]\\nclock_page = "page"\\ncontrol_socket = "socket"\\n' |
cat $SYNCTREE_CONFIG - >synctreed.toml &&
if [ $SYNCTREE_ACTION = reload ]; then {ctl} -c synctreed.toml reload; else
echo $SYNCTREE_NODE >../starts; fi"""
# The FIFO stays open, because closing it discards a concurrent writer's line.
STARTER = """while read -r name; do
setpriv --pdeathsig KILL {daemon} --config $name/synctreed.toml & done <>starts"""


def test_chain_is_applied_and_monitored(network):
    directory, site = network.directory, EthernetSite(network)
    for index in range(3):
        site.add_link(index)
        site.run_ip(f"link set peer{index} address 02:00:00:00:00:0{index + 1}")
    for name, interface in (("core", "peer0"), ("edge", "peer1")):
        site.start_ptp4l(name, "-i", interface, "--clockClass=6", "--clockAccuracy=0x21")
    site.start_ptp4l("unit", "-s", "-ipeer2", settings=f"domainNumber 24\n{ANSWER_SETTINGS}")
    run_plan(directory, INVENTORY, CLASSES, expected_status=None)
    run_command("mkfifo", directory / "starts")
    network.start_process(
        *site.prefix, "bash", "-c", STARTER.format(daemon=SYNCTREED), cwd=directory
    )
    config = {"job_name": "synctree", "file_sd_configs": [{"files": ["targets.json"]}]}
    config_path = directory / "plan/prometheus/prometheus.yml"
    config_path.write_text(json.dumps({"scrape_configs": [config | {"scrape_interval": "1s"}]}))
    options = (f"--config.file={config_path}", f"--storage.tsdb.path={directory / 'tsdb'}")
    network.start_process(*site.prefix, "prometheus", *options)

    def run_fleet(name, *options):
        arguments = [*site.prefix, SYNCTREE_FLEET, name, "plan", *options]
        result = run_command(*arguments, cwd=directory, expected_status=None)
        print(result.stdout, result.stderr)
        assert "Traceback" not in result.stderr
        return result

    command = COMMAND.format(ctl=SYNCTREED.with_name("synctreectl"))
    assert run_fleet("apply", "--command", command).returncode == 0
    expected = {"grandmaster": {"locked": 2}, "relay": {"locked": 1}}
    expected["radio"] = {"locked": 1, "measured": 1}

    def is_healthy():
        status = json.loads(run_fleet("status", "--json").stdout or "{}")
        return status.get("state_counts") == expected and not status["incidents"]

    wait_until(is_healthy, "every node is healthy")
    # A survey takes minutes, so this shows only that `commission` reads each link.
    lines = run_fleet("commission").stdout.splitlines()
    assert "of 3 surveyed links." in "".join(lines)
    assert all("no complete survey" in line for line in lines if line.startswith("Not comm"))
    # An edit needs only a reload. A restart would fail, because COMMAND stops no daemon.
    run_plan(directory, INVENTORY, CLASSES.replace("1e7", "2e7"), expected_status=None)
    assert "Applied 2 configurations; 0 pending." in run_fleet("apply", "--command", command).stdout
    site.run_ip("link set peer0 down")
    wait_until(
        lambda: "critical: core does not answer" in run_fleet("status").stdout, "an incident"
    )
