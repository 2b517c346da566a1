"""A study needs one round of approval, and survives a cancel, an outage and new data."""

import json

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import Cluster, until
from e2e.settings import amend
from known_issues.study import Study, snps

ASSAYS = [f"assay{k}" for k in range(24)]
SITES = "abcdefg"


@pytest.fixture
def study(tmp_path):
    """Each assay lacks up to three people. Sites a to d have the ancestry `afr`, and a and b have `sas`."""
    study = Study(tmp_path, snps(12), sites=len(SITES), people=400)
    random, table, row = study.random, study.table, study.table.index
    table["age"] = random.normal(55, 8, len(row)).round(1)
    groups = [study.at("abcd") & (row % 3 == 0), study.at("ab") & (row % 3 == 1)]
    table["ancestry"] = np.select(groups, ["afr", "sas"], "eur")
    table["smoker"] = np.where(study.at("ab"), row % 2, 0)
    for k, name in enumerate(ASSAYS):
        table[name] = study.normal()
        table.loc[random.choice(row, k % 4, replace=False), name] = np.nan
    for name in ["ldl", "hdl", "crp"]:
        table[name] = np.where(random.random(len(row)) < 0.15, np.nan, study.normal())
    table["partial"] = np.where(study.at("g"), np.nan, study.normal())
    table.loc[5, "partial"] = 400
    return study


@pytest.fixture
def cluster(study, tmp_path):
    with Cluster(study.write(), tmp_path / "state", register="age") as cluster:
        cluster.down()
        for site in SITES:
            amend(cluster.config(f"{site}-gateway"), delegate_consent=False)
        cluster.up()
        yield cluster


def submit(cluster, name, rows, *words):
    path = cluster.state.parent / f"{name}.csv"
    path.write_text("\n".join(["name,pheno,stratum,covar", *rows]))
    words = ("--name", name, "--covar", "age", "--site-intercepts", "--json", *words)
    return json.loads(cluster.run("study", "submit", path, *words, check=False).stdout)


def outcome(cluster, name):
    done = cluster.as_approver("study", "wait", name, "--json", check=False)
    return {scan["name"]: scan for scan in json.loads(done.stdout)["scans"]}


def states(cluster, name):
    return {row: scan["state"] for row, scan in outcome(cluster, name).items()}


def take_one_round(cluster, name):
    """The approver signs once. Then each site that has been asked consents once, the last site first."""
    outcome(cluster, name)
    cluster.as_approver("study", "approve", name, "--reason", "minute 3", "--few-people")
    outcome(cluster, name)
    commands = [("history", "consent", "--config", cluster.config(f"{it}-gateway")) for it in SITES]
    asked = [it for it in commands if json.loads(cluster.run(*it, "--json").stdout)["requests"]]
    for command in reversed(asked):
        cluster.run(*command, "--study", name)
        outcome(cluster, name)


PANEL = [f"{name},{name},," for name in ASSAYS]


def test_a_panel_of_nearly_the_same_people_takes_one_round(cluster):
    submit(cluster, "panel", PANEL)
    assert list(states(cluster, "panel").values()).count("held") == 18
    take_one_round(cluster, "panel")
    assert not [
        it["reason"] for it in outcome(cluster, "panel").values() if it["state"] != "complete"
    ]


def test_a_panel_of_the_same_people_takes_none(study, cluster):
    submit(cluster, "panel", PANEL, "--same-people")
    people = study.table[ASSAYS].notna().all(axis=1).sum()
    scans = outcome(cluster, "panel").values()
    assert {(scan["state"], scan["people"]) for scan in scans} == {("complete", people)}


PAPER = [
    "ldl,ldl,,",
    "ldl-afr,ldl,ancestry=afr,",
    "hdl-afr,hdl,ancestry=afr,",
    "ldl-sas,ldl,ancestry=sas,",
    "hdl-smoking,hdl,,smoker",
    "partial,partial,,",
]
VERDICTS = {"ldl": "complete", "ldl-sas": "refused", "hdl-smoking": "refused"}


