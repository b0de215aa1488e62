"""Shows that the independent checker detects the violation of each promise, and only that."""

import numpy as np
import pytest

from audit.clock_checks import SAMPLE, check_clock
from audit.deployment import Deployment
from audit.host_summary import HostSummary, find_cuts
from audit.interface_checks import check_log, find_invalid_readings
from audit.lab_trace import limit_pauses_to_processes, remove_excused
from audit.model import FREE_RUNNING, HOLDOVER, LOCKED, NO_NODE, SECOND_NS, UNBOUNDED
from audit.model import Excuse, Fault, History, Node, Service
from audit.network_checks import check_network
from audit.records import ARRIVAL, READING
from audit.true_time import UTC_OFFSET_NS, TrueTime

GRANDMASTER, RELAY, SIBLING, RADIO, BACKUP = range(5)
START_NS = 1_800_000_000 * SECOND_NS
RATE_HZ = 16
DURATION_S = 100


def convert_seconds(time_s):
    return START_NS + round(time_s * SECOND_NS)


class Recording:
    """The reads of a correct network, which a test then edits."""

    def __init__(self):
        self.history = History(
            [
                Node("gm", "grandmaster"),
                Node("relay", "relay", [GRANDMASTER, SIBLING, BACKUP]),
                Node("sibling", "relay", [GRANDMASTER, RELAY]),
                Node("radio", "radio", [RELAY]),
                Node("backup", "grandmaster"),
            ]
        )
        self.samples = np.zeros((5, DURATION_S * RATE_HZ), SAMPLE)
        for name in ("true_ns", "smooth_ns", "time_ns"):
            self.samples[name] = START_NS + np.arange(DURATION_S * RATE_HZ) * SECOND_NS // RATE_HZ
        self.samples["bound_ns"] = 1000
        self.samples["state"] = LOCKED
        self.samples["parent"] = [[NO_NODE], [GRANDMASTER], [GRANDMASTER], [RELAY], [NO_NODE]]
        self.samples["grandmaster"][BACKUP] = BACKUP

    def edit_reads(self, node, start_s, end_s=DURATION_S, error_ns=0, **members):
        samples = self.samples[node, round(start_s * RATE_HZ) : round(end_s * RATE_HZ)]
        samples["time_ns"] += error_ns
        for name, value in members.items():
            samples[name] = value

    def add_fault(self, start_s, end_s, kind, nodes, peers=()):
        times_ns = convert_seconds(start_s), convert_seconds(end_s)
        self.history.faults.append(Fault(*times_ns, kind, nodes, peers))

    def find_violations(self):
        for node, samples in enumerate(self.samples):
            check_clock(self.history, node, samples, phase_budget_ns=5000)
        check_network(self.history)
        remove_excused(self.history)
        return {violation.promise for violation in self.history.violations}


@pytest.fixture
def recording():
    return Recording()


@pytest.mark.parametrize(
    "start_s, end_s, members, expected",
    [
        (10, 20, dict(error_ns=1000), set()),
        (10, 20, dict(error_ns=-1001), {"bound"}),
        (10, 20, dict(state=HOLDOVER, bound_ns=UNBOUNDED), {"bound"}),
        (10, 20, dict(error_ns=5001, bound_ns=5001), {"accuracy"}),
        (10, 20, dict(state=HOLDOVER, error_ns=6258, bound_ns=9000), set()),
        (10, 20, dict(state=HOLDOVER, error_ns=6259, bound_ns=9000), {"slew"}),
        (10, 20, dict(state=FREE_RUNNING), {"slew"}),
        (
            10,
            20,
            dict(state=HOLDOVER, error_ns=-(10**8), bound_ns=10**8),
            {"monotonic", "slew"},
        ),
        (10, 10.5, dict(grandmaster=SIBLING), {"traceability"}),
        (10, 13, dict(parent=SIBLING), {"traceability"}),
        (10, 39, dict(state=HOLDOVER), set()),
        (10, 41, dict(state=HOLDOVER), {"relock"}),
        (0, 89, dict(state=FREE_RUNNING), set()),
        (0, 91, dict(state=FREE_RUNNING), {"availability"}),
    ],
)
def test_edited_radio_reads(recording, start_s, end_s, members, expected):
    recording.edit_reads(RADIO, start_s, end_s, **members)
    assert recording.find_violations() == expected


