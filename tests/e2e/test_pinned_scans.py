"""A scan keeps the model and the data with which it began, whatever its sites have kept on disk.

Each scan begins on one privacy group while the other is away, and so stops with some rows refused.
When it is resumed, it needs a second plan. The returning group has only its present files, so the
first group must not use what it has kept, and the returning one must not go on alone.
"""

import shutil
from pathlib import Path

import numpy as np
import pytest
from oracle import read_results

from .cluster import SMALL_GROUPS, Cluster, synth, until
from .cohorts import edit_phenotypes, read_phenotypes, write_phenotypes

REDUCE = ["--on-site-loss", "reduce", "--site-timeout", "10s"]
EDITED = {
    "trait": "--pheno edited_trait",
    "people": "--pheno blanked_trait",
    "covariate": "--pheno height --covar edited_covariate",
    "labels": "--pheno bmi --cat-covar edited_label",
    "offsets": "--pheno adjusted --offsets step1",
}
OTHERS = {
    # The other group has a level of its own, so the two plans have different columns.
    "unedited": "--pheno disease --cat-covar label",
    "linear": "--pheno count_here --model linear",
    "miscoded": "--pheno count_here",
    "logistic": "--pheno count_elsewhere",
}


def write_offsets(folder, seed):
    ids, random = read_phenotypes(folder)["IID"], np.random.default_rng(seed)
    lines = [["FID_IID", *(f"{id_}_{id_}" for id_ in ids)]]
    lines += [[number, *random.normal(size=len(ids)).round(3)] for number in range(1, 24)]
    (folder / "step1_1.loco").write_text("".join(" ".join(map(str, it)) + "\n" for it in lines))
    (folder / "step1_pred.list").write_text("adjusted step1_1.loco\n")


def add_columns(cluster, present):
    random = np.random.default_rng(1)

    def edit(site, table):
        size = len(table)
        for name in ("edited_trait", "blanked_trait", "edited_covariate", "adjusted"):
            table[name] = random.normal(size=size).round(4)
        table["edited_label"] = random.choice(["p", "q"], size)
        table["label"] = random.choice(["p", "q"] if site in present else ["a", "p", "q"], size)
        table["count_here"] = random.integers(0, 5 if site in present else 2, size)
        table["count_elsewhere"] = random.integers(0, 2 if site in present else 5, size)
        return table

    edit_phenotypes(cluster.data, edit)
    for seed, folder in enumerate(sorted((cluster.data / "sites").iterdir())):
        write_offsets(folder, seed)


def edit_site(folder):
    table = read_phenotypes(folder)
    table["edited_trait"] /= 100
    table.loc[::10, "blanked_trait"] = np.nan
    table["edited_covariate"] += 1
    table["edited_label"] = table["edited_label"].map({"p": "q", "q": "p"})
    write_phenotypes(folder, table)
    write_offsets(folder, 99)


def resume(cluster, scans):
    for id_ in scans.values():
        cluster.run("scan", "resume", id_)
    return {name: cluster.outcome(id_) for name, id_ in scans.items()}


@pytest.mark.parametrize(
    "policy, loss", [("standard", "disk"), ("none", "cancel"), ("none", "nothing")]
)
def test_a_second_plan_has_the_model_and_the_data_of_the_first(tmp_path, policy, loss):
    data = synth(tmp_path / "data", sites=6, people=4000, variants=200)
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, policy=policy) as cluster:
        present, away = cluster.status()["groups"]
        add_columns(cluster, present)
        cluster.confirm_columns(OTHERS["linear"].split())
        cluster.kill(f"{away[0]}-gateway")
        models = {**EDITED, **OTHERS}
        scans = {name: cluster.submit(*model.split(), *REDUCE) for name, model in models.items()}
        begun = {name: cluster.outcome(id_) for name, id_ in scans.items()}
        for status in begun.values():
            assert status["state"] == "incomplete" and status["published"] > 0, status

        folder = data / "sites" / present[0]
        original = shutil.copytree(folder, tmp_path / "original")
        edit_site(folder)
        kept = Path(cluster.node(name=f"{present[0]}-gateway")["state_dir"], "columns")
        if loss == "disk":
            shutil.rmtree(kept)
        elif loss == "cancel":
            for id_ in scans.values():
                cluster.run("scan", "cancel", id_)
            until(lambda: not any(kept.iterdir()), "the deletion of what the site kept")
        cluster.start(f"{away[0]}-gateway")
        until(lambda: cluster.run("traits", check=False).returncode == 0, "the site's return")

        resumed = resume(cluster, scans)
        for name in EDITED:
            status = resumed[name]
            assert status["state"] == "incomplete", (name, status)
            assert status["published"] == begun[name]["published"], name
            assert "can join it only together with those" in status["reason"], (name, status)
            assert present[0] in status["reason"] and "since the scan began" in status["reason"]
        assert resumed["unedited"]["state"] == resumed["linear"]["state"] == "complete", resumed
        rows = read_results(cluster.results(scans["linear"]))
        assert {row["METHOD"] for row in rows if row["STATUS"] == "OK"} == {"OLS"}
        for name, model in ("logistic", "logistic"), ("miscoded", "linear"):
            status = resumed[name]
            assert status["state"] == "failed" and f"began with a {model} model" in status["reason"]
            assert status["published"] == begun[name]["published"]

        for name in ("phenotypes.tsv", "step1_1.loco"):
            shutil.copy(original / name, folder)
        for name, status in resume(cluster, {name: scans[name] for name in EDITED}).items():
            assert status["state"] == "complete", (name, status)
            cluster.run("verify", cluster.results(scans[name]))
