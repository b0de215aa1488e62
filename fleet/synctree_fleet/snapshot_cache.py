"""Keeps the snapshots that were fetched for the present, so that a past moment needs no query."""

import dataclasses
import operator
import pickle
import zlib
from typing import NamedTuple

from .prometheus_config import SCRAPE_INTERVAL_S
from .snapshot import NodeState, Snapshot

# Prometheus scrapes the incidents, and so starts a snapshot, twice in each scrape interval.
MIN_ENTRY_INTERVAL_S = 0.4 * SCRAPE_INTERVAL_S
FIELD_GETTERS = [operator.attrgetter(field.name) for field in dataclasses.fields(NodeState)]


class CacheEntry(NamedTuple):
    time_s: float
    compressed_columns: list[bytes]


class SnapshotCache:
    """Supports one writer thread with concurrent readers."""

    def __init__(self, node_names: list[str], retention_s: float) -> None:
        self.node_names = node_names
        self.retention_s = retention_s
        self.entries: list[CacheEntry] = []

    def add_snapshot(self, snapshot: Snapshot, time_s: float) -> None:
        """The keys of `snapshot` must be `node_names`, in that order."""
        entries = [item for item in self.entries if 0 <= time_s - item.time_s <= self.retention_s]
        if not entries or time_s - entries[-1].time_s >= MIN_ENTRY_INTERVAL_S:
            # One call for all columns would hold the interpreter's lock, and so delay the requests.
            columns = (
                pickle.dumps(list(map(getter, snapshot.values()))) for getter in FIELD_GETTERS
            )
            entries.append(CacheEntry(time_s, [zlib.compress(column, 1) for column in columns]))
        self.entries = entries

    def find_snapshot(self, time_s: float) -> tuple[Snapshot, float] | None:
        """Returns the newest snapshot of the scrape interval up to `time_s`, and its time."""
        for entry in reversed(self.entries):
            if 0 <= time_s - entry.time_s < SCRAPE_INTERVAL_S:
                columns = map(pickle.loads, map(zlib.decompress, entry.compressed_columns))
                return dict(zip(self.node_names, map(NodeState, *columns))), entry.time_s
        return None
