"""`--site-pcs` equals `plink2 --pca`, and the scan equals the pooled fit with those components."""

import shutil
import sqlite3
from contextlib import closing, contextmanager

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from faults.shards import WatchedSite
from known_issues.study import Study, snps, variant_id
from oracle.fill import filled
from scipy.linalg import block_diag
from scipy.stats import norm, rankdata

from .cluster import Cluster, synth, until
from .cohorts import plink2, write_phenotypes, write_vcf
from .survival import PooledCox, at_risk
from .test_python import Analyst

# The first site has more people than variants. Site e has a duplicate, whom its third PC marks.
SIZES = {"a": 1550, "b": 400, "c": 300, "d": 250, "e": 150}
VARIANTS = 1800
RARE, PATCHY = 4, 6
MODEL = ("--covar", "age", "--site-pcs", 2)
STUDY = """name\tpheno\tsite-pcs\trint-residuals
height\theight
disease\tdisease
ranks\theight\t\tyes
plain\theight\t0
"""


def draw_site(site, frequencies, rng):
    shares = rng.dirichlet([0.5] * 3, SIZES[site])
    dosages = rng.binomial(2, shares @ frequencies).astype(float)
    dosages[:, 1::6] = np.where(rng.random(dosages.shape) < 0.8, dosages, 1)[:, ::6]
    dosages[:, RARE] = rng.binomial(1, 0.04, SIZES[site])
    dosages[rng.random(SIZES[site]) < 0.02, PATCHY] = np.nan
    if site == "e":
        dosages[1] = dosages[0]
    age, noise = rng.normal(size=(2, SIZES[site]))
    liability = 2 * shares[:, 0] + 0.3 * age + noise
    table = pd.DataFrame({"IID": [f"{site}{person}" for person in range(SIZES[site])]})
    table["height"] = np.where(table.index % 50 == 9, np.nan, 170 + 5 * liability).round(3)
    table["age_out"] = 1 + table.index % 4 + (liability > 1.4)
    return table.assign(disease=1 * (liability > 1.4), age=(55 + 8 * age).round(2)), dosages


def write_genotypes(folder, ids, dosages):
    write_vcf(folder, ids, [(1000 * (1 + i), "A", "G", it) for i, it in enumerate(dosages.T)])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder, rng = tmp_path_factory.mktemp("site-pcs"), np.random.default_rng(0)
    frequencies = rng.uniform(0.25, 0.5, VARIANTS) + rng.uniform(-0.2, 0.2, (3, VARIANTS))
    sites = {site: draw_site(site, frequencies, rng) for site in SIZES}
    for site, (table, dosages) in sites.items():
        write_phenotypes(own := folder / "data/sites" / site, table)
        write_genotypes(own, table.IID, dosages)
        (own / "withdrawn.txt").touch()
    (folder / "study.tsv").write_text(STUDY)
    with Cluster(folder / "data", folder / "state", workers=2) as cluster:
        cluster.sites, cluster.folder = sites, folder
        cluster.run(
            "study", "submit", folder / "study.tsv", "--name=s", "--site-intercepts", *MODEL
        )
        cluster.run("study", "wait", "s")
        cluster.run("study", "export", "s", "--out", folder)
        cluster.pcs = {site: kept_pcs(cluster, site) for site in SIZES}
        yield cluster


def files_of(cluster, site):
    return list((cluster.state / f"state/{site}-gateway/site-pcs").glob("*"))


def kept_pcs(cluster, site):
    (path,) = files_of(cluster, site)
    layout = [("length", "u2"), ("values", "<f8", SIZES[site])]
    return np.frombuffer(path.read_bytes()[1:-32], layout)["values"].T


def read(cluster, name):
    return pd.read_csv(cluster.folder / f"{name}.tsv", sep="\t")


def assert_equal_to_plink2s(found, ids, dosages, folder):
    means, kept = np.nanmean(dosages, 0), []
    linkage = np.corrcoef(np.where(np.isnan(dosages), means, dosages).T) ** 2
    for variant in np.flatnonzero(abs(means - 1) < 0.9):
        kept += [variant] * bool((linkage[variant, kept[-100:]] <= 0.1).all())
    assert 1000 < len(kept) < 1500
    write_genotypes(folder, ids, dosages[:, kept])
    source = ("--vcf", folder / "genotypes.vcf.gz", "dosage=DS")
    plink2(*source, "--pca", 20, "meanimpute", "--out", folder / "p")
    expected = pd.read_csv(folder / "p.eigenvec", sep="\t").filter(like="PC").to_numpy()
    found = found * np.sign((found * expected).sum(0)) / len(ids) ** 0.5
    np.testing.assert_allclose(found[:, :2], expected[:, :2], rtol=0, atol=1e-5)
    # The other eigenvalues are close together, which magnifies the rounding of the mean fill.
    assert (found * expected).sum(0).min() > 1 - 1e-5


