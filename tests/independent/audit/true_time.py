"""Maps one host's raw clock to true time, which is the system clock of the reference host."""

import numpy as np

from .model import SECOND_NS

UTC_OFFSET_NS = 37 * SECOND_NS
# Assumed limit on the deviation of two hosts' frequency ratio from its mean over the run.
MAX_WANDER = 2e-6
FIT_POINT_COUNT = 8


def compute_lower_envelope(times: np.ndarray, limits: np.ndarray, at: np.ndarray) -> np.ndarray:
    """Returns the highest of the lower `limits`, each relaxed by MAX_WANDER from its time."""
    from_earlier = np.maximum.accumulate(limits + MAX_WANDER * times)
    from_later = np.maximum.accumulate((limits - MAX_WANDER * times)[::-1])[::-1]
    indices = np.searchsorted(times, at)
    return np.maximum(
        np.append(-np.inf, from_earlier)[indices] - MAX_WANDER * at,
        np.append(from_later, -np.inf)[indices] + MAX_WANDER * at,
    )


class TrueTime:
    """The reference host read its clock between each request and the arrival of the reply."""

    def __init__(self, arrivals: np.ndarray) -> None:
        replies = arrivals[(arrivals["host_index"] == 0) & (arrivals["is_reply"] == 1)]
        if len(replies) < FIT_POINT_COUNT:
            raise ValueError(f"host 0 sent {len(replies)} replies, expected {FIT_POINT_COUNT}")
        request_ns, self.reply_ns = replies["request_ns"], replies["received"]["before_ns"]
        true_ns = replies["system_ns"] + UTC_OFFSET_NS
        self.round_trip_ns = self.reply_ns - request_ns
        midpoint_ns = request_ns + self.round_trip_ns // 2
        self.origin_ns = int(midpoint_ns[0])
        self.offset_ns = int(true_ns[0] - midpoint_ns[0])
        groups = np.array_split(np.arange(len(replies)), FIT_POINT_COUNT)
        fastest = [group[self.round_trip_ns[group].argmin()] for group in groups]
        self.line = np.polyfit(
            midpoint_ns[fastest] - self.origin_ns,
            (true_ns - midpoint_ns)[fastest] - self.offset_ns,
            deg=1,
            w=1 / self.round_trip_ns[fastest],
        )
        self.low_ns = true_ns - self.convert_times(self.reply_ns)
        self.high_ns = true_ns - self.convert_times(request_ns)

    def convert_times(self, raw_ns: np.ndarray) -> np.ndarray:
        """Returns true time by a linear fit, which adds no noise to intervals."""
        return raw_ns + self.offset_ns + np.polyval(self.line, raw_ns - self.origin_ns).astype(int)

    def convert_time(self, raw_ns: int) -> int:
        return int(self.convert_times(np.array(raw_ns)))

    def compute_residuals(self, raw_ns: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Returns the midpoint and radius of the interval of true time minus the linear fit."""
        low_ns = compute_lower_envelope(self.reply_ns, self.low_ns, raw_ns)
        high_ns = -compute_lower_envelope(self.reply_ns, -self.high_ns, raw_ns)
        if (low_ns > high_ns).any():
            raise ValueError(f"a host's clock stepped, or wandered by more than {MAX_WANDER}")
        return ((low_ns + high_ns) / 2).astype(int), np.ceil((high_ns - low_ns) / 2).astype(int)
