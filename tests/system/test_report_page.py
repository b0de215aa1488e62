"""Opens report.html in headless Chromium."""

import os
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from harness import format_toml
from lab_commands import SCENARIO_DIRECTORY, simulate_scenario

CHROMIUM_ARGUMENTS = [
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND",
    "--window-size=1280,1800",
]


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    # Chromium does not start as root with its sandbox enabled.
    for argument in CHROMIUM_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    with webdriver.Chrome(
        service=Service(shutil.which("chromedriver") or "chromedriver"), options=options
    ) as driver:
        yield driver


@pytest.fixture
def open_report(browser, tmp_path):
    def simulate_and_open(base, name="scenario", **keys):
        path = tmp_path / f"{name}.toml"
        path.write_text(format_toml({"extends": SCENARIO_DIRECTORY / base, **keys}))
        report = simulate_scenario(path, tmp_path, expected_status=None)
        browser.get((tmp_path / "report.html").as_uri())
        return report

    yield simulate_and_open
    # Script errors and blocked external resources appear in this log.
    assert browser.get_log("browser") == []


def find_elements(browser, selector):
    return browser.find_elements(By.CSS_SELECTOR, selector)


def get_texts(browser, selector):
    return [element.text for element in find_elements(browser, selector)]


def test_page_shows_the_verdict_and_every_chart(browser, open_report):
    report = open_report("faults/paused-relay.toml")
    assert get_texts(browser, "#verdict") == ["PASS"]
    assert get_texts(browser, ".promise.pass strong") == list(report["violations"])
    assert get_texts(browser, ".metric strong")[0] == f"{report['max_abs_error_ns']} ns"
    assert len(find_elements(browser, "#error-chart .event-start")) == len(report["events"])
    assert len(find_elements(browser, "#events tbody tr")) == len(report["events"])
    for chart, series_count in {"error": 4, "lock": 1, "depth": 3, "stability": 2}.items():
        assert len(find_elements(browser, f"#{chart}-chart .series")) == series_count

    chart = find_elements(browser, "#error-chart svg")[0]
    webdriver.ActionChains(browser).move_to_element(chart).perform()
    assert "worst error" in get_texts(browser, "#error-chart .readout")[0]


@pytest.mark.parametrize("budget_ns, expected_text", [(5000, "5 µs"), (20_000_000, "20 ms")])
def test_error_chart_marks_the_phase_budget(browser, open_report, budget_ns, expected_text):
    open_report("demo.toml", phase_budget_ns=budget_ns)
    assert f"phase budget {expected_text}" in get_texts(browser, "#error-chart text")


def test_trees_show_the_selected_fault(browser, open_report):
    events: list[dict] = [
        {"at_s": 160, "action": "crash", "nodes": ["gm-a"], "duration_s": 40},
        {"at_s": 250, "action": "crash", "nodes": ["hub-1"]},
    ]
    open_report("metro.toml", event=events)
    for index, event in enumerate(events):
        Select(find_elements(browser, "#tree-selector")[0]).select_by_index(index)
        before, after = find_elements(browser, "#trees figure")
        assert find_elements(before, ".stopped, .changed") == []
        [tooltip] = find_elements(after, ".stopped title")
        assert tooltip.get_attribute("textContent").startswith(f"{event['nodes'][0]}: stopped")
        assert find_elements(after, ".changed") != []


def test_page_of_30000_radios_stays_small(browser, open_report, tmp_path):
    crash = {"at_s": 9, "action": "crash", "nodes": ["gm-a"]}
    open_report("carrier.toml", duration_s=10, warmup_s=0, event=[crash])
    assert "30,000 radios" in get_texts(browser, "header")[0]
    assert len(find_elements(browser, "#trees circle")) == 2 * 402
    assert len(find_elements(browser, "*")) < 5000
    assert (tmp_path / "report.html").stat().st_size < 500_000


def test_page_lists_violations_and_broken_limits(browser, open_report):
    report = open_report("controls/undeclared-asymmetry.toml")
    assert get_texts(browser, "#verdict") == ["FAIL"]
    assert get_texts(browser, ".promise.fail strong") == ["bound", "accuracy"]
    assert report["first_violations"][0]["detail"] in get_texts(browser, "#violations td")
    markers = find_elements(browser, "#error-chart .violation-marker")
    assert len(markers) == len(report["first_violations"])
    assert "link.asymmetric.declared.max_asymmetry_ns" in get_texts(browser, "#warnings")[0]


def test_page_marks_a_relock_that_the_end_of_the_run_truncates(browser, open_report):
    crash = {"at_s": 160, "action": "crash", "nodes": ["radio-*"], "duration_s": 1}
    report = open_report("metro.toml", duration_s=161.5, event=[crash | {"power_cycle": True}])
    assert report["events"][0]["unfinished_relock_count"] == report["radio_count"]
    assert f"{report['radio_count']} unfinished at the end" in get_texts(browser, ".metric small")
    assert "disk = kept, power_cycle = true" in get_texts(browser, "#events td")
    assert get_texts(browser, "#events td")[-1].startswith("≥ 0.4")


def test_page_renders_a_run_in_which_no_radio_locks(browser, open_report):
    open_report("metro.toml", duration_s=1)
    assert get_texts(browser, "#error-chart") == ["No radio locked."]


def test_markup_in_a_scenario_stays_text(browser, open_report):
    name = "<img src=missing> & <!--<script>"
    pattern = "gm-[a</script><img>]"
    event = {"at_s": 1, "action": "pause", "nodes": [pattern]}
    open_report("metro.toml", name, duration_s=2, event=[event])
    assert get_texts(browser, "#scenario-name") == [name]
    assert pattern in get_texts(browser, "#events td")
    assert find_elements(browser, "img") == []
