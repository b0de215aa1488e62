"""Wireshark's dissector, an independent decoder, reads every message that synctree sends."""

from subprocess import PIPE

import pytest

from harness import BUILD_DIRECTORY, SYNCTREED, run_command, wait_until
from keys import configure_keys

NEGOTIATED_TYPES = {"sig.tlv.messageType": "0x0b,0x00,0x09"}
EXPECTED_FIELDS = {
    "sync": {"messagetype": "0x00", "flags.twostep": "1"},
    "short_reply": {"messagetype": "0x00", "flags.twostep": "0"},
    "delay_req": {"messagetype": "0x01", "flags.unicast": "1", "domainnumber": "44"},
    "follow_up": {
        "fu.preciseorigintimestamp.seconds": "1800000000",
        "fu.preciseorigintimestamp.nanoseconds": "123456789",
    },
    "delay_resp": {
        "correction.ns": "250",
        "dr.receivetimestamp.nanoseconds": "123456789",
        "dr.requestingsourceportidentity": "0xaabbccfffeddeeff",
    },
    "announce": {
        "an.grandmasterclockclass": "6",
        "an.origincurrentutcoffset": "37",
        "an.pathsequence": "0x0102030405060708,0x001122fffe334455",
        "flags.timescale": "1",
    },
    "request": {**NEGOTIATED_TYPES, "sig.tlv.logInterMessagePeriod": "0,-4,-4"},
    "grant": {"sig.tlv.durationField": "60,60,60", "sig.tlv.renewalInvited": "1,1,1"},
    "denial": {"sig.tlv.durationField": "0,0,0", "sig.tlv.renewalInvited": "0,0,0"},
    "cancel": NEGOTIATED_TYPES,
    "acknowledge_cancel": NEGOTIATED_TYPES,
    "management_get": {"mm.managementId": "8192"},
    "management_response": {"mm.priority2": "77"},
    "management_error": {"mm.managementErrorId": "5"},
}


@pytest.mark.parametrize("prefix", ["", "signed_"])
def test_every_message_decodes_without_a_warning(tmp_path, prefix):
    run_command(BUILD_DIRECTORY / "test-bin/write_sample_packets", tmp_path)
    payloads = [(tmp_path / f"{prefix}{name}").read_bytes() for name in EXPECTED_FIELDS]
    capture_path = tmp_path / "capture.pcapng"
    hex_dump = "".join(f"000000 {payload.hex(' ')}\n" for payload in payloads)
    run_command("text2pcap", "-u", "320,320", "-", capture_path, input=hex_dump)

    fields = sorted(set().union(*EXPECTED_FIELDS.values()))
    options = [f"-eptp.v2.{field}" for field in fields]
    output = run_command("tshark", "-n", "-r", capture_path, "-Tfields", "-e_ws.expert", *options)

    rows = output.stdout.splitlines()
    for (name, expected), row in zip(EXPECTED_FIELDS.items(), rows, strict=True):
        warning, *values = row.split("\t")
        decoded = dict(zip(fields, values, strict=True))
        assert warning == "", name
        assert {field: decoded[field] for field in expected} == expected, name


def read_column(decoded_path, index):
    """Returns the distinct values of one field in the complete lines that tshark has written."""
    lines = decoded_path.read_text().split("\n")[:-1]
    return {value for line in lines for value in line.split("\t")[index].split(",")}


@pytest.mark.parametrize("signed", [False, True], ids=["unsigned", "signed"])
@pytest.mark.parametrize("dscp_field", ["ip.dsfield.dscp", "ipv6.tclass.dscp"])
def test_live_capture_decodes_without_a_warning(network, signed, dscp_field):
    prefix = network.create_loopback_namespace()
    capture_command = ["dumpcap", "-q", "-i", "lo", "-f", "udp", "-w", "-"]
    capture = network.start_process(*prefix, *capture_command, stdout=PIPE, stderr=PIPE)
    assert any(line.startswith("File:") for line in capture.stderr), "dumpcap did not start"
    fields = ["-e_ws.expert", "-eptp.v2.messagetype", "-eptp.v2.sig.tlv.tlvType", f"-e{dscp_field}"]
    decoded_path = network.directory / "decoded.tsv"
    with decoded_path.open("w") as decoded:
        decode_command = ["tshark", "-n", "-l", "-r", "-", "-Tfields", *fields]
        network.start_process(*decode_command, stdin=capture.stdout, stdout=decoded)

    for index, role in enumerate(["grandmaster", "relay", "radio"], start=1):
        daemon = network.add_daemon(role, role, network.daemons[-1:])
        if dscp_field.startswith("ipv6"):
            daemon.address = daemon.config["network"]["address"] = f"2001:db8::{index}"
            daemon.config.get("server", {})["allowed_networks"] = ["2001:db8::/64"]
            run_command(*prefix, "ip", "address", "add", daemon.address, "dev", "lo", "nodad")
    _, relay, radio = network.daemons
    relay.config["server"]["worker_count"] = 2
    radio.config["parent"][0]["short_exchange"] = False
    for daemon in network.daemons:
        for table in (daemon.config["network"], *daemon.config.get("parent", [])):
            del table["port"]  # tshark recognizes PTP by the default ports.
        daemon.config["network"] |= {"event_dscp": 56, "general_dscp": 10}
        if signed:
            configure_keys(daemon, [1], 1)
        daemon.start([*prefix, SYNCTREED])
    radio.wait_for_status(state="locked")
    radio.stop()

    request_grant_cancel_acknowledge = {"4", "5", "6", "7"}
    wait_until(
        lambda: request_grant_cancel_acknowledge <= read_column(decoded_path, 2),
        "tshark decodes every negotiation TLV",
    )
    assert read_column(decoded_path, 1) == {"0x00", "0x01", "0x08", "0x09", "0x0b", "0x0c"}
    assert read_column(decoded_path, 0) == {""}
    assert read_column(decoded_path, 3) == {"56", "10"}
