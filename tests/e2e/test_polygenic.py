"""`--polygenic` equals a dense solve, and the scan equals the pooled fit with those offsets."""

import json
import re
import shutil
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from faults.shards import WatchedSite
from oracle.fill import filled

from .cluster import Cluster, synth, until
from .cohorts import declare, write_phenotypes, write_sexes
from .dense_polygenic import predictions, winsorised
from .test_python import Analyst
from .test_signals import stepwise

# The first site estimates linkage from some of its people, and the last is too small for offsets.
SIZES = {"a": 8700, "b": 1900, "c": 1700, "d": 1500, "e": 300}
CHROMOSOMES = np.repeat([1, 2, 3, 23], [1100, 150, 100, 6])
RARE, LACKED, PATCHY = 5, 6, 7
MODEL = ("--covar", "age", "--site-covar", "PC1", "--polygenic")
STUDY = "name\tpheno\tpolygenic\n" + "".join(
    f"{trait}\t{trait}\n{trait}_plain\t{trait}\tno\n" for trait in ("height", "disease")
)


def draw_site(site, effects, rng):
    shape = (SIZES[site], len(CHROMOSOMES))
    tenths = 10 * rng.binomial(2, 0.3, shape)
    tenths[:, 1::2] = np.where(rng.random(shape)[:, ::2] < 0.7, tenths[:, ::2], tenths[:, 1::2])
    tenths[:, ::3] = abs(tenths[:, ::3] - rng.integers(0, 4, shape)[:, ::3])
    tenths[:, RARE] = 10 * rng.binomial(1, 0.008, shape[0])
    age, pc, noise = rng.normal(size=(3, shape[0]))
    liability = (tenths - tenths.mean(0)) @ effects / 10 + 0.3 * age + 0.3 * pc + noise
    if site == "b":
        tenths[0] = 20 * (effects > 0)
    tenths[rng.random(shape[0]) < 0.05, PATCHY] = 21
    tenths[:, LACKED] = 21 if site == "c" else tenths[:, LACKED]
    table = pd.DataFrame({"IID": [f"{site}{person}" for person in range(shape[0])]})
    table["height"] = np.where(np.arange(shape[0]) % 50 == 9, np.nan, 170 + 5 * liability).round(3)
    table["disease"] = 1 * (liability > 1.4)
    return table.assign(age=(55 + 8 * age).round(2), PC1=pc.round(5)), tenths


