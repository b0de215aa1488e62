"""The keys of single links, and plan-link-keys.json with the root keys that derive them.

A root key never leaves the plan directory. It derives each server's secret, which derives the keys
of that server's clients; see src/ptp/wire/link_key_table.hpp and journal/derived-keys.md.
"""

import hashlib
import hmac
import ipaddress
import json
import os
import secrets
import socket
import zlib
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .files import InputError
from .inventory import parse_address
from .transaction import Transaction

LINK_KEYS_NAME = "plan-link-keys.json"
# Not secret. It identifies the LINK_KEYS_NAME that was written with the rest of the directory.
CHECKSUM_NAME = "plan-link-keys-checksum"
LINK_KEYS_VERSION = 1
# The IDs of shared keys start at 1, and a node has both kinds during its migration.
FIRST_ROOT_KEY_ID = 1_000_001
SECRET_SIZE = 32
IPV4_MAPPED_PREFIX = bytes(10) + b"\xff\xff"

# "ID:FINGERPRINT", as a daemon exports each key that it accepts.
Key = str


def get_key_id(key: Key) -> int:
    return int(key.partition(":")[0])


def expand_key(secret: bytes, info: bytes) -> bytes:
    """HKDF-Expand with SHA-256 (RFC 5869), whose first block is this HMAC."""
    return hmac.digest(secret, info + b"\x01", "sha256")


def compute_revocation_id(revocation: str) -> int:
    return zlib.crc32(revocation.encode()) or 1


@dataclass
class LinkKeyRing:
    version: int = LINK_KEYS_VERSION
    # Hexadecimal. The last is the planned one, and nodes may still use the others.
    root_secrets: dict[Key, str] = field(default_factory=dict)
    # The signing key of sa.cfg when the last root key was generated. Both are rotated together.
    shared_key: Key = ""
    # By address, 0 by default. Raising it revokes every key that the node there has.
    generations: dict[str, int] = field(default_factory=dict)
    # The last name at each address that has left the plan, until its generation is raised.
    retired_names: dict[str, str] = field(default_factory=dict)
    # The sequence number of each "ADDRESS GENERATION" that a key file can have had.
    revocations: dict[str, int] = field(default_factory=dict)
    # By a server's address: the raised generation of each peer that has left the plan.
    removed_peers: dict[str, dict[str, int]] = field(default_factory=dict)

    @property
    def planned_key(self) -> Key:
        return next(reversed(self.root_secrets))

    def follow_shared_key(self, shared_key: Key) -> None:
        """Generates a root key if there is none yet, or if the shared key has been rotated."""
        if shared_key != self.shared_key:
            key_id = max(map(get_key_id, self.root_secrets), default=FIRST_ROOT_KEY_ID - 1) + 1
            secret = secrets.token_bytes(SECRET_SIZE)
            fingerprint = expand_key(secret, b"synctree fingerprint")[:4].hex()
            self.root_secrets[f"{key_id}:{fingerprint}"] = secret.hex()
            self.shared_key = shared_key

    def get_planned_generation(self, address: str) -> int:
        return self.generations.get(address, 0) + (address in self.retired_names)

    def record_revocation(self, address: str) -> None:
        self.revocations[f"{address} {self.generations.get(address, 0) + 1}"] = len(
            self.revocations
        )

    def revoke_address(self, address: str) -> None:
        if not self.retired_names.pop(address, None):
            self.record_revocation(address)
        self.generations[address] = self.generations.get(address, 0) + 1

    def encode_node(self, address: str) -> bytes:
        if ":" in address:
            octets = socket.inet_pton(socket.AF_INET6, address)
        else:
            octets = IPV4_MAPPED_PREFIX + socket.inet_aton(address)
        return octets + self.generations.get(address, 0).to_bytes(4, "big")

    def derive_server_secret(self, key: Key, address: str) -> bytes:
        root_secret = bytes.fromhex(self.root_secrets[key])
        return expand_key(root_secret, b"synctree server" + self.encode_node(address))

    def derive_client_key(self, key: Key, server_address: str, address: str) -> bytes:
        secret = self.derive_server_secret(key, server_address)
        return expand_key(secret, b"synctree client" + self.encode_node(address))

    def format_neighbor_line(self, key: Key, address: str, neighbor_address: str) -> str:
        """No server can derive the key of two radios."""
        info = b"".join(sorted(map(self.encode_node, (address, neighbor_address))))
        secret = expand_key(bytes.fromhex(self.root_secrets[key]), b"synctree neighbors" + info)
        return f"peer {neighbor_address} HEX:{secret.hex()}"

    def iterate_key_lines(
        self, key: Key, address: str, is_server: bool, parent_addresses: Iterable[str]
    ) -> Iterator[str]:
        yield f"link_key {key.replace(':', ' ')}"
        if is_server:
            yield f"server HEX:{self.derive_server_secret(key, address).hex()}"
        for parent in parent_addresses:
            yield f"peer {parent} HEX:{self.derive_client_key(key, parent, address).hex()}"

    def list_generation_lines(
        self, server_address: str, peer_addresses: set[str], networks: list[str]
    ) -> list[str]:
        """For a server that accepts `peer_addresses`, and any address in `networks`."""
        generations = {
            address: self.generations[address]
            for address in self.generations.keys() & peer_addresses
        }
        prefixes = [ipaddress.ip_network(text, strict=False) for text in networks]
        for address in (self.generations | self.retired_names) if prefixes else ():
            host = ipaddress.ip_address(address)
            if address not in peer_addresses and any(host in prefix for prefix in prefixes):
                generations[address] = self.get_planned_generation(address)
        revocations = [f"{address} {generations[address]}" for address in sorted(generations)]
        lines = [f"generation {revocation}" for revocation in revocations]
        revocations.append(f"{server_address} {self.generations.get(server_address, 0)}")
        for address, generation in self.removed_peers.get(server_address, {}).items():
            if generation <= self.get_planned_generation(address):
                revocations.append(f"{address} {generation}")
        if revocations := [item for item in revocations if item in self.revocations]:
            latest_revocation = max(revocations, key=self.revocations.__getitem__)
            lines.append(f"revocation_id {compute_revocation_id(latest_revocation)}")
        return lines

    def record_addresses(
        self, old_names: dict[str, str], names: dict[str, str], planned_names: Collection[str]
    ) -> list[str]:
        """Compares two plans' names by address. Returns the nodes that inherit another's keys."""
        owners = old_names.copy()
        for address in sorted(self.retired_names.keys() & names.keys()):
            if self.retired_names[address] in planned_names:
                owners[address] = self.retired_names.pop(address)
            else:
                self.revoke_address(address)
        for address in sorted(old_names.keys() - names.keys()):
            self.retired_names[address] = old_names[address]
            self.record_revocation(address)
        return [name for address, name in names.items() if owners.get(address, name) != name]

    def record_removed_peers(self, link_keys: Iterable[str], server_addresses: set[str]) -> None:
        """`link_keys` are results of `make_address_key`."""
        for addresses in map(str.split, sorted(link_keys)):
            for address, server_address in (addresses, addresses[::-1]):
                if address in self.retired_names and server_address in server_addresses:
                    peers = self.removed_peers.setdefault(server_address, {})
                    peers[address] = self.get_planned_generation(address)

    def revoke_retired_addresses(self, used_addresses: set[str]) -> None:
        for address in sorted(self.retired_names.keys() - used_addresses):
            self.revoke_address(address)

    def remove_earlier_keys(self) -> None:
        self.root_secrets = dict(list(self.root_secrets.items())[-1:])

    def compute_checksum(self) -> bytes:
        """Covers what only `plan` changes, so a backup from before an `apply` still matches."""
        addresses = self.generations | self.retired_names
        generations = {address: self.get_planned_generation(address) for address in addresses}
        text = json.dumps([list(self.root_secrets)[-1:], generations], sort_keys=True)
        return hashlib.sha256(text.encode()).hexdigest().encode()

    def write_file(self, transaction: Transaction) -> None:
        if self.root_secrets:
            transaction.write_file(CHECKSUM_NAME, self.compute_checksum().decode() + "\n")
        transaction.write_file(LINK_KEYS_NAME, json.dumps(vars(self)) + "\n", mode=0o600)


