"""Keeps the query of the alarms from delaying the incidents of a large fleet.

It selects a series for each alarm of each node, which takes longer than the rest of a snapshot.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from .prometheus_api import PrometheusClient, Vector
from .snapshot import ALARM_QUERY

MAX_WAIT_S = 0.2
MAX_AGE_S = 60


class AlarmCache:
    """Supports one caller thread."""

    def __init__(self, client: PrometheusClient) -> None:
        self.client = client
        self.executor = ThreadPoolExecutor(1)
        self.vector: Vector = []
        self.vector_time_s = 0.0
        self.refresh = self.executor.submit(self.refresh_vector)

    def refresh_vector(self) -> None:
        time_s = time.time()
        self.vector, self.vector_time_s = self.client.query_vector(ALARM_QUERY, time_s), time_s

    def get_vector(self) -> Vector:
        """Returns the previous result if the present query is slow, up to an age of MAX_AGE_S."""
        if self.refresh.done():
            self.refresh = self.executor.submit(self.refresh_vector)
        wait([self.refresh], MAX_WAIT_S)
        if abs(time.time() - self.vector_time_s) > MAX_AGE_S:
            self.refresh.result()
        return self.vector
