"""plan-stamp, which shows whether a later plan may keep what an unchanged row has given.

As for make, a file that has changed after the stamp is outdated. The stamp's modification time is
that of the last complete check of `configs`. Its change time also covers the writes of `apply`.
"""

import hashlib
import os

from .commissioning_state import STATE_NAME
from .installation import PACKAGE_DIRECTORY
from .plan import CLASSES_NAME, INVENTORY_NAME, Plan

STAMP_NAME = "plan-stamp"


def compute_stamp(plan: Plan) -> str:
    """Covers the inputs of every configuration, other than the stored files."""
    checksum = hashlib.sha256(repr((plan.state.cooling_kelvin, plan.state.active_key_id)).encode())
    for path in sorted(PACKAGE_DIRECTORY.glob("*.py")):
        checksum.update(path.read_bytes())
    return checksum.hexdigest() + "\n"


def write_stamp(plan: Plan) -> None:
    (plan.directory / STAMP_NAME).write_text(compute_stamp(plan))


def find_stamp_time_ns(plan: Plan) -> int | None:
    """Returns None unless the configurations followed from the stored files at that time."""
    path = plan.directory / STAMP_NAME
    try:
        status = path.stat()
        names = (STATE_NAME, INVENTORY_NAME, CLASSES_NAME)
        is_current = all(
            (plan.directory / name).stat().st_ctime_ns <= status.st_ctime_ns for name in names
        )
    except FileNotFoundError:
        return None
    is_current &= path.read_bytes() == compute_stamp(plan).encode()
    return status.st_mtime_ns if is_current else None


def renew_stamp(plan: Plan, time_ns: int) -> None:
    """`time_ns` is the result of `find_stamp_time_ns` before the change of the state."""
    os.utime(plan.directory / STAMP_NAME, ns=(time_ns, time_ns))
