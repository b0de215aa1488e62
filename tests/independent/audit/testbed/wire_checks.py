"""Checks what clients send and what servers answer, from the capture."""

import hmac
import re

import numpy as np

from ..model import CRASH_KINDS, LOCKED, NEVER, NO_NODE, SECOND_NS
from .capture import ANNOUNCE, DELAY_REQ, DELAY_RESP, FOLLOW_UP, SYNC
from .capture import LINK_ITEM, OLD_STATUS_ITEM, REPLY_ITEM, SESSION_ITEM, STATUS_ITEM, has_item
from .page_checks import ROUNDING_NS, was_in_state
from .record import Record, Results
from .topology import Host

EVENT_MESSAGE_SIZE = 368
LEASE_NS = 1_750_000_000
# The lease is counted on oscillators, each within 25 ppm.
LEASE_TOLERANCE_NS = 100_000
MAX_TIMESTAMP_ERROR_NS = 500
# The lab's limit for a class that is out of date.
ANNOUNCE_DELAY_NS = 375_000_000
RATE_WINDOW_NS = 2 * SECOND_NS
RADIO_RATE_HZ = 16
FRESH_LEASE_NS = 1_400_000_000
ICV_SIZE = 16


def select_sent(record: Record, node: int) -> np.ndarray:
    senders = record.messages["sender"]
    return record.messages[slice(*senders.searchsorted([node, node + 1]))]


def carries_time(messages: np.ndarray) -> np.ndarray:
    has_status = has_item(messages, STATUS_ITEM, OLD_STATUS_ITEM)
    return has_status | (messages["timestamp_ns"] != 0) | (messages["type"] == ANNOUNCE)


def check_early_service(record: Record, results: Results) -> None:
    for fault in record.list_faults():
        node = fault.nodes[0]
        if fault.kind not in CRASH_KINDS or record.hosts[node].role not in ("relay", "radio"):
            continue
        sent, lock_ns = select_sent(record, node), record.find_own_lock(node, fault.start_ns)
        sent = sent[(fault.end_ns < sent["time_ns"]) & (sent["time_ns"] < lock_ns)]
        is_service = carries_time(sent) | ((sent["is_grant"] != 0) & ~has_item(sent, SESSION_ITEM))
        results.add_cases("early_service", node, sent["time_ns"], is_service, message=sent)


def is_old_release(record: Record, node: int, times_ns: np.ndarray) -> np.ndarray:
    starts = [event for event in record.manifest.list_events("start") if event.node == node]
    # A reply can be under way during an upgrade, but a node never returns to the old release.
    return times_ns < min((event.time_ns for event in starts if not event.value), default=NEVER)


def check_link_only_replies(record: Record, results: Results) -> None:
    """They have no time, come from a relay, and go to a client that can ask for them."""
    replies = record.messages[has_item(record.messages, LINK_ITEM)]
    relays = [host.index for host in record.daemons if host.role == "relay"]
    for node in np.unique(replies["receiver"]).tolist():
        received = replies[replies["receiver"] == node]
        is_false = carries_time(received) | ~np.isin(received["sender"], relays)
        is_false |= is_old_release(record, node, received["time_ns"])
        results.add_cases("link_only", node, received["time_ns"], is_false, message=received)


def check_served_sets(record: Record, results: Results) -> None:
    """Each status of a relay has true time in its interval, and at most one lease."""
    for host in record.daemons:
        if host.role != "relay":
            continue
        sent = select_sent(record, host.index)
        is_judged = sent["time_ns"] > record.find_corrected_time(host.index)
        sent = sent[has_item(sent, STATUS_ITEM) & is_judged]
        error_ns = record.convert_raw_times(host.index, sent["anchor_ns"]) - sent["estimate_ns"]
        is_false = np.abs(error_ns - error_ns.clip(sent["low_ns"], sent["high_ns"])) > ROUNDING_NS
        details = {"error_ns": error_ns, "message": sent}
        results.add_cases("served_set", host.index, sent["time_ns"], is_false, **details)
        expiry_ns = record.convert_raw_times(host.index, sent["expiry_ns"].clip(0))
        is_long = expiry_ns - sent["time_ns"] > LEASE_NS + LEASE_TOLERANCE_NS
        results.add_cases("lease", host.index, sent["time_ns"], is_long, message=sent)


