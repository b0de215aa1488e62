"""Opens report.html in headless Chromium."""

import itertools
import re
import signal
import time

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from chromium import start_chromium
from harness import format_toml, wait_until
from lab_commands import SCENARIO_DIRECTORY, simulate_scenario
from test_live_run import LiveRun

CRASHES: list[dict] = [
    {"at_s": 160, "action": "crash", "nodes": ["gm-a"], "duration_s": 40},
    {"at_s": 250, "action": "crash", "nodes": ["hub-1"]},
]


@pytest.fixture(scope="module")
def browser():
    with start_chromium() as driver:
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


def get_rows(browser, selector):
    return [get_texts(row, "td") for row in find_elements(browser, f"{selector} tbody tr")]


def press_keys(browser, *keys):
    webdriver.ActionChains(browser).send_keys(*keys).perform()


def wait_for_text(browser, selector, text):
    wait_until(lambda: text in get_texts(browser, selector)[0], f"{selector} shows {text}")


def wait_for_crash(browser, index):
    wait_for_text(browser, "#trees", f"Before, at {CRASHES[index]['at_s']} s")
    assert find_elements(browser, "#tree-selector")[0].get_property("selectedIndex") == index


def select_crash(browser, index):
    Select(find_elements(browser, "#tree-selector")[0]).select_by_index(index)
    wait_for_crash(browser, index)


def test_page_shows_the_verdict_and_every_chart(browser, open_report):
    report = open_report("faults/paused-relay.toml")
    assert get_texts(browser, "#verdict") == ["PASS"]
    assert get_texts(browser, ".promise.pass strong") == list(report["violations"])
    assert get_texts(browser, ".metric strong")[1] == f"{report['max_abs_error_ns']} ns"
    assert len(find_elements(browser, "#error-chart .event-start")) == len(report["events"])
    assert len(find_elements(browser, "#events tbody tr")) == len(report["events"])
    series_counts = {"error": 4, "lock": 1, "node": 2, "depth": 3, "bound": 3, "stability": 3}
    for chart, series_count in series_counts.items():
        assert len(find_elements(browser, f"#{chart}-chart .series")) == series_count

    chart = find_elements(browser, "#error-chart svg")[0]
    webdriver.ActionChains(browser).move_to_element(chart).perform()
    assert "worst error" in get_texts(browser, "#error-chart .readout")[0]


@pytest.mark.parametrize("budget_ns, expected_text", [(5000, "5 µs"), (20_000_000, "20 ms")])
def test_error_chart_marks_the_phase_budget(browser, open_report, budget_ns, expected_text):
    open_report("demo.toml", phase_budget_ns=budget_ns)
    assert f"phase budget {expected_text}" in get_texts(browser, "#error-chart text")


def test_trees_show_the_selected_fault(browser, open_report):
    open_report("metro.toml", event=CRASHES)
    for index, event in enumerate(CRASHES):
        select_crash(browser, index)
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


def test_page_explains_the_violation_of_a_relay(browser, open_report):
    report = open_report("known-failures/small-own-ramp-ends-during-pause.toml")
    assert report["max_any_node_error_ns"] > 40 * report["max_abs_error_ns"]
    assert get_texts(browser, ".metric strong")[0].endswith(" µs")
    assert get_texts(browser, ".metric small")[0] == "relay-0-b"
    finding, _, chain, *faults = get_texts(browser, "#node-context dd")
    assert finding.startswith("relay-0-b: frequency violation at 228.7 s")
    assert re.fullmatch(r"relay-0-b \(holdover, has lost its parent\) → gm-. \(locked\)", chain)
    assert faults == [
        "1: frequency_ramp relay-0-b, from 158.7 s to 218.7 s (recently undone)",
        "2: pause relay-0-b, from 213.9 s to 228.9 s (active)",
    ]
    assert "10 µs" in get_texts(browser, "#node-chart text")
    assert "no violations" in get_texts(browser, "#excused-note")[0]


def test_page_names_a_step_that_was_undone_long_before_and_rounds_values(browser, open_report):
    step = {"action": "phase_step", "nodes": ["relay"], "step_ns": 20.123456789}
    open_report(
        "minimal.toml", duration_s=120, warmup_s=90, event=[step | {"at_s": 0, "duration_s": 50}]
    )
    selector = Select(find_elements(browser, "#node-section select")[0])
    labels = [option.text for option in selector.options]
    selector.select_by_visible_text(next(label for label in labels if "error of a radio" in label))
    wait_for_text(browser, "#node-context", "phase_step relay, from 0 s to 50 s (undone earlier)")
    assert get_rows(browser, "#events")[0][4] == "step_ns = 20.1235"
    assert re.fullmatch(
        r"exchanges [\d.]{1,5} × radio_rate_hz", get_texts(browser, ".metric small")[4]
    )


