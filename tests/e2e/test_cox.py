"""`--model cox` gives the pooled fit wherever results are read, and keeps the disclosure rules."""

import textwrap

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from known_issues.study import variant_id
from oracle.fill import filled

from .browser import Browser, login_link
from .cluster import NO_ADMISSION, SMALL_GROUPS, Cluster
from .cohorts import declare, write_sexes
from .survival import AUTOSOMAL, ON_X, PooledCox, at_risk, cohort
from .test_python import PRELUDE, Analyst

COX = ("--model", "cox", "--pheno", "chd", "--time", "age_out")
DELAYED = (*COX, "--entry", "age_in", "--covar", "y")


def start(study, rules):
    data = study.accept().folder
    for site in study.sites:
        folder = data / "sites" / site
        write_sexes(folder / "sexes.tsv", study.ids(site), study.table.sex[study.at(site)] == 1)
        declare(folder, sex="sexes.tsv", haploid_ds="0-2")
    return Cluster(data, study.folder / "state", rules)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    """Site e has no events, site b lacks half of the variants, and some values are missing."""
    study = cohort(tmp_path_factory.mktemp("cox"), [900, 700, 600, 500, 300])
    table, random, size = study.table, study.random, len(study.home)
    for k, dosages in enumerate(study.dosages.values()):
        dosages[(random.random(size) < 0.02) & (k % 2 == 1)] = np.nan
        dosages[study.at("b") & (k % 4 > 1) & (k != 30)] = np.nan
    table.loc[study.at("e"), "chd"] = 0
    for name in "chd", "age_in", "age_out":
        table.loc[random.random(size) < 0.02, name] = np.nan
    table.loc[random.random(size) < 0.06 * study.at("a"), "age_in"] = table.age_out
    table["ward"] = np.where((table.chd == 1) & (random.random(size) < 0.2), "acute", "other")
    with start(study, NO_ADMISSION) as cluster:
        yield study, cluster


def scan(cluster, *words):
    return pd.read_csv(cluster.scan(*words), sep="\t", index_col="ID")


@pytest.mark.parametrize(
    "model",
    [
        "",
        "--covar y --entry age_in",
        "--covar y --entry age_in --full-newton",
        "--covar y --entry age_in --site-covar pc --site-cat-covar batch",
        "--covar y --x-males 0/1 --males sex=1 --build b38",
        "--covar y --site-cat-covar ward",
        "--covar y --cat-covar ward",
        "--covar y --coding dominant",
        f"--covar y --test wald --condition {variant_id(AUTOSOMAL[0])}",
    ],
)
def test_every_row_is_the_pooled_fit(consortium, model):
    study, cluster = consortium
    rows = scan(cluster, *COX, *model.split())
    table = at_risk(study.table.assign(site=study.home), "age_in" if "entry" in model else None)
    columns = [table[["y"] if model else []]]
    if "site-covar" in model:
        own = [table.pc, table.batch == "p", table.batch == "q"]
        columns += [column * (table.site == site) * 1.0 for column in own for site in "abcd"]
    if "ward" in model:
        groups = [table.site == site for site in "abcd"] if "site-cat" in model else [1]
        columns += [(table.ward == "acute") * group * 1.0 for group in groups]
    if "condition" in model:
        columns.append(study.dosages[AUTOSOMAL[0]][table.index])
        assert rows.STATUS.iloc[0] == "COLLINEAR"
    pooled = PooledCox(table, np.column_stack(columns))
    # Site e has no event, so all of its people who were followed count without weight.
    start = study.table.age_in if "entry" in model else -np.inf
    people = (
        len(table) + (study.at("e") & (start < study.table.age_out) & study.table.chd.notna()).sum()
    )
    assert set(zip(rows.N, rows.N_CASES, rows.SITES)) == {(people, table.chd.sum(), "a,b,c,d,e")}
    assert "NO_CONVERGENCE" not in set(rows.STATUS)
    rows = rows[rows.STATUS == "OK"]
    assert len(rows) > 20 if "coding" in model else len(rows) > 41 and "LOGF" in set(rows.METHOD)
    for variant, dosages in study.dosages.items():
        if variant_id(variant) in rows.index:
            coded = dosages[table.index].clip(0, 1 if "coding" in model else 2)
            genotype = filled(coded, table.site)
            if variant in ON_X and "x-males" in model:
                genotype = genotype / np.where(table.sex == 1, 2, 1)
            row, (method, beta, se, chisq) = rows.loc[variant_id(variant)], pooled.fit(genotype)
            assert row.METHOD == method, row
            assert [row.BETA, row.SE] == pytest.approx([beta, se], abs=1e-6), row
            root = abs(beta / se) if "wald" in model else chisq**0.5
            assert row.CHISQ**0.5 == pytest.approx(root, abs=2e-5, rel=1e-5), row


