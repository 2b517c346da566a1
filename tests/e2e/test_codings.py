"""`--coding` and `--case-freq` match statsmodels, plink2 and numpy, wherever results are read."""

import subprocess
import textwrap

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from known_issues.study import FIELDS, Study, snps, variant_id, write_records
from oracle.fill import filled

from .browser import Browser, login_link
from .cluster import NO_ADMISSION, Cluster
from .test_python import PRELUDE, Analyst

CODINGS = {"dominant": lambda d: np.minimum(d, 1), "recessive": lambda d: np.maximum(d - 1, 0)}
FREQUENCIES = ["ALT_FREQ_CASES", "ALT_FREQ_CONTROLS"]
VARIANTS = snps(60)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    """Either allele is the rarer. Dosages are hard calls, codes or floats, and some are missing."""
    study = Study(tmp_path_factory.mktemp("codings"), VARIANTS, sites=5, people=1200)
    random, size = study.random, len(study.home)
    for k, variant in enumerate(VARIANTS):
        dosages = random.binomial(2, [0.3, 0.12, 0.5, 0.75, 0.88][k % 5], size) * 1.0
        if k % 3:
            noisy = dosages + random.normal(0, 0.2, size) * (random.random(size) < 0.3)
            dosages = noisy.clip(0, 2).round([3, 5][k % 3 - 1])
        dosages[(random.random(size) < 0.02) & (k % 4 in (1, 3))] = np.nan
        dosages[study.at("b") & (k % 4 > 1)] = np.nan
        study.dosages[variant] = dosages
    study.table["y"] += study.dosages[VARIANTS[0]] == 2
    study.table["case"] = np.where(random.random(size) < 0.05, np.nan, study.table.y > 1)
    with Cluster(study.accept().folder, study.folder / "state", NO_ADMISSION) as cluster:
        yield study, cluster


def scan(cluster, pheno, *words):
    path = cluster.scan("--pheno", pheno, "--covar", "age", *words)
    return pd.read_csv(path, sep="\t", index_col="ID")


@pytest.mark.parametrize("coding", CODINGS)
@pytest.mark.parametrize(
    "model", ["y", "y --site-intercepts", "case", "case --site-intercepts", "case --full-newton"]
)
def test_a_coding_gives_the_pooled_fit(consortium, model, coding):
    (study, cluster), (pheno, *words) = consortium, model.split()
    rows, kept = scan(cluster, pheno, *words, "--coding", coding), study.table[pheno].notna()
    table = study.table[kept]
    intercepts = pd.get_dummies(study.home[kept]) if "intercepts" in model else np.ones(len(table))
    sites = study.home[kept] if "intercepts" in model else None
    for variant, dosages in study.dosages.items():
        x = np.column_stack([filled(CODINGS[coding](dosages[kept]), sites), table.age, intercepts])
        y, row = table[pheno].to_numpy(), rows.loc[variant_id(variant)]
        fit = sm.OLS(y, x).fit() if pheno == "y" else sm.Logit(y, x).fit(disp=0, tol=1e-12)
        assert [row.BETA, row.SE] == pytest.approx([fit.params[0], fit.bse[0]], abs=1e-6), row
    unchanged = ["N", "N_CALLED", "ALT_FREQ"]
    assert rows[unchanged].equals(scan(cluster, pheno, *words)[unchanged])


@pytest.mark.parametrize("coding", CODINGS)
def test_a_coding_means_what_it_does_in_plink2(consortium, coding, tmp_path):
    study, cluster = consortium
    whole = {v: list(map(str, d)) for v, d in study.dosages.items() if not np.isnan(d).any()}
    write_records(tmp_path / "all.vcf.gz", study.table.IID, whole, {"DS": FIELDS["DS"]})
    study.table.to_csv(tmp_path / "all.tsv", sep="\t", index=False, na_rep="NA")
    words = "--vcf all.vcf.gz dosage=DS --pheno all.tsv --pheno-name y --covar-name age --threads 1"
    command = [
        "plink2",
        *words.split(),
        "--memory",
        "700",
        "--glm",
        coding,
        "hide-covar",
        "omit-ref",
    ]
    subprocess.run(command, cwd=tmp_path, check=True)
    (path,) = tmp_path.glob("*.glm.linear")
    theirs, ours = (
        pd.read_csv(path, sep="\t", index_col="ID"),
        scan(cluster, "y", "--coding", coding),
    )
    assert len(theirs) == len(whole)
    # plink2 keeps dosages to 1 in 16,384.
    assert np.allclose(ours.loc[theirs.index, ["BETA", "SE"]], theirs[["BETA", "SE"]], atol=2e-5)


