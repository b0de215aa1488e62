"""Runs `synctree-lab sweep` as a user would."""

from harness import SYNCTREE_LAB, run_command


def save_schedules(output_directory, *options):
    run_command(SYNCTREE_LAB, "sweep", "--save-all", "--output", output_directory, *options)
    return {path.name: path.read_text() for path in output_directory.iterdir()}


def test_first_index_regenerates_one_schedule(tmp_path):
    expected = save_schedules(tmp_path / "both", "--count", 2)["sweep-1-1.toml"]
    actual = save_schedules(tmp_path / "second", "--count", 1, "--first-index", 1)
    assert actual == {"sweep-1-1.toml": expected}


def test_unwritable_output_is_refused_before_the_first_schedule(tmp_path):
    (tmp_path / "file").touch()
    command = [SYNCTREE_LAB, "sweep", "--count", 1, "--output", tmp_path / "file/failures"]
    result = run_command(*command, expected_status=2)
    assert "is not a writable directory" in result.stderr
    assert result.stdout == ""