def test_statsmodels_agrees(consortium):
    study, cluster = consortium
    rows, table = scan(cluster, *DELAYED), at_risk(study.table.assign(site=study.home), "age_in")
    for variant in AUTOSOMAL[:5]:
        x = np.column_stack([filled(study.dosages[variant][table.index], table.site), table.y])
        # In statsmodels, people are already at risk at the time of their entry.
        options = {"status": table.chd, "entry": table.age_in + 0.01, "strata": table.site}
        fit = sm.PHReg(table.age_out, x, **{k: v.to_numpy() for k, v in options.items()})
        row = rows.loc[variant_id(variant)]
        fit = fit.fit(start_params=[round(row.BETA), 0.5])
        assert [row.BETA, row.SE] == pytest.approx([fit.params[0], fit.bse[0]], abs=1e-6)


def test_a_study_and_python_give_the_rows_of_lone_scans(consortium, tmp_path):
    cluster = consortium[1]
    plan = "name,pheno,model,time,entry\nc,chd,cox,age_out,age_in\nl,chd,,,\n"
    (tmp_path / "plan.csv").write_text(plan)
    script = """
        study = consortium.submit_study("plan.csv", name="survival", covar=["y"], no_site_intercepts=True)
        assert "model cox; time age_out; entry age_in" in study.wait()["c"].model
        study.export("out")
        scan = consortium.submit("chd", covar=["y"], model="cox", time="age_out", entry="age_in")
        scan.wait()
        assert scan.to_pandas().equals(study.scans()["c"].to_pandas())
    """
    Analyst(cluster, tmp_path).run("python", "-c", PRELUDE + textwrap.dedent(script))
    for name, words in {"c": DELAYED, "l": ("--pheno", "chd", "--covar", "y")}.items():
        together = pd.read_csv(tmp_path / f"out/{name}.tsv", sep="\t", index_col="ID")
        assert together.equals(scan(cluster, *words))


def test_a_row_does_not_depend_on_its_batch(consortium):
    numbers = ["BETA", "SE", "CHISQ"]
    some = scan(consortium[1], *DELAYED, "--region", "1:1003000-1021000")[numbers]
    assert len(some) == 19 and some.equals(scan(consortium[1], *DELAYED).loc[some.index, numbers])


def test_exports_the_report_and_the_page_name_the_model(consortium, tmp_path):
    cluster = consortium[1]
    scan_id = cluster.submit(*DELAYED)
    notices = "\n".join(cluster.outcome(scan_id)["notices"])
    assert "site a has people whose age_out is not after age_in" in notices
    assert "site e has no weight in the fit" in notices
    for kind, name in {"tsv": "a.tsv", "parquet": "a.parquet", "ssf": "b.tsv.gz"}.items():
        words = ("--format", kind, "--out", tmp_path / name, "--assembly", "GRCh38")
        cluster.run("scan", "results", scan_id, *words)
        cluster.run("verify", tmp_path / name)
    metadata = (tmp_path / "b.tsv.gz-meta.yaml").read_text()
    assert all(it in metadata for it in ("model: cox", "time: age_out", "log hazard ratio"))
    cluster.run("scan", "report", scan_id, "--out", tmp_path / "report.html")
    assert ">cox<" in (tmp_path / "report.html").read_text()
    with Browser(tmp_path) as browser:
        browser.driver.get(login_link(cluster, scan_id))
        browser.wait_for("body", "model cox")


