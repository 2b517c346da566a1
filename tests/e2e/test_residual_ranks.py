"""`--rint-residuals` matches numpy's least squares and scipy's ranks, and is checked like any trait."""

import textwrap
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from known_issues.study import Study
from oracle import Model, compare_model
from scipy import stats

from .cluster import NO_ADMISSION, Cluster
from .test_python import PRELUDE, Analyst

WITHDRAWN = [1, 2]


def write(folder):
    study = Study(folder, sites=4)
    table, random = study.table, study.random
    table["pc"] = np.where(random.random(len(table)) < 0.05, np.nan, study.normal())
    table["smoker"] = random.choice(["never", "former", "current"], len(table))
    table["batch"] = [f"{site}{random.integers(6)}" for site in study.home]
    table["local"] = np.where(study.at("b"), study.normal(), np.nan)
    table["case"] = (table.y > 0) * 1
    effects = 0.05 * table.age + table.pc.fillna(0) + (table.smoker == "never") + study.at("c")
    table["y"] = (np.exp(table.y) + effects).round(3)
    # These two tie.
    columns = ["y", "age", "pc", "smoker", "batch"]
    table.loc[11, columns] = table.loc[10, columns]
    study.write()
    study.file("withdrawn.txt").write_text("\n".join(table.IID[WITHDRAWN]))
    table.loc[WITHDRAWN, "y"] = np.nan
    return study


def problems(study, path, model, is_kept=True):
    """Compares an export with the pooled fit of a column that is ranked here."""
    study.table["ranks"] = np.nan
    for site in study.sites:
        table = study.table[study.at(site) & is_kept].dropna(axis=1, how="all")
        numeric = [name for name in [*model.covar, *model.site_covar] if name in table]
        table = table.dropna(subset=["y", *numeric])
        dummies = [
            pd.get_dummies(table[name]) for name in [*model.cat_covar, *model.site_cat_covar]
        ]
        design = np.column_stack([np.ones(len(table)), table[numeric], *dummies]).astype(float)
        residuals = table.y - design @ np.linalg.lstsq(design, table.y, rcond=1e-10)[0]
        ranks = stats.rankdata(residuals.round(10))
        study.table.loc[table.index, "ranks"] = stats.norm.ppf((ranks - 0.5) / len(table))
    model = replace(model, pheno="ranks", site_intercepts=True)
    return compare_model(study.accept(), model, path).problems


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    study = write(tmp_path_factory.mktemp("residuals"))
    with Cluster(study.data, study.folder / "state", NO_ADMISSION) as cluster:
        yield study, cluster


@pytest.mark.parametrize(
    "model",
    [
        Model("y", []),
        Model("y", ["age", "pc"]),
        Model("y", ["age"], cat_covar=["smoker"], site_covar=["local"], site_cat_covar=["batch"]),
    ],
)
def test_the_ranks_of_residuals_give_the_pooled_fit(consortium, model):
    study, cluster = consortium
    results = cluster.scan(*model.arguments(), "--rint-residuals", "--keep-if", "age<65")
    assert not problems(study, results, model, study.table.age < 65)
    assert problems(study, results, model)


def test_a_study_and_python_have_the_option(consortium, tmp_path):
    study, cluster = consortium
    (tmp_path / "plan.csv").write_text("name,pheno,rint-residuals\nranked,y,yes\nplain,y,no\n")
    script = """
        study = consortium.submit_study("plan.csv", name="ranks", covar=["age"], no_site_intercepts=True)
        models = {name: status.model for name, status in study.wait().items()}
        assert "rint_residuals" in models["ranked"] and "rint" not in models["plain"], models
        study.export("out")
        scan = consortium.submit("y", covar=["age"], rint_residuals=True)
        scan.wait()
        assert scan.to_pandas().BETA.equals(study.scans()["ranked"].to_pandas().BETA)
    """
    Analyst(cluster, tmp_path).run("python", "-c", PRELUDE + textwrap.dedent(script))
    assert not problems(study, tmp_path / "out/ranked.tsv", Model("y", ["age"]))
    assert any("rint_residuals" in path.read_text() for path in tmp_path.glob("out/ranked*.json"))


@pytest.mark.parametrize(
    "words, cause",
    [("--pheno case", "is for quantitative traits"), ("--pheno y --offsets run", "rint(TRAIT)")],
)
def test_what_cannot_be_ranked(consortium, words, cause):
    words = ("scan", "submit", *words.split(), "--rint-residuals", "--dry-run")
    done = consortium[1].run(*words, check=False)
    assert done.returncode != 0 and cause in done.stderr, done.stderr


def test_ranks_that_differ_at_one_site_are_held(tmp_path):
    """Only site b has `local`, so the second scan's ranks differ from the first's only there."""
    study, words = write(tmp_path), ("--pheno", "y", "--covar", "age", "--rint-residuals")
    with Cluster(study.data, tmp_path / "state", {"min_group_size": 100}) as cluster:
        assert not problems(study, cluster.scan(*words), Model("y", ["age"]))
        cluster.scan(*words)
        status = cluster.outcome(cluster.submit(*words, "--site-covar", "local"))
        assert status["state"] == "held" and "the trait y is the same" in status["reason"], status