@pytest.mark.parametrize("site", "ab")
def test_the_components_equal_plink2s(cluster, site, tmp_path):
    table, dosages = cluster.sites[site]
    assert_equal_to_plink2s(cluster.pcs[site], table.IID, dosages, tmp_path)


def test_a_cox_scan_is_exact_given_the_components(cluster):
    words = "--model cox --pheno disease --time age_out --region 1:8000-20000".split()
    rows = pd.read_csv(cluster.scan(*words, *MODEL), sep="\t")
    tables = [table.assign(site=site) for site, (table, _) in cluster.sites.items()]
    table = at_risk(pd.concat(tables, ignore_index=True).rename(columns={"disease": "chd"}), None)
    pcs = block_diag(*(it[:, :2] for it in cluster.pcs.values()))[table.index]
    pooled = PooledCox(table, np.c_[table.age, pcs])
    dosages = np.vstack([it for _, it in cluster.sites.values()])[table.index, 7:20]
    for row, genotype in zip(rows.itertuples(), dosages.T, strict=True):
        assert row.N == len(table) < sum(SIZES.values())
        assert (row.BETA, row.SE) == pytest.approx(pooled.fit(genotype)[1:3], abs=1e-6)


@pytest.mark.parametrize("name", ["height", "disease", "ranks"])
def test_the_scan_is_exact_given_the_components(cluster, name):
    tables, dosages = zip(*cluster.sites.values(), strict=True)
    people = pd.concat(tables, ignore_index=True).eval("ranks = height").dropna(subset=name)
    own = block_diag(*(sm.add_constant(pcs[:, :2]) for pcs in cluster.pcs.values()))[people.index]
    design, outcome = np.c_[people.age, own], people[name].to_numpy(float, copy=True)
    for site in SIZES if name == "ranks" else ():
        here = (people.IID.str[0] == site).to_numpy()
        ranks = rankdata(sm.OLS(outcome[here], design[here][:, design[here].any(0)]).fit().resid)
        outcome[here] = norm.ppf((ranks - 0.5) / len(ranks))
    family = sm.families.Binomial() if name == "disease" else sm.families.Gaussian()
    for variant in [RARE, PATCHY, *range(0, VARIANTS, 300)]:
        dosage = pd.Series(np.concatenate([it[:, variant] for it in dosages])[people.index])
        genotype = filled(dosage, people.IID.str[0])
        fit = sm.GLM(outcome, np.c_[genotype, design], family).fit(tol=1e-10)
        found = read(cluster, name).loc[variant, ["BETA", "SE"]].tolist()
        np.testing.assert_allclose(found, [fit.params[0], fit.bse[0]], rtol=0, atol=1e-6)
    assert read(cluster, name).CHISQ.mean() < 1.1 and read(cluster, "plain").CHISQ.mean() > 5


def test_an_export_names_the_option_and_verifies(cluster):
    cluster.run("verify", cluster.folder / "height.tsv")
    assert any('"site_pcs"' in it.read_text() for it in cluster.folder.glob("height.tsv*.json"))


def test_python_takes_the_keyword_and_a_restart_computes_nothing(cluster, tmp_path):
    cluster.kill("a-gateway")
    cluster.start("a-gateway")
    found = Analyst(cluster, tmp_path).python("""
        scan = consortium.submit("height", covar="age", site_pcs=2)
        scan.wait(progress=False)
        print(json.dumps(scan.to_pandas().BETA.tolist()))
    """)
    np.testing.assert_allclose(found, read(cluster, "height").BETA, rtol=1e-12)
    assert cluster.log("a-gateway").count("begins to compute its principal") == 1


def test_a_component_that_marks_few_people_holds_the_scan(cluster):
    """Less the scan with two components, it would give nearly the duplicate's own genotypes."""
    assert (cluster.pcs["e"][:2, 2] ** 2).sum() > 0.7 * SIZES["e"]
    status = cluster.outcome(cluster.submit("--pheno", "height", "--covar=age", "--site-pcs=3"))
    assert (status["state"], status["published"]) == ("held", 0)
    assert "(site PC 3) has an extreme" in status["reason"] and "smaller number" in status["reason"]


