"""Replays generated recordings whose true delays and clock offset are known."""

import csv
import json
import random
import struct

import pytest

from harness import SYNCTREE_LAB, run_command
from ptp_messages import DELAY_REQ, DELAY_RESP, DOMAIN, FOLLOW_UP, SYNC, update_message_length

EPOCH_NS = 1_800_000_000 * 10**9
PERIOD_NS = 62_500_000
FLOOR_NS, ASYMMETRY_NS = 50_000, 80
OPTIONS = ["--max-asymmetry-ns", ASYMMETRY_NS]


def compute_offset_ns(time_s):
    """Returns the parent's clock minus the client's."""
    return 37e9 - 3000 * time_s


def generate_exchanges(duration_s=200, compute_extra_delays_ns=lambda time_s: (0, 0)):
    """Returns t1 to t4 of each exchange."""
    generator = random.Random(1)
    exchanges = []
    for t1 in range(0, duration_s * 10**9, PERIOD_NS):
        down_ns, up_ns = compute_extra_delays_ns(t1 / 1e9)
        t2 = t1 + FLOOR_NS + ASYMMETRY_NS + down_ns + generator.expovariate(1 / 1500)
        t3 = t1 + PERIOD_NS / 3
        t4 = t3 + FLOOR_NS - ASYMMETRY_NS + up_ns + generator.expovariate(1 / 1500)
        t2, t3 = (time - compute_offset_ns(time / 1e9) for time in (t2, t3))
        exchanges.append([EPOCH_NS + round(time) for time in (t1, t2, t3, t4)])
    return exchanges


def write_csv(directory, rows, header="t1,t2,t3,t4"):
    lines = [header, *(",".join(map(str, row)) for row in rows)]
    (directory / "link.csv").write_text("\n".join(lines))
    return directory / "link.csv"


def replay_file(path, *options):
    return json.loads(
        run_command(SYNCTREE_LAB, "replay", path, "--json", *OPTIONS, *options).stdout
    )


def get_error(path, *options):
    return run_command(SYNCTREE_LAB, "replay", path, *options, expected_status=2).stderr


@pytest.mark.parametrize("queue_s, expected_window_s", [(0, 40), (70, 160)])
def test_suggested_limits_are_true_and_every_bound_holds(queue_s, expected_window_s, tmp_path):
    exchanges = generate_exchanges(400, lambda time_s: (1e5 * (time_s < queue_s), 0))
    report = replay_file(write_csv(tmp_path, exchanges), "--trace", tmp_path / "trace.csv")
    assert 2 * FLOOR_NS - 1000 < report["min_round_trip_ns"] <= 2 * FLOOR_NS
    assert 2 * queue_s < report["floor_window_s"] <= expected_window_s
    assert report["declarations"].pop("none")["first_lock_s"] is None
    assert report["declarations"]["proven"]["first_lock_s"] == pytest.approx(queue_s, abs=2)
    assert report["declarations"]["surveyed"]["first_lock_s"] >= 100
    assert [row["locked_ratio"] > 0.99 for row in report["declarations"].values()] == [True] * 3
    with (tmp_path / "trace.csv").open() as file:
        rows = list(csv.DictReader(file))
    assert len(rows) == 4 * (len(exchanges) - 1)
    for row in rows:
        expected_ns = compute_offset_ns(float(row["elapsed_s"]) + PERIOD_NS / 3e9)
        assert abs(int(row["offset_ns"]) - expected_ns) <= float(row["bound_ns"])


def test_false_declaration_is_contradicted(tmp_path):
    path = write_csv(tmp_path, generate_exchanges(20))
    options = ["--min-round-trip-ns", 2 * FLOOR_NS + 5000]
    report = replay_file(path, *options)
    assert report["declarations"]["given"]["contradiction_count"] > 0
    assert report["min_round_trip_ns"] is None
    text = run_command(SYNCTREE_LAB, "replay", path, *OPTIONS, *options).stdout
    assert "a survey needs 1600 exchanges" in text and "has no valid bound" in text


