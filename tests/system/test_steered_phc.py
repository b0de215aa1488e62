"""The lab compares the steered PHCs with true time."""

from lab_commands import read_report, read_trace, run_lab


def test_steered_phc_keeps_the_promises_through_faults(tmp_path):
    run_lab("run", "steered-phc.toml", tmp_path, "--trace", "radio-a-[0-4]")
    assert not any(read_report(tmp_path)["violations"].values())
    last_rows = {row.node: row for row in read_trace(tmp_path)}
    assert len(last_rows) == 5
    for row in last_rows.values():
        assert row.state == "locked"
        assert abs(row.error_ns) <= 1100
