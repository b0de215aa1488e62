"""The incident `out_of_phase` in rings, where the relays below a fault inherit its error."""

import random

import pytest

from fleet_commands import HEADER, run_plan
from synctree_fleet.phase_faults import PhaseAnalyzer
from synctree_fleet.plan import load_plan
from synctree_fleet.snapshot import NodeState

RING_SIZE = 6


def build_parents():
    """Each relay follows the nearer core relay. Two radios list each pair of neighbors."""
    parents = {"gm": [], "core-a": ["gm"], "core-b": ["gm"]}
    for ring in ("north", "south"):
        names = ["core-a", *(f"{ring}-{index}" for index in range(RING_SIZE)), "core-b"]
        for index, (left, name, right) in enumerate(zip(names, names[1:], names[2:])):
            parents[name] = [left, right] if index < RING_SIZE / 2 else [right, left]
            if index > 0:
                parents |= {f"radio-a-{name}": [left, name], f"radio-b-{name}": [name, left]}
    return parents


PARENTS = build_parents()


@pytest.fixture(scope="module")
def analyzer(tmp_path_factory):
    directory, rows = tmp_path_factory.mktemp("rings"), [HEADER]
    for index, (name, parents) in enumerate(PARENTS.items(), 1):
        role = "radio" if "radio" in name else "relay" if parents else "grandmaster"
        classes = "ocxo,fibre" if parents else "gnss,"
        rows.append(f"{name},{role},192.0.2.{index},{' '.join(parents)},{classes}")
    run_plan(directory, "\n".join(rows), expected_status=None)
    return PhaseAnalyzer(load_plan(directory / "plan"))


def find_faults(analyzer, shifts_ns, common_bound_ns=None):
    """`shifts_ns` has the asymmetry of the fibre from each relay to its active parent."""
    errors_ns, snapshot = {}, {}
    for name, parents in PARENTS.items():
        chain = [name]
        while PARENTS[chain[-1]]:
            chain.append(PARENTS[chain[-1]][0])
        errors_ns[name] = sum(shifts_ns.get(item, 0) for item in chain)
        bound_ns = common_bound_ns or sum(60 + abs(shifts_ns.get(item, 0)) for item in chain)
        snapshot[name] = NodeState("locked", parents[0] if parents else None, bound_ns=bound_ns)

    def compute_offset_ns(name, parent):
        is_same_fibre = snapshot[name].parent == parent or snapshot[parent].parent == name
        return 0 if is_same_fibre else errors_ns[parent] - errors_ns[name]

    comparisons = [
        (name, tuple(parents), (0, *(compute_offset_ns(name, parent) for parent in parents)))
        for name, parents in PARENTS.items()
        if len(parents) > 1
    ]
    return analyzer.find_faults(comparisons, snapshot)


@pytest.mark.parametrize("index", range(RING_SIZE))
def test_incident_names_the_relay_at_which_the_error_enters(analyzer, index):
    assert list(find_faults(analyzer, {f"north-{index}": 3800})) == [f"north-{index}"]


@pytest.mark.parametrize("north_index, south_index", [(0, 0), (1, 4), (2, 5)])
def test_faults_in_two_rings_are_not_attributed_to_the_core(analyzer, north_index, south_index):
    shifts_ns = {f"north-{north_index}": 3800, f"south-{south_index}": 2500}
    assert find_faults(analyzer, shifts_ns).keys() == shifts_ns.keys()


@pytest.mark.parametrize(
    "shifts_ns",
    [
        {"north-1": 3800, "north-5": -2500},
        {"north-1": 3800, "north-2": 2500},
        {"north-5": -3370, "north-3": 3668},
        {"south-5": 2980, "north-2": -3759, "south-1": 2402},
    ],
)
def test_each_fault_in_one_ring_is_named(analyzer, shifts_ns):
    assert find_faults(analyzer, shifts_ns).keys() == shifts_ns.keys()


def test_equal_bounds_implicate_no_healthy_relay_alone(analyzer):
    generator, names = random.Random(1), [
        name for name in PARENTS if name.startswith(("north", "south"))
    ]
    for _ in range(200):
        shifts_ns = {
            name: generator.choice((-1, 1)) * generator.uniform(2000, 3800)
            for name in generator.sample(names, generator.randint(1, 3))
        }
        faults = find_faults(analyzer, shifts_ns, 4500)
        decided = {name for name in faults if "no other server" not in faults[name].summary}
        assert decided <= shifts_ns.keys()