def test_shortest_route_gives_the_minimum_round_trip(tmp_path):
    exchanges = generate_exchanges(300, lambda time_s: (3e4 * (time_s < 250),) * 2)
    report = replay_file(write_csv(tmp_path, exchanges))
    assert 2 * FLOOR_NS - 2000 < report["min_round_trip_ns"] <= 2 * FLOOR_NS
    assert report["floor_window_s"] is None


def test_queue_for_almost_the_whole_recording_gives_no_window(tmp_path):
    exchanges = generate_exchanges(300, lambda time_s: (2e4 * (time_s > 5), 0))
    assert replay_file(write_csv(tmp_path, exchanges))["floor_window_s"] is None


@pytest.mark.parametrize("period_factor", [4, 16])
def test_window_covers_a_queue_with_fewer_exchanges(period_factor, tmp_path):
    exchanges = generate_exchanges(400, lambda time_s: (1e6 * (100 <= time_s < 170), 0))
    rows = exchanges[:1600] + exchanges[1600:2720:period_factor] + exchanges[2720:]
    assert replay_file(write_csv(tmp_path, rows))["floor_window_s"] == 160


def test_outage_within_a_queue_is_not_queue_free(tmp_path):
    def is_queued(time_s):
        return 300 <= time_s < 580 and not 35 <= time_s % 70 < 36

    exchanges = generate_exchanges(1000, lambda time_s: (1e6 * is_queued(time_s), 0))
    rows = [row for index, row in enumerate(exchanges) if not 30 <= index / 16 % 70 < 35]
    assert replay_file(write_csv(tmp_path, rows))["floor_window_s"] == 640


def test_outage_counts_as_unlocked(tmp_path):
    exchanges = generate_exchanges(400)
    report = replay_file(write_csv(tmp_path, exchanges[:1600] + exchanges[4800:]))
    assert report["declarations"]["proven"]["locked_ratio"] == pytest.approx(0.5, abs=0.01)


def test_rounded_timestamps_raise_the_error_limit(tmp_path):
    rows = [[round(time, -3) for time in row] for row in generate_exchanges(10)]
    assert replay_file(write_csv(tmp_path, rows))["max_timestamp_error_ns"] == 1000


def test_csv_forms_read_alike(tmp_path):
    exchanges = generate_exchanges(20)
    lines = ["\ufeff# A comment", 'T4_ns;note;t1_s; t2 ;"t3"', "", ";;;;", "5;lost;1;;3"]
    for t1, t2, t3, t4 in reversed(exchanges + exchanges[:9]):
        seconds = f"{t1 // 10**9}.{t1 % 10**9:09}".rstrip("0")
        lines.append(f'{t4};"a;b";{seconds}; {t2} ;"{t3}"')
    (tmp_path / "other.csv").write_bytes("\r\n".join(lines).encode())
    assert replay_file(tmp_path / "other.csv") == replay_file(write_csv(tmp_path, exchanges))


@pytest.mark.parametrize("separator, note", [(";", "21,5"), ("\t", "a,b;c"), (",", "a;b\tc")])
def test_only_the_separator_of_the_header_splits_a_row(separator, note, tmp_path):
    exchanges = generate_exchanges(5)
    path = write_csv(tmp_path, [["NOTE", *row] for row in exchanges], "note,t1,t2,t3,t4")
    expected = replay_file(path)
    path.write_text(path.read_text().replace(",", separator).replace("NOTE", note))
    assert replay_file(path) == expected


@pytest.mark.parametrize("cut_count, line_end, is_read", [(8, "", 0), (0, "", 1), (1, "\n", 1)])
def test_last_row_with_truncated_decimals_is_skipped(cut_count, line_end, is_read, tmp_path):
    rows = [[*row[:3], "%d.%09d" % divmod(row[3], 10**9)] for row in generate_exchanges(5)]
    path = write_csv(tmp_path, rows, "t1,t2,t3,t4_s")
    path.write_text(path.read_text()[: -cut_count or None] + line_end)
    assert replay_file(path)["exchange_count"] == len(rows) - 1 + is_read


