"""Combines Prometheus and the servers' tables into snapshots."""

import time

from .plan import Plan
from .prometheus_api import PrometheusClient, Vector
from .report_monitor import ReportMonitor
from .snapshot import Snapshot, fetch_scraped_nodes, infer_radio_states
from .third_party_status import ThirdPartyMonitor


class SnapshotSource:
    def __init__(self, plan: Plan, client: PrometheusClient, scrape_duration_s: float | None):
        """Without `scrape_duration_s`, which `ReportMonitor` takes, it contacts no node."""
        self.inventory, self.client = plan.inventory, client
        self.monitor = ReportMonitor(plan, scrape_duration_s) if scrape_duration_s else None
        self.third_parties = self.monitor.third_parties if self.monitor else ThirdPartyMonitor(plan)

    def fetch_recorded_snapshot(self, time_s: float, alarms: Vector | None = None) -> Snapshot:
        snapshot, _ = fetch_scraped_nodes(self.client, self.inventory, time_s, alarms)
        infer_radio_states(self.client, self.inventory, snapshot, time_s)
        self.third_parties.add_grandmasters(snapshot)
        self.third_parties.add_radios(snapshot)
        return snapshot

    def fetch_present_snapshot(self, alarms: Vector | None = None) -> tuple[Snapshot, float]:
        time_s = time.time()
        if not self.monitor:
            return self.fetch_recorded_snapshot(time_s, alarms), time_s
        snapshot, scrape_times_s = fetch_scraped_nodes(self.client, self.inventory, time_s, alarms)
        self.monitor.complete_snapshot(snapshot, scrape_times_s)
        return snapshot, time_s
