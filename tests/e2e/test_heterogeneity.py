"""`--heterogeneity` equals statsmodels at each site, wherever an analyst reads it."""

import json
import subprocess

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from scipy.special import expit
from scipy.stats import chi2

from .browser import Browser, login_link
from .cluster import Cluster, Failed, synth, until
from .cohorts import declare, write_phenotypes, write_sexes
from .test_python import Analyst

COLUMNS = ["HET_Q", "HET_DF", "HET_P"]
HITS = ["equal", "reversed", "major", "lacked", "scarce", "penetrant", "on_x"]
# Each variant's chromosome and position. The filler puts the hits in several batches.
PLACES = {name: ("1", 10**6 * (2 + index)) for index, name in enumerate(HITS[:4])}
PLACES |= {"linked": ("1", 2_000_100), "on_x": ("X", 5 * 10**7)}
PLACES |= {"scarce": ("2", 10**6), "penetrant": ("2", 3 * 10**6)}
PLACES |= {f"filler{index}": ("1", 10**7 + 1000 * index) for index in range(520)}
MODEL = ("--covar", "age,sex", "--site-intercepts", "--heterogeneity")
STUDY = """\
name\tpheno\tsite-covar\tx-males\tmales\tbuild\toffsets\theterogeneity\tcovar
height\theight
disease\tdisease
own\tdisease\tPC1
halved\theight\t\t0/1\tsex=1\tb38
offsets\tdisease\t\t\t\t\tstep1
plain\theight\t\t\t\t\t\tno
noise\tPC1
ward\tdisease\t\t\t\t\t\t\tage,sex,ward
"""


def draw_site(index, rng):
    count = 900 + 60 * index
    people = pd.DataFrame({name: rng.binomial(2, 0.3, count) * 1.0 for name in PLACES}).copy()
    # One site has only women, so the covariate is constant there.
    sex = rng.integers(1, 3, count) if index else np.full(count, 2)
    people["linked"] = people.equal.where(rng.random(count) < 0.8, people.linked)
    people["major"] = (2 - people.major - rng.random(count) / 4).clip(0).round(3)
    people["scarce"] = rng.binomial(2, 0.2 if index < 7 else 0.004, count) * 1.0
    people["penetrant"] = rng.binomial(1, 0.04, count) * 1.0
    people["on_x"] = people.on_x.where(sex == 2, 2.0 * rng.binomial(1, 0.3, count))
    age, pc = rng.normal(size=(2, count))
    effects = dict.fromkeys(HITS, 0.4) | {"reversed": -0.5 if index == 4 else 0.5, "penetrant": 1}
    liability = people[HITS] @ pd.Series(effects) + 0.3 * age + 0.3 * pc
    disease = (rng.random(count) < expit(liability - 2.5)) | (people.penetrant > 0)
    people["equal"] = people.equal.mask(rng.random(count) < 0.02)
    people["lacked"] = people.lacked if index > 1 else np.nan
    return people.assign(
        IID=[f"p{index}x{person}" for person in range(count)],
        height=(170 + 5 * (liability + (1 + index / 20) * rng.normal(size=count))).round(4),
        disease=disease.astype(int),
        age=(55 + 8 * age).round(2),
        sex=sex,
        # This separates the cases of one site, though not those of all.
        ward=1 * ((rng.random(count) < 0.2) & ~(disease & (index == 2))),
        PC1=pc.round(5),
        **{f"loco{name}": (0.3 * pc + rng.normal(0, 0.3, count)).round(5) for name in "12X"},
    )