def test_tab_separates_an_empty_first_or_last_field(tmp_path):
    exchanges = generate_exchanges(5)
    exchanges[9][3] = ""
    rows = [[index, *exchange] for index, exchange in enumerate(exchanges)]
    path = write_csv(tmp_path, rows, ",t1,t2,t3,t4")
    expected, text = replay_file(path), path.read_text()
    for separator, line_end in (("\t", "\n"), ("\t", "\t\n"), (",", "\t\n")):
        path.write_text(text.replace(",", separator).replace("\n", line_end))
        assert replay_file(path) == expected


@pytest.mark.parametrize("offset_ppm", [-90, 90])
def test_median_round_trip_is_independent_of_the_frequency_offset(offset_ppm, tmp_path):
    rows = []
    for t1 in range(0, 100 * 10**9, 10**9):
        t2, t3 = (round((t1 + delay_ns) * (1 + offset_ppm / 1e6)) for delay_ns in (600, 4e8))
        rows.append([t1, t2, t3, t1 + 400_000_600])
    report = replay_file(write_csv(tmp_path, rows))
    assert report["median_round_trip_ns"] == pytest.approx(1200, abs=2)


@pytest.mark.parametrize(
    "text, expected_error",
    [
        ("", ": the file has 0 complete exchanges"),
        ("t1,t2,t3", ":1: the header must have exactly one column t4"),
        ("t1,t2,t3,t4\n1,2,3", ":2: the row has 3 fields and the header has 4"),
        ("t1,t2,t3,t4\n\n1,2.5,3,4", ":3: t2 must be an integer of 0 to 4e+18 ns (name the"),
        ("t1_s,t2,t3,t4\n1.8E+9,2,3,4", ":2: t1_s must be 0 to 4e+09 seconds"),
        ("t1,t2,t3,t4\n9000000000,2,3,90000", ":2: the round trip (t2 - t1) + (t4 - t3) is -9 s"),
        ("t\0", ": the file must be UTF-8 text"),
    ],
)
def test_bad_csv_names_its_line(text, expected_error, tmp_path):
    assert "link.csv" + expected_error in get_error(write_csv(tmp_path, [], text))


def test_swapped_clocks_and_bad_options_are_errors(tmp_path):
    exchanges = generate_exchanges(2)
    assert "the median round trip" in get_error(write_csv(tmp_path, exchanges, "t2,t1,t4,t3"))
    path = write_csv(tmp_path, exchanges)
    assert "--max-asymmetry-ns" in get_error(path, "--floor-window-s", 10)
    assert "--trace must not name the input" in get_error(path, "--trace", path)
    assert "--trace: " in get_error(path, "--trace", tmp_path / "missing/trace.csv")


def encode_message(message_type, sequence_id, time_ns=0, correction_ns=0):
    identity = b"client.." if message_type == DELAY_REQ else b"parent.."
    two_step_flag = 2 if message_type == SYNC else 0
    message = struct.pack(
        "!BB2xBxBxq4x", message_type, 2, DOMAIN, two_step_flag, correction_ns << 16
    )
    message += struct.pack("!8sHH4xII", identity, 1, sequence_id, *divmod(time_ns, 10**9))
    return update_message_length(message + b"client..\0\1" * (message_type == DELAY_RESP))


def encode_udp(message):
    return struct.pack("!HHH2x", 319, 319 + (message[0] >= FOLLOW_UP), len(message) + 8) + message


def encode_vlan_ipv4(message, host=1):
    header = struct.pack(
        "!12xHHHBxH5xB2xII", 0x8100, 7, 0x0800, 0x45, len(message) + 28, 17, host, 9
    )
    return header + encode_udp(message)


def encode_cooked_ipv6(message):
    return struct.pack("!H18xB3xHB33x", 0x86DD, 0x60, len(message) + 8, 17) + encode_udp(message)


def encode_ethernet(message):
    return struct.pack("!12xH", 0x88F7) + message + bytes(2)