def validate_ring(ring: LinkKeyRing) -> None:
    """Raises ValueError, TypeError or AttributeError."""
    if bool(ring.shared_key) != bool(ring.root_secrets):
        raise ValueError("it has no root key")
    for key, secret in ring.root_secrets.items():
        if get_key_id(key) < FIRST_ROOT_KEY_ID or len(bytes.fromhex(secret)) != SECRET_SIZE:
            raise ValueError("a root key is invalid")
    if not all(type(value) is int and 0 < value < 2**31 for value in ring.generations.values()):
        raise ValueError("a generation is invalid")
    tables = [ring.revocations, *ring.removed_peers.values()]
    if not all(type(value) is int for table in tables for value in table.values()):
        raise ValueError("a revocation is invalid")
    for address in ring.generations | ring.retired_names:
        parse_address(address)


def read_link_keys(path: Path) -> LinkKeyRing:
    if not os.path.lexists(path):
        return LinkKeyRing()
    try:
        document = json.loads(path.read_bytes())
        if document["version"] > LINK_KEYS_VERSION:
            raise InputError(f"{path}: version {document['version']} needs a later synctree-fleet")
        validate_ring(ring := LinkKeyRing(**document))
        return ring
    except (ValueError, TypeError, AttributeError, LookupError):
        raise InputError(f"{path}: the file is damaged; restore it from a backup") from None


def load_link_keys(directory: Path) -> LinkKeyRing:
    path, checksum_path = directory / LINK_KEYS_NAME, directory / CHECKSUM_NAME
    ring = read_link_keys(path)
    if checksum_path.exists() and checksum_path.read_bytes().strip() != ring.compute_checksum():
        if ring.root_secrets:
            raise InputError(
                f"{path} is not the latest copy, and may lack a revocation; restore that, or "
                f"delete {CHECKSUM_NAME} and run plan --rotate-key"
            )
        raise InputError(
            f"{path} is missing; restore it from a backup, or delete {CHECKSUM_NAME} and install "
            "the output of synctree-fleet keys on every node"
        )
    return ring
