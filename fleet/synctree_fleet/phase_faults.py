"""Attributes the disagreement of a client's parents to a server or to the client's links.

A server can be out of phase within its declared limits, as behind an asymmetric link. It cannot
measure that itself, but each client that has another parent does.
"""

import dataclasses
import itertools
import math
import statistics
from collections import defaultdict

from .inventory import index_clients
from .plan import Plan
from .snapshot import NodeState, PhaseFault, Snapshot
from .text_format import format_count, format_names

# The share of the phase budget by which two parents may differ: 1.5 µs by default.
MAX_DIFFERENCE_RATIO = 0.3

# A client's name, the names of its sources, and its bound followed by their offsets or NaN.
Comparison = tuple[str, tuple[str, ...], tuple[float, ...]]
# By two servers in sorted order and by client: the first's time minus the second's.
Differences = dict[tuple[str, str], dict[str, float]]


def format_microseconds(value_ns: float) -> str:
    return f"{abs(value_ns) / 1000:,.1f} µs"


def describe_difference(difference_ns: float, others: list[str], witness_count: int) -> str:
    return (
        f"is {format_microseconds(difference_ns)} "
        f"{'ahead of' if difference_ns > 0 else 'behind'} {format_names(others)}, as "
        f"{format_count(witness_count, 'client')} of both measure"
    )


class PhaseAnalyzer:
    def __init__(self, plan: Plan) -> None:
        self.inventory, self.clients = plan.inventory, index_clients(plan.inventory)
        self.max_difference_ns = MAX_DIFFERENCE_RATIO * plan.classes.phase_budget_ns

    def compute_differences(self, comparisons: list[Comparison]) -> Differences:
        differences: Differences = defaultdict(dict)
        for client, names, values in comparisons:
            offsets_ns = sorted(zip(names, values[1:]))
            for (first, first_ns), (second, second_ns) in itertools.combinations(offsets_ns, 2):
                if math.isfinite(difference_ns := first_ns - second_ns):
                    differences[first, second][client] = difference_ns
        return {
            pair: values
            for pair, values in differences.items()
            if pair[0] != pair[1] and pair[0] in self.clients and pair[1] in self.clients
        }

    def select_disagreements(self, comparisons: list[Comparison]) -> list[Comparison]:
        limit_ns = self.max_difference_ns
        # Two parents are the usual case, and need no sorting. NaN fails each comparison.
        return [
            item
            for item in comparisons
            if len(values := item[2]) > 3 or abs(values[1] - values[2]) > limit_ns
            if any(abs(a - b) > limit_ns for a, b in itertools.combinations(values[1:], 2))
        ]

    def list_chain(self, name: str, snapshot: Snapshot) -> list[str]:
        """Returns the server and the active parents above it."""
        chain = [name]
        while (parent := snapshot[chain[-1]].parent) in self.clients and parent not in chain:
            chain.append(str(parent))
        return chain

    def collect_followers(self, name: str, snapshot: Snapshot) -> set[str]:
        """Returns the server and every node whose active chain passes it."""
        names, stack = {name}, [name]
        while stack:
            for client in self.clients.get(parent := stack.pop(), ()):
                if snapshot[client.name].parent == parent and client.name not in names:
                    names.add(client.name)
                    stack.append(client.name)
        return names

    def find_faults(
        self, comparisons: list[Comparison], snapshot: Snapshot
    ) -> dict[str, PhaseFault]:
        """Returns a fault for each cause, by the name of the node that it concerns."""
        if not (disagreements := self.select_disagreements(comparisons)):
            return {}
        # Only the servers in dispute, and those that they are compared with, need evidence.
        names = set().union(*(item[1] for item in disagreements))
        for _ in range(2):
            groups = {item[1] for item in comparisons if not names.isdisjoint(item[1])}
            names = names.union(*groups)
        differences = self.compute_differences([item for item in comparisons if item[1] in groups])
        attribution = Attribution(self, differences, snapshot)
        if not LinkFaults(attribution).errors_ns:
            return attribution.find_faults()
        # Anywhere below a faulty link, a second fault can cancel its error.
        links = LinkFaults(Attribution(self, self.compute_differences(comparisons), snapshot))
        return links.attribute_remainder() | links.describe_faults()

    def list_steering_parents(self, name: str, snapshot: Snapshot) -> list[str]:
        """Returns the active parent, and each standby that a relay can average with it."""
        depth = len(self.list_chain(name, snapshot))
        return [
            parent
            for parent in self.inventory[name].parents
            if parent == snapshot[name].parent
            or (
                snapshot[parent].state == "locked"
                and len(self.list_chain(parent, snapshot)) < depth
            )
        ]