def write_site(folder, table, tenths):
    write_phenotypes(folder, table)
    cells = np.array([f"{tenth / 10:g}" for tenth in range(21)] + ["."], object)
    lines = [
        "##fileformat=VCFv4.2",
        '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">',
        "\t".join(["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *table.IID]),
    ]
    for index in np.flatnonzero(tenths.min(0) < 21):
        place = f"{CHROMOSOMES[index]}\t".replace("23", "X") + f"{1000 * (index + 1)}\tv{index}"
        lines.append("\t".join([place, "A\tG\t.\t.\t.\tDS", *cells[tenths[:, index]]]))
    with open(folder / "genotypes.vcf.gz", "wb") as out:
        text = "\n".join([*lines, ""]).encode()
        subprocess.run(["bgzip", "-l", "1"], input=text, stdout=out, check=True)
    write_sexes(folder / "sexes.tsv", table.IID, [False] * len(table))
    declare(folder, sex="sexes.tsv", haploid_ds="0-2")
    (folder / "withdrawn.txt").touch()


@contextmanager
def before_any_batch(cluster):
    (point := cluster.state / "pause-points/batch").mkdir(parents=True)
    try:
        yield
    finally:
        point.rmdir()


def stored_plans(cluster, scan):
    location = f"file:{cluster.state}/ledger/ledger.sqlite?mode=ro"
    with closing(sqlite3.connect(location, uri=True, timeout=cluster.timeout)) as ledger:
        query = "SELECT body FROM entries WHERE name LIKE ?"
        return [plan for (plan,) in ledger.execute(query, [f"plan/{scan}/%"])]


def planned(cluster, scan):
    until(lambda: stored_plans(cluster, scan), "the plan")


def recorded_scores(cluster, scan):
    """The source scan's rounded scores, which its plan holds in a CBOR byte string."""
    (plan,), count = stored_plans(cluster, scan), int((CHROMOSOMES < 23).sum())
    _, _, scores = plan.partition(b"\x59" + (3 * count).to_bytes(2, "big"))
    return np.frombuffer(scores, [("score", "<i2"), ("spread", "u1")], count)["score"]


def kept_offsets(cluster, scan, site):
    """The offsets that a site has saved for a scan that has not ended, by chromosome."""
    planned(cluster, scan)
    files = (cluster.state / f"state/{site}-gateway/columns").glob(f"{scan}*")
    stored = b"".join(path.read_bytes() for path in files)
    names = re.finditer(rb"polygenic offset on chromosome (\d+)[\x80-\xff].", stored, re.S)
    return {int(it[1]): np.frombuffer(stored, "<f8", SIZES[site], it.end()) for it in names}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder, rng = tmp_path_factory.mktemp("polygenic"), np.random.default_rng(0)
    effects = rng.normal(0, 0.04, len(CHROMOSOMES))
    sites = {site: draw_site(site, effects, rng) for site in SIZES}
    for site, drawn in sites.items():
        write_site(folder / "data/sites" / site, *drawn)
    (folder / "study.tsv").write_text(STUDY)
    with Cluster(folder / "data", folder / "state", workers=2) as cluster:
        cluster.people = pd.concat([table for table, _ in sites.values()], ignore_index=True)
        tenths = np.concatenate([tenths for _, tenths in sites.values()])
        cluster.dosages, cluster.folder = np.where(tenths == 21, np.nan, tenths / 10), folder
        with before_any_batch(cluster):
            study = ("study", "submit", folder / "study.tsv", "--name", "s", *MODEL, "--json")
            cluster.ids = json.loads(cluster.run(*study).stdout)["scans"]
            cluster.offsets = {
                trait: {site: kept_offsets(cluster, cluster.ids[trait], site) for site in SIZES}
                for trait in ("height", "disease")
            }
        cluster.run("study", "wait", "s")
        cluster.run("study", "export", "s", "--out", folder)
        yield cluster


def read(cluster, name):
    return pd.read_csv(cluster.folder / f"{name}.tsv", sep="\t", dtype={"CHROM": str})


def pooled_fit(people, trait, *more, offset=None):
    at_site = pd.get_dummies(people.IID.str[0]).to_numpy(float)
    design = np.c_[(*more, people.age, at_site, at_site * people[["PC1"]].to_numpy())]
    family = sm.families.Binomial() if trait == "disease" else sm.families.Gaussian()
    return sm.GLM(people[trait].to_numpy(), design, family, offset=offset).fit(tol=1e-10)


def dense_offsets(cluster, trait, site):
    people, rows = cluster.people.dropna(subset=trait), read(cluster, f"{trait}_plain")
    null, is_here = pooled_fit(people, trait), (people.IID.str[0] == site).to_numpy()
    weights, dosages = null.family.variance(null.mu), cluster.dosages[people.index]
    residuals = null.resid_response / null.scale**0.5
    genotypes = np.apply_along_axis(filled, 0, dosages, people.IID.str[0].to_numpy(str))
    scores = (rows.BETA / rows.SE**2).to_numpy() if trait == "disease" else residuals @ genotypes
    spreads = np.sqrt(2 * rows.ALT_FREQ * (1 - rows.ALT_FREQ)).to_numpy()
    used = np.setdiff1d(np.flatnonzero(CHROMOSOMES < 23), [RARE] + [LACKED] * (site == "c"))
    # The sites' secret dithers decide which way a score near the middle of a step is rounded.
    in_steps = recorded_scores(cluster, cluster.ids[trait])
    exact = (128 * scores / spreads / weights.sum() ** 0.5)[used]
    np.testing.assert_allclose(in_steps[used], exact, rtol=0, atol=0.52)
    spreads = (256 * spreads).round() / 256
    scores = in_steps[used] / 128 * spreads[used] * weights.sum() ** 0.5
    found = predictions(
        people.IID[is_here].tolist(),
        dosages[is_here][:, used],
        CHROMOSOMES[used],
        sm.add_constant(people[["age", "PC1"]].to_numpy()[is_here]),
        residuals[is_here],
        (scores, spreads[used], len(people)),
        min(0.25, people[trait].mean()),
    )
    return {number: values / weights[is_here].mean() for number, values in found.items()}


@pytest.mark.parametrize("trait, site", [("height", "a"), ("height", "c"), ("disease", "b")])
def test_the_offsets_equal_a_dense_solve(cluster, trait, site):
    is_analysed = cluster.people[trait][cluster.people.IID.str[0] == site].notna().to_numpy()
    for number, expected in dense_offsets(cluster, trait, site).items():
        found = cluster.offsets[trait][site][number]
        np.testing.assert_allclose(found[is_analysed], winsorised(expected), rtol=0, atol=1e-5)
        assert expected.std() > 0.1 and not found[~is_analysed].any()


@pytest.mark.parametrize("trait", ["height", "disease"])
def test_the_scan_is_exact_given_the_offsets(cluster, trait):
    people, rows = cluster.people.dropna(subset=trait), read(cluster, trait)
    unit = pooled_fit(people, trait).scale ** 0.5
    for variant in [RARE, LACKED, PATCHY, *range(1000, len(CHROMOSOMES), 32)]:
        parts = [offsets[CHROMOSOMES[variant]] for offsets in cluster.offsets[trait].values()]
        dosages = pd.Series(cluster.dosages[people.index, variant])
        offset = unit * np.concatenate(parts)[people.index]
        fit = pooled_fit(people, trait, filled(dosages, people.IID.str[0]), offset=offset)
        found = rows.loc[variant, ["BETA", "SE"]].tolist()
        np.testing.assert_allclose(found, [fit.params[0], fit.bse[0]], rtol=0, atol=1e-6)
    assert rows.CHISQ.mean() > read(cluster, f"{trait}_plain").CHISQ.mean()


def test_nobody_supplies_much_of_an_offset(cluster):
    """The difference from the plain scan would otherwise show the genotypes of site b's first person."""

    def largest_share(values):
        squares = (values - values.mean()) ** 2
        return squares.max() / squares.sum()

    assert largest_share(dense_offsets(cluster, "height", "b")[23]) > 0.25
    assert largest_share(cluster.offsets["height"]["b"][23]) < 0.02
    assert not np.any(list(cluster.offsets["height"]["e"].values()))


def test_an_export_names_the_option_and_verifies(cluster):
    cluster.run("verify", cluster.folder / "height.tsv")
    notes = [path.read_text() for path in cluster.folder.glob("height.tsv*.json")]
    assert any('"polygenic"' in note for note in notes)


def test_python_takes_the_keyword_and_a_repeat_has_the_same_rows(cluster, tmp_path):
    found = Analyst(cluster, tmp_path).python("""
        scan = consortium.submit("height", covar="age", site_covar="PC1", polygenic=True)
        scan.wait(progress=False)
        print(json.dumps(scan.to_pandas().BETA.tolist()))
    """)
    np.testing.assert_allclose(found, read(cluster, "height").BETA, rtol=1e-12)


@pytest.mark.parametrize("option", ["--info", "--test wald", "--full-newton", "--firth 0.05"])
def test_options_of_the_fits_do_not_change_the_offsets(cluster, option):
    with before_any_batch(cluster):
        scan = cluster.submit("--pheno", "disease", *MODEL, *option.split())
        for site in SIZES:
            offsets = kept_offsets(cluster, scan, site)
            np.testing.assert_equal(offsets, cluster.offsets["disease"][site])
    assert cluster.outcome(scan)["state"] == "complete"
    rows = pd.read_csv(cluster.results(scan), sep="\t")
    assert ("FIRTH" in set(rows.METHOD)) == ("firth" in option)


@pytest.mark.parametrize(
    "options, words",
    [
        (["--region", "1"], "genome-wide"),
        (["--condition", "v1"], "--condition"),
        (["--coding", "dominant"], "--coding"),
        (["--offsets", "step1"], "--offsets"),
        (["--keep-if", "age>61.3"], "400 analysed people at each of 3"),
    ],
)
def test_what_cannot_go_with_it_is_refused(cluster, options, words):
    status = cluster.outcome(cluster.submit("--pheno", "height", *MODEL, *options))
    assert (status["state"], status["published"]) == ("refused", 0) and words in status["reason"]


def test_it_cannot_be_reduced(tmp_path):
    data = synth(tmp_path / "data", sites=6, people=1200, variants=100)
    with Cluster(data, tmp_path / "state", {"min_group_size": 3}) as cluster:
        scan = cluster.submit("--pheno", "height", "--polygenic", "--on-site-loss", "reduce")
        status = cluster.outcome(scan)
    assert (status["state"], status["published"]) == ("refused", 0)
    assert "borrows from every site" in status["reason"]


@pytest.mark.parametrize("trait", ["height", "disease"])
def test_a_stepwise_search_has_the_offsets_of_its_scan(cluster, tmp_path, trait):
    table, _ = stepwise(cluster, cluster.ids[trait], tmp_path, "--max-signals", "2")
    people = cluster.people.dropna(subset=trait)
    conditioned = table.dropna(subset="CONDITIONED_ON")
    assert conditioned.CHROM.nunique() > 1 and table.CREDIBLE_SET.notna().all()
    for row in conditioned.itertuples():
        lead, other = (int(name[1:]) for name in (row.ID, row.CONDITIONED_ON))
        dosages = [
            filled(pd.Series(cluster.dosages[people.index, it]), people.IID.str[0])
            for it in (lead, other)
        ]
        parts = [offsets[CHROMOSOMES[lead]] for offsets in cluster.offsets[trait].values()]
        unit = pooled_fit(people, trait, dosages[1]).scale ** 0.5
        offset = unit * np.concatenate(parts)[people.index]
        fit = pooled_fit(people, trait, *dosages, offset=offset)
        found = [float(row.BETA_COND), float(row.SE_COND)]
        np.testing.assert_allclose(found, [fit.params[0], fit.bse[0]], rtol=0, atol=1e-6)
    cluster.run("verify", cluster.results(conditioned.SCAN_COND.iloc[0]))


def test_a_stepwise_search_follows_a_scan_with_masks(cluster, tmp_path):
    cluster.wait(scan := cluster.submit("--pheno", "height", *MODEL, "--masks"))
    table, notices = stepwise(cluster, scan, tmp_path, "--max-signals", "2", "--p", "1e-12")
    assert table.CONDITIONED_ON.notna().any() and "refused" not in notices


def test_a_damaged_record_of_the_chromosome_ends_is_written_again(cluster):
    # Earlier tests have saved answers to other questions too.
    for answer in list((cluster.state / "state/d-gateway").rglob("list-answers/*")):
        answer.unlink()
    cluster.scan("--pheno", "height", *MODEL)
    (pin,) = (cluster.state / "state/d-gateway").rglob("list-answers/*")
    sound = pin.read_bytes()
    pin.write_bytes(bytes([sound[0] ^ 1]) + sound[1:])
    cluster.scan("--pheno", "height", *MODEL)
    assert pin.read_bytes() == sound


def test_the_strict_policy_refuses(tmp_path):
    data = synth(tmp_path / "data", sites=5, people=3000, variants=100)
    with Cluster(data, tmp_path / "state", policy="strict") as cluster:
        status = cluster.outcome(cluster.submit("--pheno", "height", "--polygenic"))
    assert status["state"] == "refused" and "strict policy" in status["reason"]


def lose_disk(cluster, site):
    cluster.kill(name := f"{site}-gateway")
    shutil.rmtree(cluster.node(name=name)["state_dir"])
    shutil.rmtree(cluster.state / "archive" / site)
    cluster.start(name)


def test_lost_offsets_return_with_other_shards_and_instructions(cluster, monkeypatch):
    with before_any_batch(cluster):
        planned(cluster, scan := cluster.submit("--pheno", "disease", *MODEL))
        for site, level in ("b", "portable"), ("c", "avx2"):
            monkeypatch.setenv("COFIT_SIMD", level)
            lose_disk(cluster, site)
            WatchedSite(cluster, site, shards=[[0, 2], [1, 2]])
    cluster.wait(scan)
    assert cluster.results(scan).read_text() == (cluster.folder / "disease.tsv").read_text()
    assert all("fits them again" in cluster.log(f"{site}-gateway") for site in "bc")


def test_a_search_survives_the_loss_of_its_steps_offsets(cluster, tmp_path):
    def count_scans():
        return len(json.loads(cluster.run("scan", "list", "--json").stdout)["scans"])

    search = tmp_path, "--max-signals", "2", "--p", "1e-12"
    expected, _ = stepwise(cluster, cluster.ids["height"], *search)
    cluster.wait(scan := cluster.submit("--pheno", "height", *MODEL))
    with ThreadPoolExecutor() as pool:
        with before_any_batch(cluster):
            before, running = count_scans(), pool.submit(stepwise, cluster, scan, *search)
            until(lambda: count_scans() > before, "the first step")
            step = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"][before]["id"]
            planned(cluster, step)
            lose_disk(cluster, "b")
        found, _ = running.result()
    assert "lost the offsets" in cluster.scan_status(step)["reason"]
    columns = ["ID", "CREDIBLE_SET", "FLAGS", "BETA_COND"]
    assert len(found) > 1 and found[columns].equals(expected[columns])


def test_a_withdrawal_ends_the_scan_and_a_rebuild_allows_a_new_fit(cluster):
    with before_any_batch(cluster):
        planned(cluster, scan := cluster.submit("--pheno", "height", *MODEL))
        Path(cluster.data, "sites/d/withdrawn.txt").write_text("d0\n")
        lose_disk(cluster, "d")
    status = cluster.outcome(scan)
    assert status["published"] == 0 and "withdr" in status["reason"]
    assert "fits them again" not in cluster.log("d-gateway")
    assert cluster.outcome(cluster.submit("--pheno", "height", *MODEL))["state"] == "held"
    cluster.rebuild()
    with before_any_batch(cluster):
        offsets = kept_offsets(cluster, scan := cluster.submit("--pheno", "height", *MODEL), "d")
    assert offsets[1][0] == 0 and offsets[1][1] != 0
    assert cluster.outcome(scan)["state"] == "complete"
