#!/usr/bin/python3
"""Adds up the summary files of the shards of a sweep, and prints the sum as JSON."""

import argparse
import json
from typing import Any


def add_counts(total: dict[str, Any], counts: dict[str, Any]) -> None:
    for key, value in counts.items():
        if isinstance(value, dict):
            add_counts(total.setdefault(key, {}), value)
        else:
            total[key] = total.get(key, 0) + value


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summaries", nargs="+", metavar="SUMMARY.json")
    total: dict[str, Any] = {}
    for path in parser.parse_args().summaries:
        with open(path, encoding="utf-8") as file:
            add_counts(total, json.load(file))
    print(json.dumps(total, indent=2))


if __name__ == "__main__":
    main()
