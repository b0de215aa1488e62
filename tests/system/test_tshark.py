"""Wireshark's dissector, an independent decoder, reads every message that synctree sends."""

import pytest

from harness import BUILD_DIRECTORY, run_command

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
