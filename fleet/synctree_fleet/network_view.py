"""The latest known state of every node, with the relations between running nodes."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from .inventory import Node, index_clients
from .plan import Plan
from .running_fleet import RunningFleet


class NetworkView:
    def __init__(self, plan: Plan) -> None:
        self.plan, self.inventory = plan, plan.inventory
        self.planned_clients = index_clients(plan.inventory)
        self.nodes: RunningFleet = {}
        self.stopped_names: set[str] = set()
        # The nodes that the present batch of commands can unlock.
        self.disrupted_names: set[str] = set()
        self.server_names = {self.inventory[name].address: name for name in self.planned_clients}
        for name, (address, _, _) in plan.state.former_endpoints.items():
            self.server_names.setdefault(address, name)
        # Both by the parent's address: the running nodes that list it, and the address and name of
        # each node that listed it in an earlier plan.
        self.client_names: dict[str, set[str]] = defaultdict(set)
        self.former_clients: dict[str, list[tuple[str, str]]] = defaultdict(list)
        for key, name in plan.state.removed_links.items():
            address, _, parent_address = key.partition(" ")
            self.former_clients[parent_address].append((address, name))

    def update_nodes(
        self, names: Iterable[str], nodes: RunningFleet, stopped_names: set[str]
    ) -> None:
        """Replaces the state of `names`. One that is in neither other argument becomes unknown."""
        for name in names:
            if old_node := self.nodes.pop(name, None):
                for address in old_node.links:
                    self.client_names[address].discard(name)
            self.stopped_names.discard(name)
        self.nodes |= nodes
        self.stopped_names |= stopped_names
        for name, node in nodes.items():
            if node.role != "radio":
                self.server_names.setdefault(node.address, name)
            for address in node.links:
                self.client_names[address].add(name)

    def get_address(self, name: str) -> str:
        """Returns the address at which the node runs, or else the planned one."""
        return (self.nodes.get(name) or self.inventory[name]).address

    def is_released_daemon(self, name: str) -> bool:
        """Returns whether the node runs 0.7.0, or did when it stopped."""
        if running := self.nodes.get(name):
            return not running.digest
        return self.inventory[name].address in self.plan.state.installed_link_options

    def is_serving(self, name: str) -> bool:
        if self.inventory[name].third_party:  # Only its clients' links show its state.
            clients = map(self.nodes.__getitem__, self.client_names[self.inventory[name].address])
            links = (client.links[self.inventory[name].address] for client in clients)
            return any(link.condition == "usable" for link in links)
        return (
            name in self.nodes and self.nodes[name].is_locked and name not in self.disrupted_names
        )

    def has_usable_link(self, name: str, parent_address: str) -> bool:
        """Ignores the parent's own state."""
        link = self.nodes[name].links.get(parent_address)
        budget_ns = self.plan.classes.get_phase_budget_ns(self.inventory[name])
        return bool(link and link.can_give_lock(budget_ns))

    def has_lock_from(self, name: str, parent_address: str) -> bool:
        """Returns whether the link of the running node `name` can keep that node locked."""
        if not self.has_usable_link(name, parent_address):
            return False
        # A parent's own state can be newer than its client's.
        parent_name = self.server_names.get(parent_address)
        return not parent_name or (
            self.is_serving(parent_name) and self.get_address(parent_name) == parent_address
        )

    def is_time_source(self, name: str | None) -> bool:
        """A server outside the plan, which has no `name`, counts as one."""
        if not name or not self.inventory[name].parents:
            return True
        return name in self.nodes and self.nodes[name].follows_reference

    def has_usable_path(self, name: str, addresses: Iterable[str], excluded_name: str) -> bool:
        """Returns whether a link to one of `addresses` keeps `name` locked without `excluded_name`.

        A usable link is not enough: a ring peer can take its own time through the excluded node.
        """
        stack, visited_names = [(name, address) for address in addresses], {name, excluded_name}
        while stack:
            client, address = stack.pop()
            if (parent := self.server_names.get(address)) in visited_names:
                continue
            if self.has_lock_from(client, address):
                if not parent or self.is_time_source(parent):
                    return True
                visited_names.add(parent)
                stack += [(parent, item) for item in self.nodes[parent].links]
            elif parent not in self.nodes and parent not in self.disrupted_names:
                # Only its clients show that a server without metrics works. That suffices above a
                # locked parent, and among servers that can only get their metrics by a restart.
                is_trusted = client != name or {parent, excluded_name} <= self.stopped_names
                if is_trusted and self.has_usable_link(client, address):
                    return True
        return False

    def has_configured_path(self, parent_names: Iterable[str | None], *excluded_names: str) -> bool:
        """Returns whether planned or running links, in any state, lead to a time source."""
        stack, visited_names = list(parent_names), set(excluded_names)
        while stack:
            if (name := stack.pop()) not in visited_names:
                if not name or self.is_time_source(name):
                    return True
                visited_names.add(name)
                stack += self.list_link_names(name)
        return False

    def iterate_affected_links(self, server_name: str) -> Iterator[tuple[str, str]]:
        """Yields the client and parent of each link that needs the server to give a lock."""
        stack, visited_names = [server_name], {server_name}
        while stack:
            for name in self.list_client_names(parent := stack.pop()):
                if name != server_name:
                    yield name, parent
                if name in self.planned_clients and name not in visited_names:
                    visited_names.add(name)
                    if not self.has_configured_path([name], server_name):
                        stack.append(name)

    def may_use_former_link(self, address: str, name: str) -> bool:
        """Returns whether a node whose state is unknown may still need a link of an earlier plan.

        One that has left the plan does while a planned node can take time through it.
        """
        stack, visited_addresses = [(address, name)], {address}
        while stack:
            address, name = stack.pop()
            if name in self.inventory:
                if name not in self.nodes:
                    return True
            elif self.client_names.get(address):
                return True
            else:
                clients = self.former_clients.get(address, ())
                stack += [client for client in clients if client[0] not in visited_addresses]
                visited_addresses.update(client[0] for client in clients)
        return False

    def find_unplanned_clients(self, server: Node) -> dict[str, str]:
        """Returns the name of each address that still uses `server` against the plan, or ""."""
        clients = {}
        for server_address in {server.address, self.get_address(server.name)}:
            for name in sorted(self.client_names.get(server_address, ())):
                node, address = self.inventory[name], self.nodes[name].address
                if server.name not in node.parents or address != node.address:
                    clients[address] = name
            for address, name in self.former_clients.get(server_address, ()):
                if self.may_use_former_link(address, name):
                    clients[address] = name
        return clients

    def list_client_names(self, name: str) -> list[str]:
        """Returns the planned clients, and the other planned nodes that may use the server."""
        if name not in self.planned_clients:
            return sorted(self.client_names.get(self.get_address(name), ()))
        names = [client.name for client in self.planned_clients[name]]
        names += self.client_names.get(self.get_address(name), ())
        names += self.find_unplanned_clients(self.inventory[name]).values()
        return [item for item in dict.fromkeys(names) if item in self.inventory]

    def list_link_names(self, name: str) -> list[str | None]:
        """Returns the planned and running parents, with None for those outside the plan."""
        addresses = self.nodes[name].links if name in self.nodes else ()
        names = [*self.inventory[name].parents, *map(self.server_names.get, addresses)]
        return list(dict.fromkeys(names))

    def list_parent_names(self, name: str) -> list[str]:
        """Returns the planned parents, and the other planned nodes that the node lists."""
        return list(filter(None, self.list_link_names(name)))

    def collect_neighbors(self, names: Iterable[str]) -> set[str]:
        """Returns `names`, the clients that they affect, and every ancestor of both."""
        neighbors = set(names)
        neighbors |= {
            client for name in neighbors for client, _ in self.iterate_affected_links(name)
        }
        added_names = neighbors
        while added_names:
            added_names = set().union(*map(self.list_parent_names, added_names)) - neighbors
            neighbors |= added_names
        return neighbors

    def prune_history(self) -> None:
        """Removes the former links that no node can still run with."""
        state = self.plan.state
        for key, name in list(state.removed_links.items()):
            address, _, parent_address = key.partition(" ")
            running = self.nodes.get(name)
            is_listed = running and running.address == address and parent_address in running.links
            if not is_listed and not self.may_use_former_link(address, name):
                del state.removed_links[key]
