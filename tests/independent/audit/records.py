"""Loads the reader's binary records. The layouts mirror records.hpp."""

from pathlib import Path

import numpy as np

READING = np.dtype(
    [(name, "i8") for name in "before_ns after_ns time_ns bound_ns parent grandmaster".split()]
    + [("node", "i4"), ("state", "i4")]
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
