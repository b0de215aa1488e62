"""A node's oscillator as a function of CLOCK_MONOTONIC. It mirrors oscillator_preload.cpp."""

import math
import random
from typing import NamedTuple

import numpy as np

MAX_OFFSET_PPB, MAX_DRIFT_PPB_PER_S, MAX_WANDER_PPB = 25_000, 10, 20
# The share of the declared drift and wander that each oscillator reaches.
LIMIT_RATIO = 0.95


class Oscillator(NamedTuple):
    origin_ns: float = 0
    offset_ppb: float = 0
    drift_amplitude_ns: float = 0
    drift_radians_per_s: float = 0
    wander_amplitude_ns: float = 0
    wander_radians_per_s: float = 0

    def compute_phase_ns(self, monotonic_ns: np.ndarray) -> np.ndarray:
        time_s = (monotonic_ns - self.origin_ns) * 1e-9
        drift_ns = self.drift_amplitude_ns * np.sin(self.drift_radians_per_s * time_s)
        wander_ns = self.wander_amplitude_ns * np.sin(self.wander_radians_per_s * time_s)
        return np.rint(self.offset_ppb * time_s + drift_ns + wander_ns).astype(int)

    def compute_rate_ppb(self, monotonic_ns: np.ndarray) -> np.ndarray:
        time_s = (monotonic_ns - self.origin_ns) * 1e-9
        terms = (self[2:4], self[4:6])
        return self.offset_ppb + sum(size * rate * np.cos(rate * time_s) for size, rate in terms)

    def convert_to_monotonic(self, raw_ns: np.ndarray) -> np.ndarray:
        """Inverts the oscillator, to within 1 ns."""
        monotonic_ns = raw_ns
        for _ in range(3):
            monotonic_ns = raw_ns - self.compute_phase_ns(monotonic_ns)
        return monotonic_ns


def generate_oscillator(generator: random.Random, now_ns: int) -> Oscillator:
    drift_rate, wander_rate = (math.tau / generator.uniform(*s) for s in ((60, 240), (2, 20)))
    return Oscillator(
        origin_ns=round(now_ns - generator.uniform(0, 240e9)),
        offset_ppb=generator.uniform(-0.95, 0.95) * MAX_OFFSET_PPB,
        drift_amplitude_ns=LIMIT_RATIO * MAX_DRIFT_PPB_PER_S / drift_rate**2,
        drift_radians_per_s=drift_rate,
        wander_amplitude_ns=LIMIT_RATIO * MAX_WANDER_PPB / wander_rate,
        wander_radians_per_s=wander_rate,
    )