class LinkFaults:
    """A server that disagrees with the only parent that steers it shows the error of that link.

    These errors are subtracted from every difference, so that they hide no further fault.
    """

    def __init__(self, attribution: "Attribution") -> None:
        self.attribution, self.analyzer = attribution, attribution.analyzer
        snapshot = self.snapshot = attribution.snapshot
        self.errors_ns: dict[str, float] = {
            name: others[parent]
            for name, others in attribution.disputes.items()
            if (parent := snapshot[name].parent) in others
            and self.analyzer.list_steering_parents(name, snapshot) == [parent]
        }
        self.causes: dict[str, frozenset[str] | None] = {}

    def find_causes(self, name: str) -> frozenset[str] | None:
        """Returns the faults that `name` inherits, or None if it inherits a part of one."""
        if name not in self.causes:
            self.causes[name] = None  # Scrapes of different times can show a loop.
            parents = self.analyzer.list_steering_parents(name, self.snapshot)
            first, *others = set(map(self.find_causes, parents)) or {frozenset[str]()}
            if first is not None and not others:
                self.causes[name] = first | (self.errors_ns.keys() & {name})
        return self.causes[name]

    def sum_errors(self, name: str, client: str) -> float:
        """Returns the faults' part of the server's error, as `client` measures it."""
        # Two neighbors in a ring measure each other through the one link between them.
        if client in self.analyzer.clients and (
            self.snapshot[client].parent == name or self.snapshot[name].parent == client
        ):
            name = client
        return sum(map(self.errors_ns.__getitem__, self.find_causes(name) or ()))

    def subtract_bound(self, name: str, causes: frozenset[str]) -> NodeState:
        """Removes what the faulty links add to the bound, which they have used up."""
        if (bound_ns := self.snapshot[name].bound_ns) is None:
            return self.snapshot[name]
        for cause in map(self.snapshot.__getitem__, causes):
            bound_ns -= (cause.bound_ns or 0) - (self.snapshot[str(cause.parent)].bound_ns or 0)
        return dataclasses.replace(self.snapshot[name], bound_ns=bound_ns)

    def attribute_remainder(self) -> dict[str, PhaseFault]:
        differences, snapshot = {}, self.snapshot.copy()
        for pair, values in self.attribution.differences.items():
            first, second = map(self.find_causes, pair)
            if first is None or second is None:
                continue
            differences[pair] = {
                client: value - self.sum_errors(pair[0], client) + self.sum_errors(pair[1], client)
                if first or second or client in self.analyzer.clients
                else value
                for client, value in values.items()
            }
            snapshot |= dict(zip(pair, map(self.subtract_bound, pair, (first, second))))
        return Attribution(self.analyzer, differences, snapshot).find_faults()

    def describe_faults(self) -> dict[str, PhaseFault]:
        faults, attribution = {}, self.attribution
        for name, error_ns in self.errors_ns.items():
            parents = [str(self.snapshot[name].parent)]
            followers = self.analyzer.collect_followers(name, self.snapshot)
            members = followers.union(
                *(
                    attribution.list_witnesses(item, list(attribution.disputes[item]))
                    for item in followers & attribution.disputes.keys()
                )
            )
            witnesses = attribution.list_witnesses(name, parents)
            faults[name] = PhaseFault(
                describe_difference(error_ns, parents, len(witnesses)),
                attribution.list_radios(members),
            )
        return faults