def write_site(folder, people):
    write_phenotypes(folder, people[["IID", "height", "disease", "age", "sex", "PC1", "ward"]])
    lines = [
        "##fileformat=VCFv4.2",
        '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">',
        "\t".join(["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *people.IID]),
    ]
    for name in sorted(PLACES, key=PLACES.get):
        if people[name].notna().any():
            cells = "\t".join(f"{dosage:g}" for dosage in people[name]).replace("nan", ".")
            lines.append("%s\t%d\t" % PLACES[name] + f"{name}\tA\tG\t.\t.\t.\tDS\t{cells}")
    with open(folder / "genotypes.vcf.gz", "wb") as out:
        subprocess.run(["bgzip"], input="\n".join([*lines, ""]).encode(), stdout=out, check=True)
    write_sexes(folder / "sexes.tsv", people.IID, people.sex == 1)
    declare(folder, sex="sexes.tsv", haploid_ds="0-2")
    loco = people[["loco1", "loco2", "locoX"]].set_axis([1, 2, 23], axis=1)
    loco.set_index(people.IID + "_" + people.IID).T.to_csv(
        folder / "disease.loco", sep=" ", index_label="FID_IID"
    )
    (folder / "step1_pred.list").write_text("disease disease.loco\n")


def site_statistic(people, lead, scan):
    """The score test of statsmodels, or nothing if the site must abstain."""
    dosage, is_binary = people[lead.ID], scan not in ("height", "halved")
    carriers = dosage >= 0.5 if dosage.mean() <= 1 else dosage <= 1.5
    if carriers.sum() < 20:
        return []
    is_halved = (people.sex == 1) & ((scan, lead.CHROM) == ("halved", "X"))
    genotype = dosage.fillna(dosage.mean()) / (1 + is_halved)
    covariates = people[["age", "sex"] + ["PC1"] * (scan == "own") + ["ward"] * (scan == "ward")]
    fit = sm.GLM(
        people.disease if is_binary else people.height,
        sm.add_constant(covariates.loc[:, covariates.nunique() > 1]),
        sm.families.Binomial() if is_binary else sm.families.Gaussian(),
        offset=lead.BETA * genotype + (people[f"loco{lead.CHROM}"] if scan == "offsets" else 0),
    ).fit(tol=1e-12)
    risks = fit.fittedvalues[carriers]
    if is_binary and min(risks.sum(), (1 - risks).sum()) < 10:
        return []
    return [fit.score_test(exog_extra=genotype.to_numpy()[:, None])[0].item()]


def read(path):
    return pd.read_csv(path, sep="\t", dtype={"CHROM": str})


def loci(cluster, scan_id):
    cluster.run("scan", "loci", scan_id, "--out", out := cluster.folder / f"{scan_id}.loci.tsv")
    return read(out).set_index("ID", drop=False)


@pytest.fixture(scope="module")
def sites():
    rng = np.random.default_rng(0)
    return [draw_site(index, rng) for index in range(10)]


@pytest.fixture(scope="module")
def cluster(sites, tmp_path_factory):
    folder = tmp_path_factory.mktemp("heterogeneity")
    for index, people in enumerate(sites):
        write_site(folder / f"data/sites/s{index}", people)
    (folder / "study.tsv").write_text(STUDY)
    with Cluster(folder / "data", folder / "state", groups="most") as cluster:
        done = cluster.run("study", "submit", folder / "study.tsv", "--name", "s", *MODEL, "--json")
        cluster.ids, cluster.folder = json.loads(done.stdout)["scans"], folder
        cluster.run("study", "wait", "s")
        cluster.run("study", "export", "s", "--out", folder)
        yield cluster


@pytest.mark.parametrize("scan", ["height", "disease", "own", "halved", "offsets", "ward"])
def test_each_lead_equals_statsmodels_by_site(cluster, sites, scan):
    leads = loci(cluster, cluster.ids[scan])
    assert set(leads.ID) == set(HITS)
    for lead in leads.itertuples():
        terms = [term for people in sites for term in site_statistic(people, lead, scan)]
        q, freedom = np.minimum(terms, 9).round().sum(), len(terms) - 1
        expected = [q, freedom, chi2.sf(q, freedom)] if len(terms) >= 8 else [np.nan] * 3
        np.testing.assert_allclose([lead.HET_Q, lead.HET_DF, lead.HET_P], expected, rtol=1e-6)
    assert leads.HET_DF[["equal", "reversed", "on_x", "lacked"]].tolist() == [9, 9, 9, 7]
    assert np.isnan(leads.HET_Q["scarce"])
    if scan == "disease":
        assert leads.METHOD["penetrant"] == "LOGF" and np.isnan(leads.HET_Q["penetrant"])


def test_signals_keep_their_leads_tests_also_with_offsets(cluster):
    scan, out = cluster.ids["offsets"], cluster.folder / "signals.tsv"
    cluster.run("scan", "loci", scan, "--stepwise", "--out", out)
    leads, signals = loci(cluster, scan).sort_index(), read(out).set_index("ID").sort_index()
    assert signals[COLUMNS].equals(leads[COLUMNS])
    assert list(signals.CREDIBLE_SET) == list(leads.ID)


def test_an_export_has_the_signed_tests_and_the_usual_rows(cluster):
    path = cluster.folder / "height.tsv"
    export, leads = read(path), loci(cluster, cluster.ids["height"]).dropna(subset="HET_Q")
    assert export.drop(columns=COLUMNS).equals(read(cluster.folder / "plain.tsv"))
    assert export.set_index("ID")[COLUMNS].dropna().equals(leads[COLUMNS])
    assert read(cluster.folder / "noise.tsv")[COLUMNS].isna().all(axis=None)
    cluster.run("verify", cluster.results(cluster.ids["height"], cluster.folder / "h.parquet"))
    cluster.run("verify", cluster.folder / "noise.tsv")
    path = cluster.results(cluster.ids["height"])
    for how in [], ["--online"]:
        cluster.run("verify", path, *how)
    line = next(line for line in path.read_text().splitlines() if "\treversed\t" in line)
    path.write_text(path.read_text().replace(line, line.rpartition("\t")[0] + "\t0.5"))
    for how in [], ["--online"]:
        with pytest.raises(Failed, match="HET_P"):
            cluster.run("verify", path, *how)


def test_the_tests_wait_for_a_lost_site_and_outlast_every_restart(cluster):
    point = cluster.state / "pause-points/heterogeneity"
    point.mkdir(parents=True)
    scan = cluster.submit("--pheno", "disease", *MODEL)
    until(lambda: cluster.scan_status(scan)["published"] == len(PLACES), "the rows")
    names = [node["name"] for node in cluster.nodes() if node["role"] != "worker"]
    cluster.kill(cluster.node(role="gateway", site="s3")["name"])
    point.rmdir()
    until(lambda: cluster.scan_status(scan)["waiting_for"] == "s3", "the wait")
    early = cluster.results(scan, cluster.folder / "early.tsv")
    for name in names:
        if cluster.node(name=name)["pid"]:
            cluster.kill(name)
    for name in names:
        cluster.start(name)
    cluster.wait(scan)
    assert cluster.results(scan).read_text() == (cluster.folder / "disease.tsv").read_text()
    assert read(early).equals(read(cluster.folder / "disease.tsv").drop(columns=COLUMNS))
    for how in [], ["--online"]:
        cluster.run("verify", early, *how)


@pytest.mark.parametrize(
    "options, words",
    [
        (["--region", "1"], "genome-wide"),
        (["--condition", "equal"], "--condition"),
        (["--coding", "dominant"], "--coding"),
        (["--on-site-loss", "reduce"], "every site"),
        (["--sites"], "every site"),
    ],
)
def test_an_analyst_chooses_neither_variants_nor_sites(cluster, options, words):
    group = [",".join(cluster.status()["groups"][0])] * (options == ["--sites"])
    status = cluster.outcome(cluster.submit("--pheno", "height", *MODEL, *options, *group))
    assert (status["state"], status["published"]) == ("refused", 0) and words in status["reason"]


def test_seven_sites_are_refused(tmp_path):
    data = synth(tmp_path / "data", sites=7, people=2000, variants=100)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        status = cluster.outcome(cluster.submit("--pheno", "height", *MODEL))
    assert status["state"] == "refused" and "needs 8 sites" in status["reason"]


def test_the_page_lists_each_leads_p_value(cluster, tmp_path):
    p = loci(cluster, cluster.ids["height"]).HET_P["equal"]
    with Browser(tmp_path) as browser:
        browser.driver.get(login_link(cluster, cluster.ids["height"]))
        browser.wait_for("#loci", "Heterogeneity p")
        row = next(row for row in browser.text("#loci").splitlines() if row.startswith("equal"))
    assert row.endswith(f"{p:#.2g}")


def test_python_takes_the_keyword(cluster, tmp_path):
    found = Analyst(cluster, tmp_path).python("""
        scan = consortium.submit("height", covar="age,sex", site_intercepts=True, heterogeneity=True)
        scan.wait(progress=False)
        print(json.dumps([it.HET_P.dropna().tolist() for it in (scan.loci(), scan.to_pandas())]))
    """)
    assert found == [loci(cluster, cluster.ids["height"]).HET_P.dropna().tolist()] * 2
