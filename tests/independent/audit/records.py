"""Loads the reader's binary records. The layouts mirror records.hpp."""

from pathlib import Path

import numpy as np

READING = np.dtype(
    [(f"{name}_ns", "i8") for name in ("before", "after", "time", "bound", "oscillator")]
    + [("parent", "i8"), ("grandmaster", "i8")]
    + [(name, "i4") for name in ("node", "state", "epoch", "utc_offset_s")]
)
ARRIVAL = np.dtype(
    [
        ("sent", READING),
        ("request_ns", "i8"),
        ("system_ns", "i8"),
        ("host_index", "u4"),
        ("is_reply", "u4"),
        ("received", READING),
    ]
)


def load_records(path: Path, layout: np.dtype) -> np.ndarray:
    """Ignores the partial last record of a killed reader."""
    return np.fromfile(path, layout, count=path.stat().st_size // layout.itemsize)