class Attribution:
    def __init__(self, analyzer: PhaseAnalyzer, differences: Differences, snapshot: Snapshot):
        self.analyzer, self.differences, self.snapshot = analyzer, differences, snapshot
        self.inventory, self.limit_ns = analyzer.inventory, analyzer.max_difference_ns
        # By both servers, where most of at least two clients see a difference.
        self.disputes: dict[str, dict[str, float]] = defaultdict(dict)
        self.agreements: dict[str, set[str]] = defaultdict(set)
        for (first, second), values in differences.items():
            medians_ns = [
                median(values.values())
                for median in (statistics.median_low, statistics.median_high)
            ]
            if max(-medians_ns[0], medians_ns[1]) <= self.limit_ns:
                self.agreements[first].add(second)
                self.agreements[second].add(first)
            elif len(values) > 1 and (
                medians_ns[0] > self.limit_ns or medians_ns[1] < -self.limit_ns
            ):
                difference_ns = statistics.fmean(medians_ns)
                self.disputes[first][second] = difference_ns
                self.disputes[second][first] = -difference_ns
        self.group_sizes: dict[str, int] = {}

    def get_group_size(self, name: str) -> int:
        """Returns the number of servers that agree with `name`, directly or through others."""
        if name not in self.group_sizes:
            names, stack = {name}, [name]
            while stack:
                added_names = self.agreements.get(stack.pop(), set()) - names
                names |= added_names
                stack += added_names
            self.group_sizes |= dict.fromkeys(names, len(names))
        return self.group_sizes[name]

    def list_agreeing_chain(self, name: str) -> list[str]:
        """Returns the chain of `name`, up to a server not known to agree with its parent."""
        chain = self.analyzer.list_chain(name, self.snapshot)
        for length, (child, parent) in enumerate(itertools.pairwise(chain), 1):
            if parent not in self.agreements.get(child, ()):
                return chain[:length]
        return chain

    def can_explain(self, name: str, difference_ns: float) -> bool:
        """A server's error is within its bound, so with a narrow one, another has the most."""
        bound_ns = self.snapshot[name].bound_ns
        return bound_ns is None or 2 * bound_ns >= abs(difference_ns)

    def rank_suspicion(self, name: str, other: str) -> tuple[bool, bool, bool, int, int]:
        """Of two servers in dispute, the one with the higher rank is out of phase."""
        can_explain = self.can_explain(name, self.disputes[name][other])
        sees_difference = any(
            abs(self.differences.get(pair, {}).get(name, 0)) > self.limit_ns
            for pair in itertools.combinations(sorted(self.inventory[name].parents), 2)
        )
        top_name = self.list_agreeing_chain(name)[-1]
        disputes_parent = self.snapshot[top_name].parent in self.disputes.get(top_name, ())
        group_size, dispute_count = self.get_group_size(name), len(self.disputes[name])
        return can_explain, disputes_parent, sees_difference, -group_size, dispute_count

    def select_suspects(self) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
        """Returns each server that is out of phase with its opponents, and the undecided ones."""
        suspects, ties, tied_pairs = defaultdict(list), defaultdict(list), []
        for name, others in self.disputes.items():
            for other in others:
                rank, other_rank = self.rank_suspicion(name, other), self.rank_suspicion(
                    other, name
                )
                if rank > other_rank:
                    suspects[name].append(other)
                elif rank == other_rank:
                    tied_pairs.append((name, other))
        sound_names = self.collect_sound_servers(suspects)
        for name, other in tied_pairs:
            if other in sound_names and name not in sound_names:
                suspects[name].append(other)
            elif (name in sound_names) == (other in sound_names) and name < other:
                ties[name].append(other)
        return suspects, ties

    def collect_sound_servers(self, suspects: dict[str, list[str]]) -> set[str]:
        """Returns the servers that have won a dispute and lost none, with their chains."""
        names = set().union(*suspects.values()) - suspects.keys()
        return set().union(*(self.analyzer.list_chain(name, self.snapshot) for name in names))

    def find_cause(self, name: str, suspects: dict[str, list[str]], sound_names: set[str]) -> str:
        """Returns the highest suspect that `name` takes time from, or the top of its subtree."""
        visited_names = {name}
        while True:
            active_name = self.snapshot[name].parent
            # In a ring, a server also lists the neighbor that follows it.
            parents = [
                item
                for item in self.inventory[name].parents
                if item in suspects and name not in self.analyzer.list_chain(item, self.snapshot)
            ]
            if active_name in self.analyzer.clients and active_name not in sound_names:
                parents.append(str(active_name))
            if not (parents := [item for item in parents if item not in visited_names]):
                return name
            visited_names.add(name := parents[0])

    def group_suspects(self, suspects: dict[str, list[str]]) -> dict[str, list[str]]:
        """Returns the suspects by their lowest common cause."""
        list_chain = self.analyzer.list_chain
        sound_names = self.collect_sound_servers(suspects)
        ancestors = set().union(*(list_chain(name, self.snapshot) for name in suspects))
        sound_names |= {name for name in ancestors if not self.can_explain(name, self.limit_ns)}
        groups = defaultdict(list)
        for name in sorted(suspects):
            groups[self.find_cause(name, suspects, sound_names)].append(name)
        causes: dict[str, list[str]] = defaultdict(list)
        for top_name, names in groups.items():
            chains = [list_chain(name, self.snapshot) for name in names]
            common = [item for item in chains[0] if all(item in chain for chain in chains)]
            below_top = common[: common.index(top_name)] if top_name in common else []
            cause = below_top[0] if below_top and top_name not in names else top_name
            # A server that agrees with its parent has only inherited the difference.
            origins = [item for item in self.list_agreeing_chain(cause) if item not in sound_names]
            causes[origins[-1] if origins else cause] += names
        return causes

    def list_witnesses(self, name: str, others: list[str]) -> set[str]:
        pairs = ((min(name, other), max(name, other)) for other in others)
        return set().union(*(self.differences[pair] for pair in pairs))

    def list_radios(self, names: set[str]) -> tuple[str, ...]:
        return tuple(sorted(name for name in names if self.inventory[name].role == "radio"))

    def find_faults(self) -> dict[str, PhaseFault]:
        faults, explained_names = {}, set()
        suspects, ties = self.select_suspects()
        for cause, names in self.group_suspects(suspects).items():
            witnesses = set().union(*(self.list_witnesses(name, suspects[name]) for name in names))
            evidence = [cause] if cause in suspects else names
            others = sorted(set().union(*map(suspects.__getitem__, evidence)))
            values_ns = [
                self.disputes[name][other] for name in evidence for other in suspects[name]
            ]
            difference_ns = statistics.median_high(values_ns)
            members = witnesses.union(
                *(self.analyzer.collect_followers(name, self.snapshot) for name in {cause, *names})
            )
            explained_names |= members
            faults[cause] = PhaseFault(
                describe_difference(difference_ns, others, len(witnesses)),
                self.list_radios(members),
            )
        for name, others in ties.items():
            if others := [] if name in explained_names else sorted(set(others) - explained_names):
                members = self.list_witnesses(name, others).union(
                    *(
                        self.analyzer.collect_followers(item, self.snapshot)
                        for item in (name, *others)
                    )
                )
                explained_names |= members
                # A server that agrees with its parent has only inherited the difference.
                origins = [self.list_agreeing_chain(item)[-1] for item in (name, *others)]
                if len(set(origins)) < len(origins):
                    origins = [name, *others]
                faults[origins[0]] = PhaseFault(
                    f"differs by {format_microseconds(self.disputes[name][others[0]])} from "
                    f"{format_names(origins[1:])}, and no other server shows which is out of phase",
                    self.list_radios(members),
                )
        for (first, second), values in self.differences.items():
            if second in self.disputes.get(first, ()) or {first, second} & explained_names:
                continue
            for client, difference_ns in values.items():
                if abs(difference_ns) > self.limit_ns and client not in explained_names:
                    faults[client] = PhaseFault(
                        f"measures {format_microseconds(difference_ns)} between {first} and "
                        f"{second}, which their other clients do not confirm; check the asymmetry "
                        "of its links",
                        self.list_radios(self.analyzer.collect_followers(client, self.snapshot)),
                    )
        return faults
