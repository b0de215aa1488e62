"""Writes mutants.toml into copies of the sources, and checks that a test kills each mutant."""

import argparse
import os
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parents[2] / "src"


@dataclass(frozen=True)
class Mutant:
    name: str
    path: Path
    code: str
    replacement: str = "0"
    is_untrusted: bool = False

    def find_term(self) -> tuple[int, int] | None:
        """Returns the offsets of the term in the file, or None unless `code` matches once."""
        wildcards = {"<<": "(", ">>": ")", "...": "[^;]*?"}
        tokens = re.findall(r"<<|>>|\.\.\.|\w+|\S", self.code)
        pattern = r"\s*".join(wildcards.get(token, re.escape(token)) for token in tokens)
        matches = list(re.finditer(pattern, self.path.read_text()))
        return matches[0].span(1) if len(matches) == 1 else None


def load_mutants() -> list[Mutant]:
    tables = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())
    return [
        Mutant(name, SOURCE_DIRECTORY / path, **fields)
        for path, table in tables.items()
        for name, fields in table.items()
    ]


def mutate_source(path: Path, mutants: list[Mutant]) -> str:
    """Skips an outdated mutant, so that it fails a test and not the build."""
    insertions = []
    for mutant in mutants:
        if mutant.path == path and (span := mutant.find_term()):
            start, end = span
            prefix = f'(mutation::is_selected("{mutant.name}") ? ({mutant.replacement}) : ('
            insertions += [(start, -end, prefix), (end, 0, "))")]
    text = path.read_text()
    for offset, _, insertion in sorted(insertions, reverse=True):
        text = text[:offset] + insertion + text[offset:]
    return '#include "tests/mutation/mutant.hpp"\n' + text if insertions else text


def generate_sources(output_directory: Path, paths: list[Path]) -> None:
    mutants = load_mutants()
    for path in paths:
        text = mutate_source(path, mutants)
        output_path = output_directory / path.relative_to(SOURCE_DIRECTORY)
        if not output_path.exists() or output_path.read_text() != text:
            output_path.parent.mkdir(parents=True, exist_ok=True)
            output_path.write_text(text)


def find_failed_test(executable: Path, mutant_name: str) -> str | None:
    result = subprocess.run(
        [executable, "--gtest_fail_fast", "--gtest_filter=-UntrustedCodeTest.*"],
        env=os.environ | {"SYNCTREE_MUTANT": mutant_name, "RC_PARAMS": "seed=1"},
        capture_output=True,
        text=True,
    )
    if result.returncode == 0:
        return None
    output_before_failure = result.stdout.partition("[  FAILED  ]")[0]
    return str(re.findall(r"\[ RUN +\] (\S+)", output_before_failure)[-1])


def check_mutants(executable: Path) -> None:
    if failed_test := find_failed_test(executable, ""):
        sys.exit(f"{failed_test} fails without a mutant")
    mutants = load_mutants()
    errors = [
        f"{mutant.name}: {mutant.code!r} must occur once in {mutant.path}"
        for mutant in mutants
        if not mutant.find_term()
    ]
    names = [mutant.name for mutant in mutants if mutant.find_term() and not mutant.is_untrusted]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for name, failed_test in zip(names, pool.map(partial(find_failed_test, executable), names)):
            if failed_test:
                print(f"{name}: killed by {failed_test}")
            else:
                errors.append(f"{name}: no test fails")
    if errors:
        sys.exit("\n".join(errors))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    generate = commands.add_parser("generate")
    generate.add_argument("output_directory", type=Path)
    generate.add_argument("paths", type=Path, nargs="+")
    commands.add_parser("check").add_argument("executable", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "generate":
        generate_sources(arguments.output_directory, arguments.paths)
    else:
        check_mutants(arguments.executable)


if __name__ == "__main__":
    main()
