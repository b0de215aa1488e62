"""linuxptp's pmc reads the data sets of running daemons."""

import signal

from harness import run_command, wait_until


def start_daemon(network, name, role, parents=()):
    daemon = network.add_daemon(name, role, parents)
    daemon.config["paths"]["management_socket"] = "management.sock"
    return daemon.start()


def run_pmc(daemon, command):
    """Returns the response's fields. pmc exits after 100 ms without one, so this retries."""
    server_path, client_path = daemon.directory / "management.sock", daemon.directory / "pmc.sock"

    def read_response():
        output = run_command("pmc", "-u", "-d", 44, "-s", server_path, "-i", client_path, command)
        return output.stdout.partition("RESPONSE")[2].strip()

    lines = wait_until(read_response, f"{daemon.name} answers {command}").splitlines()
    return {words[0]: words[-1] for words in map(str.split, lines)}


def test_pmc_reads_the_data_sets_of_a_tree(network):
    grandmaster = start_daemon(network, "grandmaster", "grandmaster")
    relay = start_daemon(network, "relay", "relay", [grandmaster])
    radio = start_daemon(network, "radio", "radio", [relay])
    radio_identity = radio.wait_for_status(state="locked")["identity"]
    grandmaster_identity = grandmaster.get_status()["identity"]
    expected_responses = [
        (grandmaster, "DEFAULT_DATA_SET", {"clockClass": "6", "slaveOnly": "0"}),
        (grandmaster, "PORT_DATA_SET", {"portState": "MASTER"}),
        (radio, "DEFAULT_DATA_SET", {"clockIdentity": radio_identity, "slaveOnly": "1"}),
        (radio, "CURRENT_DATA_SET", {"stepsRemoved": "2"}),
        (radio, "PARENT_DATA_SET", {"parentPortIdentity": relay.get_status()["identity"] + "-1"}),
        (radio, "PARENT_DATA_SET", {"grandmasterIdentity": grandmaster_identity}),
        (radio, "TIME_PROPERTIES_DATA_SET", {"currentUtcOffset": "37", "ptpTimescale": "1"}),
        (radio, "PORT_DATA_SET", {"portState": "SLAVE", "logSyncInterval": "-4"}),
        (radio, "TIME_STATUS_NP", {"gmPresent": "true", "gmIdentity": grandmaster_identity}),
        (radio, "DOMAIN", {"domainNumber": "44"}),
    ]
    for daemon, name, expected in expected_responses:
        assert run_pmc(daemon, f"GET {name}").items() >= expected.items()


def test_pmc_and_synctreectl_give_the_same_class_in_holdover(network):
    grandmaster = start_daemon(network, "grandmaster", "grandmaster")
    clients = [start_daemon(network, role, role, [grandmaster]) for role in ("relay", "radio")]
    for client in clients:
        (source,) = client.wait_for_status(state="locked")["sources"]
        parent = run_pmc(client, "GET PARENT_DATA_SET")
        assert source["priority2"] == int(parent["grandmasterPriority2"])
        assert source["clock_accuracy"] == int(parent["gm.ClockAccuracy"], 16)
        assert source["local_priority"] == 128 and source["flags"]["time_traceable"]
    grandmaster.stop()
    for client in clients:
        client.wait_for_status(parent=None, clock_class=135)
        assert run_pmc(client, "GET PARENT_DATA_SET")["gm.ClockClass"] == "135"


def test_set_is_refused_and_the_socket_survives_a_crash(network):
    grandmaster = start_daemon(network, "grandmaster", "grandmaster")
    grandmaster.stop(signal.SIGKILL)
    grandmaster.start()
    assert "MANAGEMENT_ERROR_STATUS" in run_pmc(grandmaster, "SET PRIORITY2 1")
    assert run_pmc(grandmaster, "GET PRIORITY2")["priority2"] == "128"