@pytest.mark.parametrize("coding", ["additive", "recessive"])
def test_frequencies_are_right_to_one_allele_a_site(consortium, coding):
    study, cluster = consortium
    rows, kept = scan(cluster, "case", "--coding", coding, "--case-freq"), study.table.case.notna()
    for variant, dosages in study.dosages.items():
        is_exact = np.all(dosages % 1 == 0)
        for status, name in zip([1, 0], FREQUENCIES):
            chosen = filled(dosages[kept])[study.table.case[kept] == status]
            alleles = rows.loc[variant_id(variant), name] * 2 * len(chosen)
            assert abs(alleles - chosen.sum()) < (0.01 if is_exact else len(study.sites))
            # A fraction would give the number of cases at a site that lacks the variant.
            assert status == 0 or abs(alleles - round(alleles)) < 0.01
    assert rows.drop(columns=FREQUENCIES).equals(scan(cluster, "case", "--coding", coding))


def test_other_models_round_the_cases_alike(consortium):
    first = scan(consortium[1], "case", "--case-freq")
    second = scan(consortium[1], "case", "--case-freq", "--site-intercepts")
    # The fill differs only where a site lacks some of its calls, and not all or none.
    is_alike, is_whole = np.arange(len(first)) % 2 == 0, first.N == first.N_CALLED
    assert first.ALT_FREQ_CASES[is_alike].equals(second.ALT_FREQ_CASES[is_alike])
    assert first.loc[is_whole, FREQUENCIES].equals(second.loc[is_whole, FREQUENCIES])


def test_a_study_and_python_have_the_options(consortium, tmp_path):
    cluster = consortium[1]
    plan = "name,pheno,coding,case-freq\nr,case,recessive,yes\nd,y,dominant,no\na,case,,\n"
    (tmp_path / "plan.csv").write_text(plan)
    script = """
        study = consortium.submit_study("plan.csv", name="codings", covar=["age"])
        assert "coding recessive" in study.wait()["r"].model
        study.export("out")
        scan = consortium.submit("case", covar=["age"], coding="recessive", case_freq=True)
        scan.wait()
        rows = scan.to_pandas()
        assert rows.ALT_FREQ_CASES.notna().all() and rows.equals(study.scans()["r"].to_pandas())
    """
    Analyst(cluster, tmp_path).run("python", "-c", PRELUDE + textwrap.dedent(script))
    alone = {"r": "case --coding recessive --case-freq", "d": "y --coding dominant", "a": "case"}
    for name, words in alone.items():
        together = pd.read_csv(tmp_path / f"out/{name}.tsv", sep="\t", index_col="ID")
        assert together.equals(scan(cluster, *words.split()))


def test_a_lookup_gives_each_rows_coding(consortium, tmp_path):
    cluster, codings = consortium[1], ["additive", "dominant", "recessive"]
    scans = [cluster.submit("--pheno", "y", "--coding", coding) for coding in codings]
    for scan_id in scans:
        cluster.wait(scan_id)
    (tmp_path / "known.txt").write_text(pd.read_csv(cluster.results(scans[0]), sep="\t").ID[0])
    cluster.run("lookup", tmp_path / "known.txt", "--out", tmp_path / "known.tsv")
    found = pd.read_csv(tmp_path / "known.tsv", sep="\t", dtype=str).set_index("SCAN")
    assert list(found.CODING[scans]) == codings


def test_exports_and_the_page_have_the_coding_and_the_frequencies(consortium, tmp_path):
    cluster = consortium[1]
    scan_id = cluster.submit("--pheno", "case", "--coding", "recessive", "--case-freq")
    assert not cluster.outcome(scan_id)["notices"]
    rows = pd.read_csv(cluster.results(scan_id), sep="\t")
    for kind, name in {"tsv": "a.tsv", "parquet": "a.parquet", "ssf": "b.tsv.gz"}.items():
        words = ("--format", kind, "--out", tmp_path / name, "--assembly", "GRCh38")
        cluster.run("scan", "results", scan_id, *words)
        cluster.run("verify", tmp_path / name)
    assert pd.read_csv(tmp_path / "b.tsv.gz", sep="\t")[FREQUENCIES].equals(rows[FREQUENCIES])
    assert "coding: recessive" in (tmp_path / "b.tsv.gz-meta.yaml").read_text()
    with Browser(tmp_path) as browser:
        browser.driver.get(login_link(cluster, scan_id))
        browser.wait_for("body", "coding recessive")
        assert f"{rows.ALT_FREQ_CASES[0]:.3f}" in browser.wait_for("#loci", "In cases")
        browser.search(rows.ID[7])
        assert f"{rows.ALT_FREQ_CONTROLS[7]:.3f}" in browser.wait_for("#chosen", "In controls")


@pytest.mark.parametrize(
    "words, cause",
    [
        ("--pheno y --case-freq", "is for binary traits"),
        ("--pheno case --model linear --case-freq", "is for binary traits"),
        ("--pheno y --coding dominant --info", "describes additive dosages"),
    ],
)
def test_what_the_options_cannot_combine_with(consortium, words, cause):
    done = consortium[1].run("scan", "submit", *words.split(), "--dry-run", check=False)
    assert done.returncode != 0 and cause in done.stderr, done.stderr
