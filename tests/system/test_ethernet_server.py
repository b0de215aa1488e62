"""G.8275.1 serving ports on veth, with unmodified ptp4l and tshark."""

import pytest

from ethernet_site import FORWARDABLE_ADDRESS, NON_FORWARDABLE_ADDRESS, EthernetSite
from harness import wait_until

COMMON_FIELDS = {"_ws.expert": "", "vlan.id": "", "domainnumber": "24", "flags.unicast": "0"}
# By messageType.
PROFILE_FIELDS = {
    "0x00": {"logmessageperiod": "-4", "flags.twostep": "1", "messagelength": "44"},
    "0x08": {"logmessageperiod": "-4", "flags.twostep": "0", "messagelength": "44"},
    "0x09": {"logmessageperiod": "-4", "flags.twostep": "0", "messagelength": "54"},
    "0x0b": {
        "logmessageperiod": "-3",
        "flags.timescale": "1",
        "flags.timetraceable": "1",
        "an.priority1": "128",
        "an.grandmasterclockclass": "6",
        "an.origincurrentutcoffset": "37",
    },
}


@pytest.fixture
def site(network):
    return EthernetSite(network)


@pytest.mark.parametrize(
    "role, address",
    [
        ("grandmaster", NON_FORWARDABLE_ADDRESS),
        ("relay", FORWARDABLE_ADDRESS),
        ("radio", NON_FORWARDABLE_ADDRESS),
    ],
)
def test_ptp4l_follows_a_port_whose_frames_have_the_profiles_values(
    network, site, grandmaster, role, address
):
    node = grandmaster if role == "grandmaster" else network.add_daemon(role, role, [grandmaster])
    site.add_ports(node, multicast_address=address)
    names = {"messagetype", "domainnumber", "flags.unicast"}.union(*PROFILE_FIELDS.values())
    fields = ["_ws.expert", "vlan.id", "eth.dst", *(f"ptp.v2.{name}" for name in names)]
    capture = site.start_capture("peer0", *fields)
    for daemon in network.daemons:
        site.start_daemon(daemon)
    ptp4l = site.start_ptp4l("ptp4l", "-s", "-i", "peer0")

    ptp4l.wait_for_offset()

    identity = ptp4l.query_data_set("PARENT_DATA_SET")["grandmasterIdentity"]
    assert identity.replace(".", "") == grandmaster.get_status()["identity"].replace(".", "")
    step_count = int(ptp4l.query_data_set("CURRENT_DATA_SET")["stepsRemoved"])
    assert step_count == len(network.daemons)
    wait_until(
        lambda: PROFILE_FIELDS.keys() <= {frame["messagetype"] for frame in capture.read_frames()},
        "tshark decodes every message type",
    )
    for frame in capture.read_frames():
        if frame["messagetype"] != "0x01":
            expected = COMMON_FIELDS | PROFILE_FIELDS[frame["messagetype"]] | {"eth.dst": address}
            assert {name: frame[name] for name in expected} == expected
