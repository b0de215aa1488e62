"""Writes the Prometheus configuration, scrape targets and alert rules of a fleet."""

import os

import yaml

from .config_text import CONFIG_HEADER
from .installation import DATA_DIRECTORY
from .plan import Plan
from .transaction import Transaction

PROMETHEUS_CONFIG_PATH = "prometheus/prometheus.yml"
TARGETS_PATH = "prometheus/targets.json"
# The default of `scrape_radios` is true up to this count. Each radio has about 100 series.
MAX_SCRAPED_RADIO_COUNT = 100
DEFAULT_LISTEN_ADDRESS = "127.0.0.1:9320"
SCRAPE_INTERVAL_S = 10
# For the scrapes of `serve`, each of which starts a refresh if none is running.
FLEET_INTERVAL_MS = 2000
# The single-node rules read many series of every node, which delays the page's queries.
NODE_RULE_INTERVAL = "1m"
# The single-node rules that fire below a cause too. The incident rules replace them.
SYMPTOM_ALERT_NAMES = {
    "SynctreeDown",
    "SynctreeNotLocked",
    "SynctreeBoundOverBudget",
    "SynctreeReferenceLost",
    "SynctreeDisputed",
    "SynctreeSourceUnusable",
    "SynctreeParentFlapping",
    "SynctreeSurveyIncomplete",
    "SynctreeAssuranceUnknown",
}


def format_endpoint(address: str, port: int) -> str:
    return f"[{address}]:{port}" if ":" in address else f"{address}:{port}"


def format_rules() -> str:
    fleet_groups, node_groups = (
        yaml.safe_load((DATA_DIRECTORY / name).read_text())["groups"]
        for name in ("fleet-alerts.yml", "synctree-alerts.yml")
    )
    for group in node_groups:
        group["interval"] = NODE_RULE_INTERVAL
        group["rules"] = [
            rule for rule in group["rules"] if rule["alert"] not in SYMPTOM_ALERT_NAMES
        ]
    return CONFIG_HEADER + yaml.safe_dump({"groups": fleet_groups + node_groups}, sort_keys=False)


def format_prometheus_config(
    fleet_endpoint: str | None = DEFAULT_LISTEN_ADDRESS, scrape_interval_s: int = SCRAPE_INTERVAL_S
) -> str:
    half_interval = f"{scrape_interval_s * 500}ms"
    node_job = {
        "job_name": "synctree",
        "scrape_interval": f"{scrape_interval_s}s",
        "scrape_timeout": half_interval,
        "file_sd_configs": [{"files": ["targets.json"]}],
    }
    fleet_job = {
        "job_name": "synctree-fleet",
        "scrape_interval": f"{min(scrape_interval_s * 500, FLEET_INTERVAL_MS)}ms",
        "static_configs": [{"targets": [fleet_endpoint]}],
    }
    config = {
        "global": {"evaluation_interval": half_interval},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [node_job, fleet_job] if fleet_endpoint else [node_job],
    }
    return yaml.safe_dump(config, sort_keys=False)


def is_scraping_radios(plan: Plan) -> bool:
    radio_count = sum(
        node.role == "radio" and not node.third_party for node in plan.inventory.values()
    )
    return plan.classes.document.get("scrape_radios", radio_count <= MAX_SCRAPED_RADIO_COUNT)


def list_target_notices(plan: Plan) -> list[str]:
    """Returns a notice if the default removes the radios from the directory's targets."""
    path = plan.directory / TARGETS_PATH
    if "scrape_radios" in plan.classes.document or not path.is_file():
        return []
    if b'"planned_role": "radio"' not in path.read_bytes() or is_scraping_radios(plan):
        return []
    return [
        f"Prometheus no longer scrapes the radios: there are over {MAX_SCRAPED_RADIO_COUNT}, and "
        "their parents report their state. Set scrape_radios = true to keep their series."
    ]


def write_prometheus_files(plan: Plan, transaction: Transaction) -> list[str]:
    """Returns the notices for the operator."""
    notices, has_radios = list_target_notices(plan), is_scraping_radios(plan)
    # The inventory admits no text that JSON would have to escape.
    targets = [
        f'{{"targets": ["{format_endpoint(*plan.get_metrics_endpoint(node))}"], '
        f'"labels": {{"node": "{name}", "planned_role": "{node.role}"}}}}'
        for name, node in plan.inventory.items()
        if (has_radios or node.role != "radio") and not node.third_party
    ]
    transaction.write_file(TARGETS_PATH, f"[{', '.join(targets)}]")
    transaction.write_file("prometheus/alerts.yml", format_rules())
    # This file does not depend on the plan, and an operator adds `alerting` to it.
    config_path = plan.directory / PROMETHEUS_CONFIG_PATH
    if not os.path.lexists(config_path) or config_path.lstat().st_size == 0:
        transaction.write_file(PROMETHEUS_CONFIG_PATH, format_prometheus_config())
    return notices
