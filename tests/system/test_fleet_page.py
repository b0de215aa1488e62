"""The fleet page in headless Chromium, on prepared series."""

import shutil
import signal
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

from chromium import get_text, start_chromium, wait_for_text
from fleet_commands import HEADER
from harness import wait_until
from monitoring import fetch_http
from recorded_fleet import PAGE_PORT, RecordedFleet


@pytest.fixture(scope="module")
def browser():
    with start_chromium() as driver:
        yield driver


@pytest.fixture
def fleet(network):
    return RecordedFleet(network)


def open_page(browser, fleet, verdict, fragment=""):
    """Returns the URL without the fragment, once the page shows `verdict`."""
    fleet.start_prometheus(range(-60, 600, 60))
    url = f"http://{fleet.start_server()}:{PAGE_PORT}/"
    browser.get(url + fragment)
    wait_for_text(browser, "#verdict", verdict)
    return url


@pytest.mark.parametrize("process_name", ["server", "prometheus"])
def test_page_is_not_healthy_while_its_data_source_hangs(browser, fleet, process_name):
    open_page(browser, fleet, "Healthy")
    process = getattr(fleet, process_name)
    process.send_signal(signal.SIGSTOP)
    try:
        causes = {
            "server": "the server does not answer",
            "prometheus": f"Prometheus at {fleet.url}",
        }
        wait_for_text(browser, "#warnings", causes[process_name], 60)
        assert get_text(browser, "#verdict") == "No data"
        assert get_text(browser, "#snapshot-time").startswith("Last data")
    finally:
        process.send_signal(signal.SIGCONT)
    wait_for_text(browser, "#verdict", "Healthy")


