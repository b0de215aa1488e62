"""An output directory never mixes the results of two runs of synctree-lab."""

from lab_commands import run_lab


def run_demo(mode, output_directory, *options, expected_status=0):
    """Returns the names of the files in `output_directory` afterwards."""
    options = ("--duration-s", 1, *options)
    run_lab(mode, "demo.toml", output_directory, *options, expected_status=expected_status)
    return {path.name for path in output_directory.iterdir()}


def test_second_run_removes_only_the_earlier_results(tmp_path):
    (tmp_path / "notes.txt").touch()
    assert "trace.csv" in run_demo("simulate", tmp_path, "--trace", "*", "--log", "*")
    assert run_demo("simulate", tmp_path) == {"notes.txt", "report.json", "report.html"}


def test_bad_input_keeps_the_earlier_results(tmp_path):
    expected = run_demo("simulate", tmp_path, "--trace", "*")
    assert run_demo("simulate", tmp_path, "--log", "absent", expected_status=2) == expected
    assert run_demo("run", tmp_path, "--trace", "absent", expected_status=2) == expected


def test_unwritable_report_is_refused_before_the_run(tmp_path):
    (tmp_path / "report.html").mkdir()
    assert run_demo("simulate", tmp_path, expected_status=2) == {"report.html"}
