"""Runs a study on a local cluster, and plays the approver and the sites' operators."""

import csv
import json
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pandas as pd
from e2e.cluster import Cluster
from e2e.settings import amend

Scan = dict[str, str]
Status = dict[str, Any]

STUDY = "paper"
REGISTERED = "age,sex,PC1-PC10,batch"
COMMON_OPTIONS = ["--site-covar", "PC1-PC10", "--site-cat-covar", "batch"]
MAX_ROUNDS = 12
TIMEOUT_S = 1800


@dataclass
class Outcome:
    """What became of a study. Each table is by the scans' names."""

    # The reason for each hold, before anybody stepped in.
    first_holds: dict[str, str]
    steps: Counter[str] = field(default_factory=Counter)
    # Each round is a sitting of the approver, followed by the sites' consents.
    rounds: int = 0
    statuses: dict[str, Status] = field(default_factory=dict)
    # The rows of each scan that has an estimate, indexed by the variants' numbers.
    rows: dict[str, pd.DataFrame] = field(default_factory=dict)


def read_plan() -> list[Scan]:
    with Path(__file__).with_name("plan.csv").open() as file:
        return list(csv.DictReader(file))


def run(data: Path, folder: Path, plan: list[Scan], program: Path, **options: object) -> Outcome:
    """Submits the `plan` to a new cluster in `folder`. It approves and consents until nothing moves.

    The `options` go to `cofit local up`.
    """
    folder.mkdir()
    pd.DataFrame(plan).to_csv(folder / "plan.csv", index=False)
    options = {"register": REGISTERED, **options}
    with Cluster(data, folder / "state", {}, program, TIMEOUT_S, **options) as cluster:
        # A local cluster's sites leave their consent to the approver, which real ones do not.
        cluster.down()
        for config in gateway_configs(cluster):
            amend(config, delegate_consent=False)
        cluster.up()
        cluster.run("study", "submit", folder / "plan.csv", "--name", STUDY, *COMMON_OPTIONS)
        statuses = wait(cluster)
        outcome, before = Outcome(first_holds=holds(statuses)), None
        while holds(statuses) not in ({}, before) and outcome.rounds < MAX_ROUNDS:
            before = holds(statuses)
            outcome.steps += approve(cluster)
            wait(cluster)
            outcome.steps += consent(cluster)
            outcome.rounds += 1
            statuses = wait(cluster)
        outcome.statuses = statuses
        for name, status in statuses.items():
            if status["state"] == "complete" and status["estimates"] > 0:
                table = pd.read_csv(cluster.results(status["id"]), sep="\t")
                outcome.rows[name] = table.set_index(table.ID.str[1:].astype(int))
    return outcome


def gateway_configs(cluster: Cluster) -> list[Path]:
    return sorted(cluster.state.glob("config/*-gateway.toml"))


def wait(cluster: Cluster) -> dict[str, Status]:
    done = cluster.as_approver("study", "wait", STUDY, "--json", check=False)
    return {scan["name"]: scan for scan in json.loads(done.stdout)["scans"]}


def holds(statuses: dict[str, Status]) -> dict[str, str]:
    return {name: it["reason"] for name, it in statuses.items() if it["state"] == "held"}


def approve(cluster: Cluster) -> Counter[str]:
    """Approves every hold of the study that the approver has been shown."""
    command = ("study", "approve", STUDY, "--reason", "agreed", "--few-people", "--json")
    done = cluster.as_approver(*command, check=False)
    return Counter({"study approvals": int(bool(json.loads(done.stdout)["approved"]))})


def consent(cluster: Cluster) -> Counter[str]:
    """Gives the consent of each site that has been asked for any."""
    steps: Counter[str] = Counter()
    for config in gateway_configs(cluster):
        command = ("history", "consent", "--config", config)
        if json.loads(cluster.run(*command, "--json").stdout)["requests"]:
            cluster.run(*command, "--study", STUDY)
            steps["site consents"] += 1
    return steps