def test_hung_prometheus_blocks_no_request_of_many_viewers(browser, fleet):
    history_step_s = 10  # The server caches the history until the next multiple of this.
    url = open_page(browser, fleet, "Healthy")
    address, time_s = urllib.parse.urlsplit(url).hostname, int(time.time())

    def fetch_error(path):
        with pytest.raises(ConnectionError, match="status 503"):
            fetch_http(address, PAGE_PORT, path)

    fleet.prometheus.send_signal(signal.SIGSTOP)
    try:
        next_step_s = (time.time() // history_step_s + 1) * history_step_s
        wait_for_text(browser, "#warnings", "has not answered a query", 60)
        time.sleep(max(0, next_step_s - time.time()))
        paths = [
            "/api/history",
            *(f"/api/status?time={time_s - 100 - age_s}" for age_s in range(3)),
        ]
        with ThreadPoolExecutor(80) as executor:
            errors = executor.map(fetch_error, paths * 20)
            metrics = fetch_http(address, PAGE_PORT, "/metrics")
            list(errors)
        assert 'synctree_fleet_nodes{role="radio",state="locked"} 12' in metrics
        assert int(metrics.partition("\nsynctree_fleet_snapshot_age_seconds ")[2].split()[0]) >= 8
        browser.refresh()
        wait_for_text(browser, "#metrics", "12 of 12")
        assert get_text(browser, "#verdict") == "No data"
    finally:
        fleet.prometheus.send_signal(signal.SIGCONT)


def test_unmonitored_nodes_are_named_after_the_impaired_and_long_names_fit(browser, network):
    server_name, names = "g" * 64, [f"{index:02}".ljust(64, "r") for index in range(30)]
    rows = [HEADER, f"{server_name},grandmaster,192.0.2.1,,gnss,"]
    rows += [
        f"{name},radio,10.0.0.{index},{server_name},tcxo,access" for index, name in enumerate(names)
    ]
    fleet = RecordedFleet(network, "\n".join(rows))
    fleet.configs = {name: fleet.configs[name] for name in (server_name, *names[-2:])}
    fleet.reasons[names[-1]] = "bound_over_budget"
    open_page(browser, fleet, "1 incident", f"#node={names[-1]}")
    assert f"no data for 28 nodes at this time: {names[0]}" in get_text(browser, "#warnings")
    assert list_radio_rows(browser)[:3] == [names[-1], names[-2], names[0]]
    browser.execute_script(
        "for (const item of document.querySelectorAll('details')) item.open = true"
    )
    assert all(name in get_text(browser, "#incidents") for name in names[:-2])
    script = """return [...document.querySelectorAll("html, section, #radios, #tree, .scrollable")]
        .filter((item) => item.scrollWidth > item.clientWidth).map((item) => item.outerHTML)"""
    try:
        for width in (390, 1280):
            metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
            browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
            wait_until(
                lambda: browser.execute_script(script) == [], f"the page fits {width} px", 20
            )
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def list_radio_rows(browser):
    script = "return [...document.querySelectorAll('#radios td a')].map((item) => item.textContent)"
    return browser.execute_script(script)


def test_rows_keep_their_order_when_the_bounds_change(browser, fleet):
    open_page(browser, fleet, "Healthy", "#node=town-b")
    script = "return [...document.querySelectorAll('#tree a')].map((item) => item.textContent)"
    expected = list_radio_rows(browser), browser.execute_script(script)
    assert expected[0][0] == "town-radio-7"
    fleet.prometheus.terminate()
    fleet.prometheus.wait()
    fleet.bounds_s = {"town-radio-8": 2e-6}
    fleet.start_prometheus(address=fleet.address)
    wait_for_text(browser, "#tree", "bound 2")
    assert (list_radio_rows(browser), browser.execute_script(script)) == expected


def test_page_shows_alarms_and_drains(browser, fleet):
    fleet.further_series = {
        "hill-radio-1": [("synctree_alarm", ',alarm="clock_page_lost"', 1)],
        "hill": [("synctree_draining", "", 1), ("synctree_alarm", ',alarm="cannot_lock"', 0)],
    }
    open_page(browser, fleet, "1 incident", "#node=hill")
    assert get_text(browser, "#incidents") == "hill-radio-1 raises clock_page_lost"
    assert get_text(browser, "#warnings") == "hill is draining."
    assert "draining" in get_text(browser, '#tree [aria-current="true"]')


def test_tree_has_only_the_chains_and_clients_that_nodes_report(browser, fleet):
    fleet.configs["hill-radio-1"]["parent"] = [{"name": "192.0.2.22:319", "address": "192.0.2.22"}]
    fleet.configs["hill-radio-2"]["parent"] = [{"name": "192.0.2.99:319", "address": "192.0.2.99"}]
    fleet.down_nodes = ["hill-radio-3"]
    url = open_page(browser, fleet, "3 incidents", "#node=hill-radio-1")
    assert "town-b\nlocked" in get_text(browser, "#tree")
    assert "hill\nlocked" not in get_text(browser, "#tree")
    browser.get(url + "#node=hill-radio-2")
    wait_for_text(browser, "#tree", "follows 192.0.2.99:319, not in the plan")
    assert "gm-a" not in get_text(browser, "#tree")
    browser.get(url + "#node=hill")
    wait_for_text(browser, '#tree [aria-current="true"]', " 1 client")


def test_every_radio_of_a_large_incident_can_be_listed_and_found(browser, network):
    rows = [HEADER, "gm,grandmaster,192.0.2.1,,gnss,"]
    for index in range(1001, 0, -1):
        rows.append(
            f"radio-1{index - 1 or ''},radio,10.0.{index // 250}.{index % 250},gm,tcxo,access"
        )
    fleet = RecordedFleet(network, "\n".join(rows))
    fleet.down_nodes = list(fleet.configs)
    open_page(browser, fleet, "1 incident", "#search=RADIO-1")
    assert get_text(browser, "#tree a") == "radio-1"
    ActionChains(browser).send_keys(Keys.TAB, Keys.TAB, Keys.ENTER).perform()
    wait_for_text(browser, "#incidents .limit-link", "Show all 1,001")
    browser.execute_script("document.querySelector('#incidents .limit-link').click()")
    wait_until(lambda: get_text(browser, "#incidents").count("radio-1") == 1001, "all are listed")


def test_history_has_a_gap_without_scrapes_and_updates_while_focused(browser, fleet):
    time_s = int(time.time())
    for age_s in (*range(900, 600, -5), *range(480, 0, -5)):
        count = 12 if age_s == 700 else 0
        fleet.lines.append(f"synctree_fleet_unlocked_radios {count} {time_s - age_s}\n")
    open_page(browser, fleet, "Healthy")
    wait_for_text(browser, "#history-chart", "12")
    selector = """'#history-chart path[stroke="var(--holdover)"]'"""
    script = f"return document.querySelector({selector}).getAttribute('d')"
    browser.execute_script("document.querySelector('#history-chart svg').focus()")
    ActionChains(browser).send_keys(Keys.PAGE_DOWN).perform()
    path = browser.execute_script(script)
    assert path.count("M") == 2
    wait_until(lambda: browser.execute_script(script) != path, "the chart advances")
    assert "12" in get_text(browser, "#history-chart").split()
    ActionChains(browser).send_keys(Keys.RIGHT * 5).perform()
    assert get_text(browser, "#history-chart .readout") == "time -53 min"


def test_left_arrow_moves_the_slider_to_an_earlier_time_after_a_wait(browser, fleet):
    def press_left():
        browser.find_element(By.ID, "time-slider").send_keys(Keys.LEFT)
        return int(browser.current_url.partition("time=")[2])

    open_page(browser, fleet, "Healthy")
    first_time_s = press_left()
    wait_until(
        lambda: browser.execute_script("return presentSeconds") > first_time_s + 15,
        "the present advances by two steps",
    )
    assert press_left() < first_time_s


def test_bad_link_is_an_error(browser, fleet):
    url = open_page(browser, fleet, "Healthy")
    causes = {
        "time=abc": "got 'abc'",
        "time=99999999999": "time must",
        "node=nope": "no node 'nope'",
    }
    for fragment, cause in causes.items():
        browser.get(f"{url}#{fragment}")
        wait_for_text(browser, "#warnings", cause)
        assert get_text(browser, "#verdict") == "Bad link"
    browser.find_element(By.LINK_TEXT, "Show the live fleet").click()
    wait_for_text(browser, "#verdict", "Healthy")


def test_cached_moment_opens_without_prometheus(browser, fleet):
    url = open_page(browser, fleet, "Healthy")
    time_s = int(browser.execute_script("return shownSeconds")) + 1
    fleet.prometheus.terminate()
    fleet.prometheus.wait()
    browser.get("about:blank")
    browser.get(f"{url}#time={time_s}")
    wait_for_text(browser, "#metrics", "12 of 12")
    wait_for_text(browser, "#history-chart", "cannot query Prometheus")


def test_page_names_a_removed_plan_directory(browser, fleet):
    open_page(browser, fleet, "Healthy")
    shutil.move(fleet.directory / "plan", fleet.directory / "moved")
    wait_for_text(browser, "#warnings", "plan is not the --output directory")
    shutil.move(fleet.directory / "moved", fleet.directory / "plan")
    wait_for_text(browser, "#verdict", "Healthy")
