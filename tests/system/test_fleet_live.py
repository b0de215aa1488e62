"""synctree-fleet with real daemons, Prometheus and Chromium."""

import json
import os
import re
import signal
import socket
import struct
import subprocess
import urllib.parse
from pathlib import Path

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

from chromium import get_text, start_chromium, wait_for_text
from fleet_commands import HEADER, SYNCTREE_FLEET, run_plan
from harness import (
    SOURCE_DIRECTORY,
    SYNCTREECTL,
    SYNCTREED,
    allocate_address,
    run_command,
    wait_until,
)
from monitoring import fetch_http


def test_planned_configurations_lock_with_authentication(network):
    rows = "gm,grandmaster,127.0.0.2,,host,\nradio,radio,127.0.0.3,gm,host,loopback"
    classes = 'timestamping = "kernel"\nphase_budget_ns = 1e6\nscrape_radios = false\n'
    classes += "[oscillator.host]\n[link.loopback]"
    run_plan(network.directory, f"{HEADER}\n{rows}", classes, expected_status=1)
    prefix = network.create_loopback_namespace()
    paths = {name: network.directory / f"plan/configs/{name}.toml" for name in ("gm", "radio")}
    for name, path in paths.items():
        with path.open("a") as config:
            config.write(f'[paths]\nclock_page = "{name}.clock"\ncontrol_socket = "{name}.sock"\n')
        network.start_process(*prefix, SYNCTREED, "--config", path)
        wait_until(path.with_suffix(".sock").exists, f"{name} opens its control socket")
    run_command(SYNCTREECTL, "--config", paths["gm"], "reference", "renew", "--duration-s", 600)
    run_command(SYNCTREECTL, "--config", paths["radio"], "wait-locked")


@pytest.mark.parametrize("cooling_kelvin", [20, 200], ids=["proven", "capped"])
def test_commissioning_a_live_tree_keeps_the_lock(tmp_path, cooling_kelvin):
    options = ["--relays=2", "--radios=4", "--duration-s=180", "--scrape-interval-s=2"]
    options.append(f"--cooling-kelvin={cooling_kelvin}")
    command = [SOURCE_DIRECTORY / "bench/fleet/run", "commission", f"--output={tmp_path}/tree"]
    output = run_command(*command, *options, "--floor-window-s=20", timeout_s=400).stdout
    assert "Commissioned 9 of 9 surveyed links." in output
    result = json.loads(output.splitlines()[-1])
    is_capped = cooling_kelvin == 200
    assert (result["capped_link_count"] > 0) == ("keep a capped survey" in output) == is_capped
    assert result["max_slack_ns"] < (2000 if is_capped else 1000)


def test_killed_apply_resumes_each_kind_of_change_without_a_loss_of_lock(tmp_path):
    command = [SOURCE_DIRECTORY / "bench/fleet/run", "operate", f"--output={tmp_path}/tree"]
    output = run_command(*command, "--relays=2", "--radios=4", timeout_s=400).stdout
    results = json.loads(output.splitlines()[-1])
    assert len(results) == 10 and all(result["command_count"] for result in results.values())


@pytest.fixture
def browser():
    with start_chromium() as driver:
        yield driver


def test_demo_page_names_one_cause_and_works_by_keyboard_at_390_px(network, browser):
    endpoint = f"{allocate_address()}:19320"
    demo = network.start_process(
        SYNCTREE_FLEET, "demo", "--listen", endpoint, stdout=subprocess.PIPE
    )
    page_url, alerts_url = (demo.stdout.readline().split()[-1] for _ in range(2))
    alerts_location = urllib.parse.urlsplit(alerts_url)
    metrics = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    browser.get(page_url)
    wait_for_text(browser, "#verdict", "Healthy", 60)

    wait_for_text(browser, "#incidents", "hill does not answer", 90)
    wait_for_text(browser, "#incidents", "3 radios not locked\n1 radio locked")
    assert get_text(browser, "#verdict") == "1 incident"
    assert get_text(browser, "#radios td").startswith("hill-radio")

    def list_firing_alerts():
        reply = fetch_http(alerts_location.hostname, alerts_location.port, alerts_location.path)
        alerts = json.loads(reply)["data"]["alerts"]
        return [alert["labels"].get("node") for alert in alerts if alert["state"] == "firing"]

    assert wait_until(list_firing_alerts, "an alert fires") == ["hill"]

    def press_keys(*keys):
        ActionChains(browser).send_keys(*keys).perform()

    press_keys(Keys.TAB, Keys.TAB, Keys.ENTER, Keys.TAB, Keys.ENTER)
    wait_for_text(browser, '#tree [aria-current="true"]', "hill-radio-1")
    press_keys(Keys.TAB, "TOWN-RADIO")
    wait_for_text(browser, "#tree", "8 matching nodes")
    browser.back()
    wait_for_text(browser, '#tree [aria-current="true"]', "hill-radio-1")
    assert browser.execute_script("return document.documentElement.scrollWidth") <= 390

    wait_for_text(browser, "#verdict", "Healthy", 70)
    slider = browser.find_element(By.ID, "time-slider")
    slider.send_keys(Keys.LEFT * 7)
    wait_for_text(browser, "#incidents", "hill does not answer")
    assert get_text(browser, "#snapshot-time").startswith("Past")
    slider.send_keys(Keys.HOME)
    wait_for_text(browser, "#warnings", "no data for 19 nodes")
    assert browser.get_log("browser") == []

    demo.terminate()
    demo.wait()
    wait_for_text(browser, "#warnings", "The page is out of date")


def test_demo_says_that_a_killed_daemon_ends_it_and_keeps_the_log(network, browser):
    command = [SYNCTREE_FLEET, "demo", "--listen", f"{allocate_address()}:19320"]
    environment = os.environ | {"TMPDIR": str(network.directory)}
    demo = network.start_process(*command, stdout=subprocess.PIPE, env=environment)
    browser.get(demo.stdout.readline().split()[-1])
    wait_for_text(browser, "#warnings", "Killing one of its daemons ends it")
    (log_path,) = network.directory.glob("*/lab.log")
    (run_directory,) = re.findall("Run directory: (.*)", log_path.read_text())
    with socket.socket(socket.AF_UNIX) as client:
        socket_path = f"{run_directory}/hill/control"
        wait_until(lambda: client.connect_ex(socket_path) == 0, "hill opens its control socket")
        (pid,) = struct.unpack_from(
            "i", client.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        )
    os.kill(pid, signal.SIGKILL)
    assert demo.wait(120) != 0
    paths = re.findall(r"/\S+/hill\S*\w", demo.stdout.read())
    assert paths and all(Path(path).exists() for path in paths)
