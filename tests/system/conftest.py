"""Fixtures that the system tests share."""

import sys
import tempfile
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, SOURCE_DIRECTORY, Network
from veth_host import VethHost

sys.path.insert(0, str(BUILD_DIRECTORY / "lib/synctree"))


def pytest_collection_modifyitems(items):
    """A group runs serially on one worker, so it starts first."""
    items.sort(key=lambda item: item.get_closest_marker("xdist_group") is None)


@pytest.fixture(scope="session")
def build_directory():
    return BUILD_DIRECTORY


@pytest.fixture(scope="session")
def source_directory():
    return SOURCE_DIRECTORY


@pytest.fixture
def packet_path():
    """A module overrides this with the fixtures of packet_paths.py."""
    return "udp"


@pytest.fixture
def network(packet_path):
    # A socket path has at most 107 bytes, which `tmp_path` can exceed.
    with tempfile.TemporaryDirectory(prefix="synctree-") as directory:
        test_network = Network(Path(directory), uses_fast_path=packet_path == "fast")
        yield test_network
        test_network.close()


@pytest.fixture
def grandmaster(network):
    """A grandmaster on the system clock, not yet started."""
    return network.add_daemon("grandmaster", "grandmaster")


@pytest.fixture
def radio(network, grandmaster):
    """A client of `grandmaster`, not yet started."""
    return network.add_daemon("radio", "radio", [grandmaster])


@pytest.fixture(params=["UDPv4", "UDPv6"])
def hosts(request, network):
    """Two network namespaces that a veth pair connects."""
    subnet = "192.0.2." if request.param == "UDPv4" else "2001:db8::"
    pid, prefix = network.create_namespace("unshare", "--map-root-user")
    server = VethHost(pid, prefix, "server0", subnet + "1", request.param)
    pid, prefix = network.create_namespace(*prefix, "unshare")
    client = VethHost(pid, prefix, "client0", subnet + "2", request.param)
    server.connect_to(client)
    return server, client