def test_a_dry_run_lists_all_that_one_round_then_covers(cluster):
    dry = {it["name"]: it for it in submit(cluster, "paper", PAPER, "--dry-run")["verdicts"]}
    submit(cluster, "paper", PAPER)
    for scans in dry, outcome(cluster, "paper"):
        assert all(scan["state"] == VERDICTS.get(row, "held") for row, scan in scans.items())
        assert "The sites concerned are a,b,c,d" in scans["ldl-afr"]["reason"]
        assert all(f"{it} check" in scans["partial"]["reason"] for it in ["pair", "outlier"])
        assert "smoker is not shared" in scans["hdl-smoking"]["reason"]
    take_one_round(cluster, "paper")
    after = states(cluster, "paper")
    assert all(state == VERDICTS.get(row, "complete") for row, state in after.items()), after

    # The consents cover another trait of that stratum, but not another stratum of those sites.
    submit(cluster, "next", ["crp-afr,crp,ancestry=afr,"])
    assert states(cluster, "next") == {"crp-afr": "complete"}
    other = cluster.submit("--pheno", "crp", "--stratum", "ancestry=afr", "--keep-if", "age<58")
    assert "share check" in cluster.outcome(other)["reason"]


def test_a_study_is_cancelled_and_resumed_as_one_and_outlasts_an_outage(cluster):
    rows, timeout = ["ldl,ldl,,", "hdl,hdl,,"], ("--site-timeout", "2s")
    cluster.kill("c-gateway")
    for name in ["kept", "cancelled"]:
        submit(cluster, name, rows, *timeout)
    alone = cluster.submit("--pheno", "crp", *timeout)
    for name in ["kept", "cancelled"]:
        assert set(states(cluster, name).values()) == {"incomplete"}
    assert cluster.outcome(alone)["state"] == "incomplete"
    cluster.run("study", "cancel", "cancelled")
    cluster.start("c-gateway")
    until(lambda: set(states(cluster, "kept").values()) == {"complete"}, "the study to go on")
    assert set(states(cluster, "cancelled").values()) == {"cancelled"}
    assert cluster.scan_status(alone)["state"] == "incomplete"
    cluster.run("study", "resume", "cancelled")
    assert set(states(cluster, "cancelled").values()) == {"complete"}


def test_a_rerun_after_a_withdrawal_takes_one_round(study, cluster):
    submit(cluster, "first", ["y,y,,", "ldl,ldl,,", "ldl-afr,ldl,ancestry=afr,"])
    take_one_round(cluster, "first")
    before = outcome(cluster, "first")
    person = np.flatnonzero((study.table.ancestry == "afr") & study.table.ldl.notna())[0]
    study.file("withdrawn.txt").write_text(f"{study.ids()[person]}\n")
    ids = [cluster.run("study", "rerun", "first", "--as", "second", "--json").stdout for _ in "12"]
    assert ids[0] == ids[1]
    assert all("history rebuild" in it["reason"] for it in outcome(cluster, "second").values())
    take_one_round(cluster, "second")
    for row, scan in outcome(cluster, "second").items():
        assert (scan["state"], scan["model"]) == ("complete", before[row]["model"])
        assert scan["people"] == before[row]["people"] - 1


def test_a_rerun_finds_its_variants_in_a_longer_list(tmp_path):
    study = Study(tmp_path, [*snps(8, "1"), *snps(8, "2")])
    new = [it for at, it in enumerate(study.dosages) if at in (0, 8)]
    later = {variant: study.dosages.pop(variant) for variant in new}
    path = tmp_path / "plan.csv"
    path.write_text(
        "name,pheno,region,condition\nall,y,,\nsecond,y,2,\n"
        "part,y,2:1003000-1004000,\ngiven,y,1,1:1002000:G:A\n"
    )
    with Cluster(study.write(), tmp_path / "state", policy="none") as cluster:
        cluster.run("study", "submit", path, "--name", "first")
        before = {row: cluster.results(it["id"]) for row, it in outcome(cluster, "first").items()}
        cluster.down()
        study.dosages = dict(sorted({**study.dosages, **later}.items()))
        study.write()
        cluster.up()
        cluster.run("study", "rerun", "first", "--as", "again")
        after = {row: cluster.results(it["id"]) for row, it in outcome(cluster, "again").items()}
    for row, gained in {"all": 2, "second": 1, "part": 0, "given": 1}.items():
        old, rows = (pd.read_csv(it[row], sep="\t", index_col="ID") for it in (before, after))
        assert len(rows) == len(old) + gained
        pd.testing.assert_frame_equal(rows.loc[old.index], old, check_dtype=False)
