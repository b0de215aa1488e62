"""Runs the capacity benchmark's overload cases at a size that any machine sustains."""

import json
import subprocess

import pytest


@pytest.mark.parametrize("path_options", [[], ["--udp"]], ids=["default", "udp"])
def test_full_relay_denies_excess_clients_and_serves_its_grantees(source_directory, path_options):
    command = [source_directory / "bench/capacity/run", "overload", *path_options]
    options = ["--clients=50", "--duration-s=2", "--flood-rate-hz=2000"]
    results = json.loads(subprocess.check_output(command + options, timeout=300))

    for name, result in results.items():
        assert result["granted_count"] == 50, name
        assert result["invalid_reply_count"] == 0, name
        assert result["min_client_ratio"] > 0.5, name
        assert not result["lost_lock"], name
    assert results["twice_capacity"]["denial_count"] >= 50
    assert results["grant_flood"]["flood_request_count"] >= 2000
    assert results["neighbour_failure"]["denial_count"] == 0


def test_relay_grants_generated_clients_that_sign_with_derived_keys(source_directory):
    command = [source_directory / "bench/capacity/run", "footprint", "--authentication=derived"]
    options = ["--clients=50", "--duration-s=1"]
    result = json.loads(subprocess.check_output(command + options, timeout=300))

    assert result["granted_count"] == 50
    assert result["invalid_reply_count"] == 0