def list_frames(exchanges, encode_frame):
    """Returns each frame's time and bytes. Corrections hold part of t1 and t4."""
    frames = []
    for index, (t1, t2, t3, t4) in enumerate(exchanges):
        sequence_id = index % 65536
        frames += [
            (t2, encode_message(SYNC, sequence_id, 0, 100)),
            (t2 + 9000, encode_message(FOLLOW_UP, sequence_id, t1 - 300, 200)),
            (t3, encode_message(DELAY_REQ, sequence_id)),
            (t3 + 10**6, encode_message(DELAY_RESP, sequence_id, t4 + 700, 700)),
        ]
    return [(time_ns, encode_frame(message)) for time_ns, message in frames]


def write_capture(directory, frames, link_type=1):
    with (directory / "link.pcap").open("wb") as file:
        file.write(struct.pack("<IHH8xII", 0xA1B23C4D, 2, 4, 65535, link_type))
        for time_ns, frame in frames:
            file.write(
                struct.pack("<4I", *divmod(time_ns, 10**9), len(frame), len(frame)) + frame
            )
    return directory / "link.pcap"


@pytest.mark.parametrize(
    "encode_frame, link_type",
    [(encode_vlan_ipv4, 1), (encode_ethernet, 1), (encode_cooked_ipv6, 276)],
)
def test_capture_reads_like_its_timestamps(encode_frame, link_type, tmp_path):
    exchanges = generate_exchanges(20)
    path = write_capture(tmp_path, list_frames(exchanges, encode_frame), link_type)
    run_command("editcap", "-F", "pcapng", path, tmp_path / "link.pcapng")
    report, expected = replay_file(path), replay_file(write_csv(tmp_path, exchanges))
    assert replay_file(tmp_path / "link.pcapng") == report
    for key in ("exchange_count", "duration_s", "median_round_trip_ns"):
        assert report[key] == expected[key]


@pytest.mark.parametrize(
    "encode_frame, link_type, padding_size",
    [(encode_vlan_ipv4, 1, 0), (encode_cooked_ipv6, 276, 2)],
)
def test_frame_before_segmentation_has_two_messages(
    encode_frame, link_type, padding_size, tmp_path
):
    messages = list_frames(generate_exchanges(2), lambda message: message + bytes(padding_size))
    frames = []
    for index in range(0, len(messages), 4):
        sync, (_, follow_up), request, (time_ns, response) = messages[index:][:4]
        frames += [sync, request, (time_ns, response + follow_up)]
    frames = [(time_ns, encode_frame(payload)) for time_ns, payload in frames]
    assert replay_file(write_capture(tmp_path, frames, link_type))["exchange_count"] == 32


def test_frames_of_a_capture_may_have_any_order(tmp_path):
    frames = list_frames(generate_exchanges(5), encode_vlan_ipv4)
    expected = replay_file(write_capture(tmp_path, frames))
    random.Random(1).shuffle(frames)
    assert replay_file(write_capture(tmp_path, frames)) == expected


def test_capture_of_two_links_needs_a_filter(tmp_path):
    exchanges = generate_exchanges(3)
    frames = list_frames(exchanges, encode_vlan_ipv4)
    frames += list_frames(exchanges[:20], lambda message: encode_vlan_ipv4(message, host=2))
    path = write_capture(tmp_path, sorted(frames))
    assert "select one link with --filter" in get_error(path)
    assert replay_file(path, "--filter", "vlan and host 0.0.0.2")["exchange_count"] == 20
    assert "--filter: " in get_error(path, "--filter", "host")
    assert "has 0 Sync" in get_error(path, "--filter", "tcp")


def test_damaged_capture_is_an_error(tmp_path):
    path = write_capture(tmp_path, list_frames(generate_exchanges(2), encode_ethernet))
    path.write_bytes(path.read_bytes()[:-5])
    assert "frame 128: truncated" in get_error(path)
    assert "the link type must be" in get_error(write_capture(tmp_path, [], link_type=105))
    path.write_text("t1,t2,t3,t4")
    assert "unknown file format" in get_error(path)