@pytest.mark.parametrize("duration_s, expected", [(1.9, set()), (2.1, {"traceability"})])
@pytest.mark.parametrize(
    "fault",
    [("unhealthy", [GRANDMASTER]), ("pause", [RELAY]), ("cut", [RELAY], [RADIO])],
)
def test_lock_that_outlasts_its_chain(recording, fault, duration_s, expected):
    recording.add_fault(10, 10 + duration_s, *fault)
    assert recording.find_violations() == expected


@pytest.mark.parametrize("adoption_s, expected", [(10.0625, set()), (10.25, {"traceability"})])
def test_lock_on_a_chain_that_has_just_broken(recording, adoption_s, expected):
    recording.add_fault(10.01, 11.5, "unhealthy", [GRANDMASTER])
    recording.edit_reads(RADIO, 5, adoption_s, state=HOLDOVER, parent=NO_NODE)
    assert recording.find_violations() == expected


@pytest.mark.parametrize("holdover_s, expected", [(11.9, set()), (12.25, {"traceability"})])
def test_grandmaster_published_only_after_its_chain_broke(recording, holdover_s, expected):
    recording.edit_reads(RELAY, 10, parent=BACKUP, grandmaster=BACKUP)
    recording.add_fault(10.4, DURATION_S, "cut", [RELAY], [RADIO])
    recording.edit_reads(RADIO, 10.625, grandmaster=BACKUP)
    recording.edit_reads(RADIO, holdover_s, state=HOLDOVER)
    assert recording.find_violations() == expected


def test_loop_in_holdover(recording):
    recording.edit_reads(RELAY, 10, 10.25, state=HOLDOVER, parent=SIBLING)
    recording.edit_reads(SIBLING, 10, 10.25, state=HOLDOVER, parent=RELAY)
    assert recording.find_violations() == {"loop"}


def test_short_lock_does_not_restart_the_relock_timeout(recording):
    recording.edit_reads(RADIO, 10, 30, state=HOLDOVER)
    recording.edit_reads(RADIO, 35, 45, state=HOLDOVER)
    assert recording.find_violations() == {"relock"}


@pytest.mark.parametrize("state, expected", [(LOCKED, set()), (HOLDOVER, {"relock"})])
def test_changes_of_grandmaster_end_a_lock_only_through_holdover(recording, state, expected):
    for index, grandmaster in enumerate([BACKUP, GRANDMASTER] * 3):
        change_s = 10 + 8 * index
        recording.edit_reads(RELAY, change_s, parent=grandmaster, grandmaster=grandmaster)
        recording.edit_reads(RADIO, change_s, change_s + 0.25, state=state)
        recording.edit_reads(RADIO, change_s + 0.25, grandmaster=grandmaster)
    assert recording.find_violations() == expected


def test_relock_time_counts_from_the_return_of_the_path(recording):
    recording.add_fault(10, 60, "cut", [RADIO], [RELAY])
    recording.edit_reads(RADIO, 11, 67, state=HOLDOVER)
    assert recording.find_violations() == set()
    assert recording.history.metrics["max_radio_relock_s"] == 7


@pytest.mark.parametrize(
    "excuse_end_s, lock_s, expected", [(39, 41, {"relock"}), (41, 70, set()), (41, 72, {"relock"})]
)
def test_timeout_restarts_only_if_it_expires_in_an_excuse(
    recording, excuse_end_s, lock_s, expected
):
    times_ns = convert_seconds(10), convert_seconds(excuse_end_s)
    recording.history.excuses.append(Excuse(*times_ns, [RADIO], ["relock"]))
    recording.edit_reads(RADIO, 10, lock_s, state=HOLDOVER)
    assert recording.find_violations() == expected


@pytest.mark.parametrize("end_s, expected", [(19.9, set()), (20.1, {"slew", "monotonic"})])
def test_step_is_excused_only_within_the_excuse(recording, end_s, expected):
    times_ns = convert_seconds(10), convert_seconds(20)
    recording.history.excuses.append(Excuse(*times_ns, [RADIO], ["slew", "monotonic"]))
    recording.edit_reads(RADIO, 10, end_s, state=HOLDOVER, error_ns=10**9, bound_ns=10**9)
    assert recording.find_violations() == expected