def match_earlier(messages: np.ndarray, earlier: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Pairs each message with the nearest one of `earlier` that has its sequenceId."""
    pairs, latest = [], {}
    rows = [(t, 0, s, i) for i, (t, s) in enumerate(earlier[["time_ns", "sequence_id"]].tolist())]
    rows += [(t, 1, s, i) for i, (t, s) in enumerate(messages[["time_ns", "sequence_id"]].tolist())]
    for _, is_answer, sequence_id, index in sorted(rows):
        if not is_answer:
            latest[sequence_id] = index
        elif sequence_id in latest:
            pairs.append((index, latest.pop(sequence_id)))
    indices = np.array(pairs, int).reshape(-1, 2)
    return messages[indices[:, 0]], earlier[indices[:, 1]]


def check_standard_link(record: Record, results: Results, client: Host, server: int) -> None:
    """A Sync is stamped before its capture, and a Delay_Req after it.

    The served time and true time are both in the server's set, which is two bounds wide.
    """
    is_ethernet = client.role == "ptp4l_ethernet"
    sent, requests = select_sent(record, server), select_sent(record, client.index)
    sent = sent[sent["receiver"] == (NO_NODE if is_ethernet else client.index)]
    requests = requests[requests["receiver"] == (NO_NODE if is_ethernet else server)]
    for sign, answer_type, events in (
        (1, FOLLOW_UP, sent[sent["type"] == SYNC]),
        (-1, DELAY_RESP, requests[requests["type"] == DELAY_REQ]),
    ):
        answers, events = match_earlier(sent[sent["type"] == answer_type], events)
        error_ns = sign * (answers["timestamp_ns"] - events["time_ns"])
        bounds_ns = record.readings[server]["bound_ns"].astype(float)
        indices = np.searchsorted(record.get_times_ns(server)[:-1], answers["time_ns"])
        bound_ns = np.maximum(bounds_ns[indices - 1], bounds_ns[indices])
        is_false = error_ns > 2 * bound_ns + MAX_TIMESTAMP_ERROR_NS
        promise = "ethernet_time" if is_ethernet else "standard_time"
        details = {"error_ns": error_ns, "bound_ns": bound_ns, "message": answers}
        results.add_cases(promise, server, answers["time_ns"], is_false, **details)

    times_ns = sent["time_ns"][sent["clock_class"] == 6]
    is_false = ~was_in_state(record, server, LOCKED, times_ns, ANNOUNCE_DELAY_NS)
    results.add_cases("announced_class", server, times_ns, is_false)
    results.add_metrics(degraded_announce_count=int((sent["clock_class"] > 6).sum()))


def check_standard_clients(record: Record, results: Results) -> None:
    for client in record.ptp4l_clients:
        for server in client.parents:
            check_standard_link(record, results, client, server)


def check_message_format(record: Record, results: Results) -> None:
    """Between daemons, every message is signed, and event messages have one size."""
    for host in record.daemons:
        sent = select_sent(record, host.index)
        sent = sent[(sent["receiver"] != NO_NODE) & (sent["receiver"] < len(record.daemons))]
        has_wrong_size = (sent["type"] <= DELAY_REQ) & (sent["size"] != EVENT_MESSAGE_SIZE)
        is_false = has_wrong_size | (sent["is_signed"] == 0)
        results.add_cases("message_format", host.index, sent["time_ns"], is_false, message=sent)


def check_link_rate(record: Record, results: Results, radio: int, server: int) -> None:
    sent, replies = select_sent(record, radio), select_sent(record, server)
    request_ns = sent["time_ns"][(sent["receiver"] == server) & (sent["type"] == DELAY_REQ)]
    replies = replies[(replies["receiver"] == radio) & has_item(replies, REPLY_ITEM)]
    lease_ns = record.convert_raw_times(server, replies["expiry_ns"].clip(0)) - replies["time_ns"]
    is_limited = (replies["rate_limit_hz"] < RADIO_RATE_HZ) & (lease_ns > FRESH_LEASE_NS)
    for start_ns in replies["time_ns"][is_limited][::4].tolist():
        window_ns = start_ns, start_ns + RATE_WINDOW_NS
        window = slice(*replies["time_ns"].searchsorted(window_ns))
        count = np.diff(request_ns.searchsorted(window_ns))[0]
        is_cut = any(
            fault.kind == "cut" and fault.start_ns < window_ns[1] and fault.end_ns > start_ns
            for fault in record.manifest.faults
        )
        # A radio asks more often near the end of its lease, so also while replies are lost.
        if is_limited[window].all() and window.stop - window.start >= count and not is_cut:
            limit_hz = replies["rate_limit_hz"][window].max()
            holds = count <= 2 * limit_hz * RATE_WINDOW_NS / SECOND_NS
            results.add_case("rate_limit", radio, start_ns, holds, f"{count=} {limit_hz=}")
            results.add_metrics(min_rate_limit_hz=limit_hz)
    final = replies[replies["time_ns"] > record.end_ns - RATE_WINDOW_NS]
    is_low = final["rate_limit_hz"] < RADIO_RATE_HZ
    results.add_cases("rate_return", server, final["time_ns"], is_low, message=final)


def check_rates(record: Record, results: Results) -> None:
    """A radio obeys a lowered limit, and no limit is lowered after the recovery."""
    for host in record.daemons:
        for server in host.parents if host.role == "radio" else ():
            check_link_rate(record, results, host.index, server)


def derive_link_key(key_file: str, client: Host) -> bytes:
    """Follows docs/security.md: HKDF-Expand of the server's secret, for generation 0."""
    secret = re.findall(r"^server HEX:(\w+)", key_file, re.MULTILINE) or [""]
    address = bytes(10) + b"\xff\xff" + bytes(map(int, client.address.split(".")))
    info = b"synctree client" + address + bytes(4)
    return hmac.digest(bytes.fromhex(secret[-1]), info + b"\x01", "sha256")


def check_link_keys(record: Record, results: Results) -> None:
    """After `apply`, each link signs with its derived key, which no third node's file has."""
    links = {(p, host.index) for host in record.daemons for p in host.parents}
    links = {link for link in links if record.hosts[link[0]].is_daemon}
    keys = {(s, c): derive_link_key(record.key_files[s], record.hosts[c]) for s, c in links}
    for sender, receiver, data in record.final_messages:
        candidates = [keys[link] for link in links & {(sender, receiver), (receiver, sender)}]
        if candidates:
            digests = (hmac.digest(key, data[:-ICV_SIZE], "sha256") for key in candidates)
            holds = any(digest[:ICV_SIZE] == data[-ICV_SIZE:] for digest in digests)
            results.add_case("link_keys", sender, record.end_ns, holds, f"receiver={receiver}")
    for link, key in keys.items() if record.final_messages else ():
        holders = {node for node, text in enumerate(record.key_files) if key.hex() in text}
        results.add_case("link_keys", link[0], record.end_ns, holders <= set(link), f"{holders=}")
