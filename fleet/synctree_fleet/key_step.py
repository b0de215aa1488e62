"""Selects the keys of a node's next configuration, so that it and its peers accept each other.

A node first accepts a new key, signs with it once every peer accepts it, and drops an old key once
no peer signs with it. Authentication is turned on or off in the same way, through `enforce`.
"""

from typing import NamedTuple

from .classes import Table
from .key_file import KeyRing
from .link_keys import LINK_KEYS_NAME, FIRST_ROOT_KEY_ID, Key, get_key_id
from .node_config import SA_FILE_NAME
from .text_format import format_names


class KeyState(NamedTuple):
    keys: frozenset[Key] = frozenset()
    active_key: Key | None = None  # None without authentication.
    is_enforced: bool = False

    def accepts_key(self, key: Key | None) -> bool:
        return not self.is_enforced or key in self.keys


class KeyConflict(Exception):
    """No step can bring the node closer to its planned keys without disconnecting it."""


def select_key_state(
    ring: KeyRing, planned: KeyState, running: KeyState | None, peers: dict[str, KeyState | None]
) -> tuple[KeyState, str | None]:
    """Returns the next state, and the reason why it is not the planned one.

    `running` is None for a stopped node, and a value of `peers` for a peer whose state is unknown.
    """
    if running is None:
        # A node that starts has no link to lose, and signs as its running peers do.
        states = [peer for peer in peers.values() if peer]
        peers = {name: peer for name, peer in peers.items() if peer}
        rejecting = [peer for peer in states if not peer.accepts_key(planned.active_key)]
        keys = frozenset(peer.active_key for peer in states if peer.active_key)
        is_enforced = all(peer.active_key for peer in states) and (
            bool(rejecting) or planned.is_enforced
        )
        running = KeyState(keys, next(iter(rejecting), planned).active_key, is_enforced)
    rejecting_names = [
        name for name, peer in peers.items() if not peer or not peer.accepts_key(planned.active_key)
    ]
    active_key = running.active_key if rejecting_names else planned.active_key
    if not running.active_key and all(not peer or not peer.is_enforced for peer in peers.values()):
        active_key = planned.active_key  # An unsigned message has no advantage over a signed one.
    # An unknown peer may sign with any key that the node accepts.
    used_keys = {active_key}.union(
        *({peer.active_key} if peer else running.keys for peer in peers.values())
    )
    known_keys = set(ring.links.root_secrets)
    # Once a node has dropped the shared key, no claim of a peer brings that back.
    if not (ring.has_link_key(planned.keys) and running.keys and running.keys <= known_keys):
        known_keys.update(ring.key_lines)
    retained_keys = running.keys.union(known_keys).intersection(used_keys) - planned.keys
    keys = planned.keys | retained_keys
    for key in retained_keys:
        if key not in known_keys and get_key_id(key) >= FIRST_ROOT_KEY_ID:
            raise KeyConflict(
                f"it or a peer may sign with a key {get_key_id(key)} that {LINK_KEYS_NAME} or "
                f"{SA_FILE_NAME} lacks; restore that file from a backup"
            )
        if key not in known_keys or any(
            get_key_id(key) == get_key_id(other) for other in keys - {key}
        ):
            raise KeyConflict(
                f"it or a peer may sign with a key {get_key_id(key)} that {SA_FILE_NAME} lacks; "
                f"add that key to {SA_FILE_NAME}, give each new key a new ID, and run plan"
            )
    unverified_names = [
        name for name, peer in peers.items() if not peer or peer.active_key not in planned.keys
    ]
    is_enforced = planned.is_enforced and (running.is_enforced or not unverified_names)
    state = KeyState(keys, active_key, is_enforced) if active_key else KeyState()
    if state == planned:
        return state, None
    if active_key != planned.active_key:
        return state, f"{format_names(rejecting_names)} may not accept its planned signature yet"
    return state, f"{format_names(unverified_names)} may not sign with a planned key yet"


def set_authentication(ring: KeyRing, config: Table, state: KeyState, planned: KeyState) -> None:
    if state == planned:
        return
    table = config.pop("authentication", {"sa_file": SA_FILE_NAME, "spp": 0})
    if state.active_key:
        config["authentication"] = table.copy()
        if not ring.has_link_key(state.keys):  # Otherwise the key file selects the key.
            config["authentication"]["active_key_id"] = get_key_id(state.active_key)
        if not state.is_enforced:
            config["authentication"]["enforce"] = False