@pytest.mark.parametrize("second_pause_s, expected", [(11.51, {"traceability"}), (11.52, set())])
def test_chain_that_exists_between_two_steps_of_the_replay(recording, second_pause_s, expected):
    recording.add_fault(10, 11.51, "pause", [GRANDMASTER])
    recording.add_fault(second_pause_s, 13, "pause", [GRANDMASTER])
    assert recording.find_violations() == expected


def test_pause_ends_with_the_paused_process():
    crash = Fault(15, 17, "down", [RELAY])
    faults = limit_pauses_to_processes([crash, Fault(10, 30, "pause", [RELAY, SIBLING])])
    assert faults == [crash, Fault(10, 15, "pause", [RELAY]), Fault(10, 30, "pause", [SIBLING])]


@pytest.mark.parametrize(
    "member, value",
    [
        ("oscillator_ns", -1),
        ("oscillator_ns", 1),
        ("epoch", 1),
        ("utc_offset_s", 0),
        ("state", FREE_RUNNING),
    ],
)
def test_invalid_member_of_a_reading(member, value):
    readings = np.zeros(2, READING)
    readings["state"], readings["utc_offset_s"] = LOCKED, 37
    readings[member][1] = value
    assert find_invalid_readings(readings, "radio").tolist() == [False, True]


def test_log_lines_that_are_not_events(recording, tmp_path):
    (tmp_path / "log").write_text('{"event":"dispute_started"}\nterminate called\n[]\n{}\n')
    check_log(recording.history, RADIO, tmp_path / "log", START_NS)
    assert [violation.promise for violation in recording.history.violations] == ["log"] * 3
    assert recording.history.metrics["dispute_count"] == 1


@pytest.mark.parametrize("service_s, expected", [(18, {"early_service"}), (21, set())])
def test_service_after_a_restart(recording, service_s, expected):
    recording.add_fault(10, 15, "down", [SIBLING])
    recording.edit_reads(SIBLING, 11, 20, state=HOLDOVER)
    recording.history.services.append(Service(convert_seconds(service_s), SIBLING))
    assert recording.find_violations() == expected


@pytest.mark.parametrize("is_lost, expected", [(False, set()), (True, {"traceability"})])
def test_cut_is_inferred_from_lost_requests_not_from_late_replies(recording, is_lost, expected):
    round_ends_ns = np.arange(20 * RATE_HZ) * SECOND_NS // RATE_HZ
    arrivals = np.zeros((2, len(round_ends_ns)), ARRIVAL)
    arrivals["is_reply"], arrivals["host_index"] = 1, [[0], [1]]
    arrivals["request_ns"], arrivals["received"]["before_ns"] = round_ends_ns + 1, round_ends_ns + 3
    arrivals["system_ns"] = START_NS - UTC_OFFSET_NS + round_ends_ns + 2
    replies = arrivals[1, 3::4]
    is_late = (replies["request_ns"] > 10 * SECOND_NS) & (replies["request_ns"] < 12.5 * SECOND_NS)
    replies["received"]["before_ns"][is_late] = 13 * SECOND_NS
    arrivals = np.concatenate([arrivals[0], replies[~(is_late & is_lost)]])

    summary = HostSummary(Deployment(["reference", "peer"], 0, 5000, DURATION_S, [], []), 0)
    summary.add_requests(arrivals, round_ends_ns, TrueTime(arrivals))
    for cut in find_cuts(summary.requests[1]):
        recording.history.faults.append(Fault(*cut, "cut", [RADIO], [RELAY]))
    assert recording.find_violations() == expected


def test_true_time_interval_holds_under_asymmetric_delays():
    def compute_true_time(raw_ns):
        return START_NS + raw_ns + raw_ns // 20_000

    generator = np.random.default_rng(1)
    arrivals = np.zeros(1000, ARRIVAL)
    arrivals["is_reply"] = 1
    arrivals["request_ns"] = raw_ns = np.arange(1000) * SECOND_NS // RATE_HZ
    remote_ns = raw_ns + generator.integers(200_000, 2_000_000, 1000)
    arrivals["system_ns"] = compute_true_time(remote_ns) - UTC_OFFSET_NS
    arrivals["received"]["before_ns"] = remote_ns + 10_000

    true_time = TrueTime(arrivals)
    residual_ns, radius_ns = true_time.compute_residuals(raw_ns)
    error_ns = true_time.convert_times(raw_ns) + residual_ns - compute_true_time(raw_ns)
    assert (abs(error_ns) <= radius_ns).all()
    assert radius_ns.max() < 150_000