@pytest.mark.parametrize(
    "words, cause",
    [
        ("--pheno chd --model cox", "needs --time"),
        ("--pheno chd --time age_out", "add --model cox"),
        ("--pheno y --model cox --time age_out", "other than 0 and 1"),
        ("--pheno chd --model cox --time rint(age_out)", "no expression"),
        ("--pheno chd --model cox --time age_ouy", "age_ouy"),
        (" ".join(COX) + " --entry age_out", "the same column"),
        (" ".join(COX) + " --firth all", "cannot be combined with --firth"),
        (" ".join(COX) + " --polygenic", "cannot be combined with --polygenic"),
        (" ".join(COX) + " --heterogeneity", "cannot be combined with --heterogeneity"),
    ],
)
def test_what_the_model_cannot_combine_with(consortium, words, cause):
    done = consortium[1].run("scan", "submit", *words.split(), "--dry-run", check=False)
    assert done.returncode != 0 and cause in done.stderr, done.stderr


def test_a_model_without_an_exact_fit_fails(consortium):
    status = consortium[1].outcome(consortium[1].submit(*COX, "--covar", "age_out"))
    assert status["state"] == "failed" and "order of the events" in status["reason"], status


@pytest.fixture(scope="module")
def guarded(tmp_path_factory):
    """The standard policy, after one scan. Each further pair of times is aimed at site a."""
    study = cohort(tmp_path_factory.mktemp("guarded"), [700] * 5)
    table, here = study.table, study.at("a")
    victim = at_risk(table.assign(site=study.home), "age_in").query("chd == 0").index[0]
    # Each power changes every time at every site, and no order.
    for power, name in enumerate(["same", "later", "absent", "alone", "flat", "apart"], 11):
        for end in "in", "out":
            table[f"{name}_{end}"] = (table[f"age_{end}"] ** (power / 10)).round(4)
    table.loc[victim, "later_out"] += 20
    table.loc[victim, "absent_in"] = table.absent_out[victim]
    # At these sites, the people without an event are in the first risk set and in no other.
    for name, site in ("alone", "a"), *(("flat", other) for other in "bcde"):
        entry, time, events = f"{name}_in", f"{name}_out", study.at(site) & (table.chd == 1)
        table.loc[events, entry], first = table[time] - 0.01, table[time][events].min()
        table.loc[study.at(site) & ~events, [entry, time]] = first - 1, first
    table.loc[~here & (table.sex == 1), ["apart_in", "apart_out"]] += 1000
    table.loc[victim, "alone_out"] = table.alone_out.max()
    table.loc[~here & (table.sex == 1) & (table.chd == 0), ["alone_out", "flat_out"]] = np.nan
    table["shifted_in"], table["shifted_out"] = table.age_in + here, table.age_out + here
    with start(study, SMALL_GROUPS) as cluster:
        cluster.scan(*DELAYED)
        yield cluster


def with_times(name):
    return *COX[:4], "--covar", "y", "--time", f"{name}_out", "--entry", f"{name}_in"


def test_another_scale_of_time_and_a_logistic_scan_are_admitted(guarded):
    assert scan(guarded, *with_times("same")).equals(scan(guarded, *DELAYED))
    guarded.scan("--pheno", "chd", "--covar", "y", "--site-intercepts")


@pytest.mark.parametrize(
    "times, column",
    [
        ("shifted", "shifted_out"),
        ("later", "martingale residual"),
        ("alone", "martingale residual"),
        ("flat", "martingale residual"),
        ("absent", "who is analysed"),
    ],
)
def test_times_that_single_out_a_site_or_a_person_are_held(guarded, times, column):
    status = guarded.outcome(guarded.submit(*with_times(times)))
    assert status["state"] == "held" and column in status["reason"], status


def test_a_covariate_that_varies_within_the_risk_sets_of_one_site_is_refused(guarded):
    status = guarded.outcome(guarded.submit(*with_times("apart"), "--covar", "sex"))
    assert status["state"] == "refused" and "at risk together" in status["reason"], status
