"""Resource addresses, and the CloudEvents that describe their values."""

import uuid
from datetime import datetime, timezone
from typing import Any

from .clock_state import CLOCK_CLASS, LOCK_STATE, OS_CLOCK_STATE, SYNC_STATE

EVENT_TYPES = {
    SYNC_STATE: "event.sync.sync-status.synchronization-state-change",
    OS_CLOCK_STATE: "event.sync.sync-status.os-clock-sync-state-change",
    LOCK_STATE: "event.sync.ptp-status.ptp-state-change",
    CLOCK_CLASS: "event.sync.ptp-status.ptp-clock-class-change",
}


def split_address(address: str) -> tuple[str, list[str]]:
    """Returns the cluster and node of a resource address, and the resources at or below it."""
    prefix, separator, suffix = (address.rstrip("/") + "/").rpartition("/sync/")
    return prefix, [
        name for name in EVENT_TYPES if separator and f"{name}/".startswith(separator + suffix)
    ]


def create_event(prefix: str, resource: str, value: str) -> dict[str, Any]:
    is_metric = resource == CLOCK_CLASS
    member = {
        "ResourceAddress": prefix + resource,
        "data_type": "metric" if is_metric else "notification",
        "value_type": "metric" if is_metric else "enumeration",
        "value": value,
    }
    return {
        "specversion": "1.0",
        "id": str(uuid.uuid4()),
        "source": resource,
        "type": EVENT_TYPES[resource],
        "time": f"{datetime.now(timezone.utc):%Y-%m-%dT%H:%M:%S.%fZ}",
        "data": {"version": "1.0", "values": [member]},
    }