def test_simultaneous_faults_list_their_own_radios(browser, open_report):
    events = [
        {"at_s": 160, "action": "pause", "nodes": ["radio-1-0"], "duration_s": 20},
        {"at_s": 160, "action": "crash", "nodes": ["edge-0"], "duration_s": 90},
    ]
    pause, crash = open_report("metro.toml", event=events)["events"]
    assert pause["relock_count"] == 1
    assert crash["relock_count"] >= 6
    assert [name for name, _ in get_rows(browser, "#outages")] == ["radio-1-0"]
    find_elements(browser, "#events button")[1].send_keys(Keys.ENTER)
    wait_for_text(browser, "#outages", "radio-single-0")
    find_elements(browser, "#radio-filter")[0].send_keys("single-1")
    [(name, duration)] = get_rows(browser, "#outages")
    assert name == "radio-single-1"
    assert 88 < float(duration.removesuffix(" s")) < 120


def test_page_names_the_relay_below_which_no_radio_locked(browser, open_report):
    partition = {"at_s": 0, "action": "partition", "nodes": ["edge-0"]}
    open_report("metro.toml", event=[partition])
    find_elements(browser, "#never-locked summary")[0].send_keys(Keys.ENTER)
    assert get_rows(browser, "#never-locked") == [
        ["edge-0", "hub-0, over link fibre", "2 radios\nradio-single-0, radio-single-1"]
    ]


def test_conformance_finds_the_one_bad_radio_among_many(browser, open_report):
    step = {"at_s": 300, "action": "frequency_step", "nodes": ["radio-0-0"], "step_ppb": 6000}
    report = open_report("metro.toml", duration_s=350, radio_scale=4, event=[step])
    assert max(point["mtie_ns"] for point in report["stability"]) < 5000, "it is not sampled"
    error, filtered, packet_selected, mtie = get_rows(browser, "#conformance")
    for row in (error, filtered, mtie):
        assert (row[1], row[4]) == ("fail", "radio-0-0")
    assert packet_selected[:2] == [
        "max|pktSelected2wayTE|\nG.8271.2, point C, 40 of 40 radios",
        "pass",
    ]


def test_back_and_reload_restore_the_selector_and_the_trees(browser, open_report):
    open_report("metro.toml", event=CRASHES)
    url = browser.current_url
    select_crash(browser, 1)
    browser.get("about:blank")
    for navigate, index in [(browser.back, 1), (browser.back, 0), (browser.forward, 1)]:
        navigate()
        wait_for_crash(browser, index)
    browser.refresh()
    wait_for_crash(browser, 1)
    browser.get(f"{url}#fault=99&finding=x")
    wait_for_crash(browser, 0)


def test_keyboard_reads_every_chart_and_tree(browser, open_report):
    open_report("metro.toml", event=CRASHES)
    for svg in find_elements(browser, "svg"):
        for _ in range(10):
            if browser.switch_to.active_element != svg:
                press_keys(browser, Keys.TAB)
        assert browser.switch_to.active_element == svg
        texts = []
        for key in (Keys.HOME, Keys.ARROW_RIGHT, Keys.END):
            press_keys(browser, key)
            texts += get_texts(browser, "svg:focus + .readout")
        assert len(set(texts)) == 3


def test_narrow_window_has_no_overflow_or_colliding_labels(browser, open_report):
    metrics = {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        step = {"at_s": 161, "action": "phase_step", "nodes": ["radio-0-0"], "step_ns": 1e9}
        open_report("metro.toml", duration_s=900, event=[*CRASHES, step])
        assert browser.execute_script("return document.documentElement.scrollWidth") == 390
        boxes = browser.execute_script(
            "return [...document.querySelectorAll('text')].map(e => e.getBoundingClientRect())"
        )
    finally:
        browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
    assert len(boxes) > 50
    for pair in itertools.combinations(boxes, 2):
        assert any(
            max(box[start] for box in pair) >= min(box[end] for box in pair)
            for start, end in [("left", "right"), ("top", "bottom")]
        )


@pytest.mark.parametrize("stall_s, exit_status, verdict", [(0, 0, "pass"), (5, 3, "void")])
def test_page_of_a_live_run(browser, network, tmp_path, stall_s, exit_status, verdict):
    run = LiveRun(network, tmp_path, duration_s=20, warmup_s=15)
    if stall_s > 0:
        run.process.send_signal(signal.SIGSTOP)
        time.sleep(stall_s)
        run.process.send_signal(signal.SIGCONT)
    run.wait_for_exit(exit_status)
    browser.get((tmp_path / "report.html").as_uri())
    assert get_texts(browser, "#verdict") == [verdict.upper()]
    assert ("Void: " in get_texts(browser, "#warnings")[0]) == (verdict == "void")
    assert ("held" in get_texts(browser, ".promise span")) == (verdict == "pass")
    assert get_texts(browser, ".check")[0] == verdict
    assert len(find_elements(browser, "#node-chart .series")) == 2
    assert browser.get_log("browser") == []