def test_too_many_components_and_the_strict_policy_are_refused(tmp_path):
    data = synth(tmp_path / "data", sites=5, people=3000, variants=100)
    with Cluster(data, tmp_path / "state", policy="strict") as cluster:
        done = cluster.run("scan", "submit", "--pheno=height", "--site-pcs=21", check=False)
        assert done.returncode and "0..=20" in done.stderr
        status = cluster.outcome(cluster.submit("--pheno", "height", *MODEL))
    assert status["state"] == "refused" and "strict policy" in status["reason"]


def test_another_scans_admission_does_not_wait_for_the_components(tmp_path):
    data = synth(tmp_path / "data", sites=5, people=3000, variants=400)
    with Cluster(data, tmp_path / "state") as cluster:
        (point := cluster.state / "pause-points/site-pcs").mkdir(parents=True)
        scan = cluster.submit("--pheno", "height", *MODEL)
        cluster.scan("--pheno", "height", "--site-intercepts", "--region", "22")
        assert not files_of(cluster, "site01")
        point.rmdir()
        cluster.wait(scan)
        assert files_of(cluster, "site01")


@contextmanager
def planned_scan(cluster, trait):
    """Gives a scan that has its plan, and starts no batch until the block ends."""
    (point := cluster.state / "pause-points/batch").mkdir(parents=True)
    try:
        scan = cluster.submit("--pheno", trait, *MODEL)
        location = f"file:{cluster.state}/ledger/ledger.sqlite?mode=ro"
        with closing(sqlite3.connect(location, uri=True)) as ledger:
            query = "SELECT count(*) FROM entries WHERE name LIKE '%plan%' AND name LIKE ?"
            until(lambda: ledger.execute(query, [f"%{scan}%"]).fetchone()[0], "the plan")
        yield scan
    finally:
        point.rmdir()


def lose_disk(cluster, site):
    cluster.kill(name := f"{site}-gateway")
    shutil.rmtree(cluster.node(name=name)["state_dir"])
    shutil.rmtree(cluster.state / "archive" / site)
    cluster.start(name)


def test_lost_components_return_with_other_shards_and_instructions(cluster, monkeypatch):
    before = cluster.scan("--pheno", "disease", *MODEL).read_text()
    with planned_scan(cluster, "disease") as scan:
        for site, level in ("b", "portable"), ("c", "avx2"):
            monkeypatch.setenv("COFIT_SIMD", level)
            lose_disk(cluster, site)
            WatchedSite(cluster, site, shards=[[0, 2], [1, 2]])
    cluster.wait(scan)
    assert cluster.results(scan).read_text() == before
    assert all((kept_pcs(cluster, site) == cluster.pcs[site]).all() for site in "bc")


def test_a_withdrawal_deletes_the_components_and_new_ones_need_a_rebuild(cluster, tmp_path):
    """The person has no height, so only the PCs change, and two scans would differ at one site."""
    with planned_scan(cluster, "height") as scan:
        (cluster.data / "sites/d/withdrawn.txt").write_text("d9\n")
        until(lambda: not files_of(cluster, "d"), "the components to be deleted")
        lose_disk(cluster, "d")
    status = cluster.outcome(scan)
    assert status["published"] == 0 and "has withdrawn" in status["reason"]
    status = cluster.outcome(scan := cluster.submit("--pheno", "height", *MODEL))
    assert status["state"] == "held" and "site PC 1" in status["reason"]
    cluster.rebuild()
    cluster.wait(scan)
    (table, dosages), others = cluster.sites["d"], np.arange(SIZES["d"]) != 9
    found = kept_pcs(cluster, "d")[others]
    assert_equal_to_plink2s(found, table.IID[others], dosages[others], tmp_path)


def test_a_region_of_long_linkage_keeps_its_association(tmp_path):
    study = Study(tmp_path, snps(1200), sites=3, people=500)
    random, region, shape = study.random, list(study.dosages)[600:640], (2, len(study.home))
    haplotypes = random.random(shape) < 0.3
    for variant in region:
        alleles = np.where(random.random(shape) < 0.5, haplotypes, random.random(shape) < 0.3)
        study.dosages[variant] = 1.0 * alleles.sum(axis=0)
    causal = study.dosages[region[-1]] = 1.0 * haplotypes.sum(axis=0)
    study.table["y"] = (0.5 * causal + study.normal()).round(4)
    with Cluster(study.write(), tmp_path / "state") as cluster:
        rows = pd.read_csv(cluster.scan("--pheno", "y", "--site-pcs", 5), sep="\t").set_index("ID")
    unadjusted = sm.OLS(study.table.y.to_numpy(), sm.add_constant(causal)).fit()
    assert rows.Z[variant_id(region[-1])] > 0.9 * unadjusted.tvalues[1]
