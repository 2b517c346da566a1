"""A registered polygenic score is the one that plink2 computes, and analysts cannot choose its weights."""

import gzip
import json
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from known_issues.study import Study, snps, variant_id
from oracle import Data, Variant
from oracle.fill import filled

from .cluster import Cluster, Failed, pause, synth, until
from .cohorts import plink2, read_phenotypes
from .test_fit import assert_terms, by_site, fit, pooled
from .test_python import Analyst

COMMON = [*snps(150), *snps(100, "2"), Variant("3", 500, "A", "T"), Variant("3", 900, "CA", "C")]
RARE = snps(10, "4")
HEAD = "###PGS CATALOG SCORING FILE\n#pgs_id=PGS1\n#trait_reported=Height, adult\n#HmPOS_build=GRCh38\n"
COLUMNS = ["hm_chr", "hm_pos", "effect_allele", "other_allele", "effect_weight"]
MODEL = ["--covar", "age,PGS1", "--site-intercepts"]


def draw(folder):
    study = Study(folder, COMMON + RARE, people=600)
    random, count = study.random, len(study.home)
    for variant in RARE:
        study.dosages[variant] = random.binomial(2, 0.006, count) * 1.0
    study.weights = dict(zip(COMMON + RARE, random.normal(0, 0.05, len(study.dosages)).round(5)))
    score = sum(weight * study.dosages[it] for it, weight in study.weights.items())
    study.table["y"] = (score + study.normal()).round(4)
    study.table["ill"] = 1 * (score - score.mean() + study.normal() > 0.8)
    for variant in COMMON[:40]:
        study.dosages[variant][random.random(count) < 0.02] = np.nan
    study.dosages[COMMON[50]][study.at("e")] = np.nan
    return study


def public_rows(study):
    """Every third row counts the REF allele, and the last five are not in the list."""
    rows = [
        (v.chromosome, v.position, *((v.alt, v.ref, w) if k % 3 else (v.ref, v.alt, -w)))
        for k, (v, w) in enumerate(study.weights.items())
    ]
    return pd.DataFrame(rows + [("9", 100 + k, "A", "G", 0.1) for k in range(5)], columns=COLUMNS)


def write_public(path, rows, head=HEAD):
    text = head + rows.to_csv(sep="\t", index=False)
    path.write_bytes(gzip.compress(text.encode()) if path.suffix == ".gz" else text.encode())
    return path


def prepare(cluster, public, out, *options, scan="base"):
    done = cluster.run("score", "prepare", public, "--scan", scan, "--out", out, "--json", *options)
    return json.loads(done.stdout)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("scores")
    study = draw(folder)
    with Cluster(study.write(), folder / "state") as cluster:
        cluster.study, cluster.people = study, study.table.assign(site=study.home)
        cluster.wait(cluster.submit("--pheno", "y", "--covar", "age", "--name", "base"))
        cluster.public = write_public(folder / "PGS1_hmPOS_GRCh38.txt.gz", public_rows(study))
        (scores := study.data / "scores").mkdir()
        cluster.prepared = prepare(cluster, cluster.public, scores / "PGS1.weights")
        prepare(cluster, cluster.public, scores / "own.weights", "--trained-on", "base")
        cluster.up()
        cluster.people["PGS1"] = plink2_scores(cluster, folder)
        yield cluster


def plink2_scores(cluster, folder):
    """plink2 gives a missing call twice the frequency in the scan's rows, and adds a constant."""
    rows = pd.read_csv(cluster.results("base"), sep="\t")
    rows = rows[rows.ID.isin(map(variant_id, COMMON))].assign(OBS_CT=1000)
    frequencies = rows[["CHROM", "ID", "REF", "ALT", "ALT_FREQ", "OBS_CT"]]
    names = {"CHROM": "#CHROM", "ALT_FREQ": "ALT_FREQS"}
    frequencies.rename(columns=names).to_csv(folder / "all.afreq", sep="\t", index=False)
    weights = [f"{variant_id(it)} {it.alt} {cluster.study.weights[it]}\n" for it in COMMON]
    (folder / "weights.txt").write_text("".join(weights))
    truth, scores = cluster.study.accept().folder, []
    for site in cluster.study.sites:
        source = ["--vcf", truth / "sites" / site / "genotypes.vcf.gz", "dosage=DS"]
        how = ["--score", folder / "weights.txt", "cols=scoresums"]
        plink2(*source, "--read-freq", folder / "all.afreq", *how, "--out", folder / site)
        scores += list(pd.read_csv(folder / f"{site}.sscore", sep="\t").SCORE1_SUM)
    return scores


def test_only_the_listed_common_variants_are_kept(cluster):
    counts = [cluster.prepared[it] for it in ("variants", "matched", "kept")]
    assert counts == [len(COMMON + RARE) + 5, len(COMMON + RARE), len(COMMON)]


@pytest.mark.parametrize("trait", ["y", "ill"])
def test_a_score_is_plink2s(cluster, tmp_path, trait):
    people, table = cluster.people, fit(cluster, tmp_path, "--pheno", trait, *MODEL)
    assert table.LOG10P[1] > 20
    # plink2 writes six digits, which blur the log-likelihood.
    expected = pooled(people, trait, people[["age", "PGS1"]], by_site(people))
    assert_terms(table, expected, people, likelihood_tolerance=1e-3)


@pytest.mark.parametrize("trait, covariate", [("y", "PGS1"), ("ill", "PGS1"), ("PGS1", "y")])
def test_a_scan_adjusts_for_a_score_or_has_it_as_the_trait(cluster, trait, covariate):
    options = ["--pheno", trait, "--covar", covariate, "--site-intercepts"]
    rows, people = pd.read_csv(cluster.scan(*options), sep="\t").set_index("ID"), cluster.people
    for variant in COMMON[::25] + RARE[:2]:
        dosages = filled(cluster.study.dosages[variant], people.site.to_numpy())
        columns = np.c_[dosages, people[covariate], pd.get_dummies(people.site)].astype(float)
        model = sm.Logit if trait == "ill" else sm.OLS
        expected = model(people[trait].to_numpy(), columns).fit(disp=0)
        row = rows.loc[variant_id(variant)]
        # plink2 writes six digits of each score.
        assert (row.BETA, row.SE) == pytest.approx((expected.params[0], expected.bse[0]), abs=5e-6)


def test_a_score_can_be_ranked_and_has_deciles(cluster, tmp_path):
    assert fit(cluster, tmp_path, "--pheno", "ill", "--covar", "rint(PGS1)").AUC[0] > 0.65
    deciles = fit(cluster, tmp_path, "--pheno", "ill", "--cat-covar", "decile(PGS1)").BETA
    assert deciles.idxmax() == 8


@pytest.mark.parametrize(
    "options",
    [["--keep-if", "PGS1>0.25"], ["--stratum", "PGS1=0"], ["--cat-covar", "PGS1"]],
    ids=lambda it: it[0],
)
def test_a_score_cannot_choose_people(cluster, tmp_path, options):
    with pytest.raises(Failed, match="score PGS1"):
        fit(cluster, tmp_path, "--pheno", "y", "--covar", "age", *options)


def test_a_score_that_was_trained_here_warns_of_overlap(cluster, tmp_path):
    done = cluster.run("fit", "--pheno", "y", "--covar", "own", "--out", tmp_path / "fit.tsv")
    assert "the score own was trained on scan" in done.stderr


def test_a_site_checks_the_weights_against_the_public_file(cluster, tmp_path):
    weights = cluster.data / "scores/PGS1.weights"
    check = ["--public", cluster.public, "--variants", cluster.data / "variants.tsv"]
    check += ["--export", cluster.results("base"), "--charter", cluster.state / "charter.toml"]
    assert cluster.prepared["digest"] in cluster.run("score", "check", weights, *check).stdout
    *lines, last = weights.read_text().splitlines()
    *start, weight, frequency = last.split("\t")
    count = f"##variants={len(COMMON)}"
    fewer = [it.replace(count, f"##variants={len(COMMON) - 1}") for it in lines]
    changed = [[*lines, "\t".join([*start, *it])] for it in (["9.0", frequency], [weight, "0.9"])]
    for chosen in fewer, *changed:
        (tmp_path / "PGS1.weights").write_text("\n".join([*chosen, ""]))
        with pytest.raises(Failed, match=f"INDEX {start[0]}; do not accept it"):
            cluster.run("score", "check", tmp_path / "PGS1.weights", *check)


def test_an_organiser_removes_and_adds_a_score(cluster, tmp_path):
    charter = shutil.copy(cluster.state / "charter.toml", tmp_path)
    assert "- score PGS1" in cluster.run("charter", "remove", charter, "--score", "PGS1").stdout
    added = cluster.run("charter", "add", charter, "--score", cluster.data / "scores/PGS1.weights")
    assert f"+ score PGS1, weights {cluster.prepared['digest']}" in added.stdout
    assert "cofit score check" in added.stdout + added.stderr


def test_python_and_the_reverse_strand_give_the_same_weights(cluster, tmp_path):
    found = Analyst(cluster, tmp_path).python(f"""
        found = consortium.prepare_score({str(cluster.public)!r}, scan="base", out="x.weights")
        print(json.dumps(found["digest"]))
    """)
    assert found == cluster.prepared["digest"]
    rows, alleles = public_rows(cluster.study), ["effect_allele", "other_allele"]
    is_snp = (rows.effect_allele + rows.other_allele).str.len() == 2
    rows.loc[is_snp, alleles] = rows.loc[is_snp, alleles].replace(dict(zip("ACGT", "TGCA")))
    prepare(cluster, write_public(tmp_path / "reverse.txt", rows), tmp_path / "x.weights")
    forward, reverse = (
        pd.read_csv(it, sep="\t", comment="#")
        for it in (cluster.data / "scores/PGS1.weights", tmp_path / "x.weights")
    )
    assert reverse.equals(forward[forward.POS != 500].reset_index(drop=True))


def test_two_rows_of_one_variant_are_added_up(cluster, tmp_path):
    rows = public_rows(cluster.study)
    rows.loc[0, "effect_weight"] /= 2
    public = write_public(tmp_path / "twice.txt", pd.concat([rows, rows[:1]]))
    assert prepare(cluster, public, tmp_path / "x.weights")["digest"] == cluster.prepared["digest"]


def test_lone_alleles_of_mixed_strands_leave_out_the_palindromes(cluster, tmp_path):
    rows = public_rows(cluster.study).drop(columns="other_allele")
    rows.loc[:9, "effect_allele"] = rows.effect_allele[:10].replace(dict(zip("ACGT", "TGCA")))
    prepare(cluster, write_public(tmp_path / "mixed.txt", rows), tmp_path / "x.weights")
    kept = pd.read_csv(tmp_path / "x.weights", sep="\t", comment="#")
    assert len(kept) > 200 and 500 not in set(kept.POS)


SPOILED = {
    "line 7.*effect_weight": lambda it: it.assign(
        effect_weight=it.effect_weight.astype(str).mask(it.index == 1, "high")
    ),
    "line 8.*is_recessive is set": lambda it: it.assign(is_recessive=it.index == 2),
    "needs 75%": lambda it: it.assign(hm_pos=it.hm_pos + (it.index % 2)),
    "hmPOS": lambda it: it.drop(columns="hm_pos"),
    "no column effect_allele": lambda it: it.drop(columns="effect_allele"),
}


@pytest.mark.parametrize("message", SPOILED)
def test_a_file_that_cannot_be_used_names_its_fault(cluster, tmp_path, message):
    public = write_public(tmp_path / "bad.txt", SPOILED[message](public_rows(cluster.study)))
    with pytest.raises(Failed, match=message) as failure:
        prepare(cluster, public, tmp_path / "x.weights")
    assert "bad.txt" in str(failure.value) and not (tmp_path / "x.weights").exists()


@pytest.mark.parametrize(
    "options", [["--region", "1"], ["--condition", variant_id(COMMON[100])]], ids=lambda it: it[0]
)
def test_an_analyst_cannot_choose_the_variants_by_the_scan(cluster, tmp_path, options):
    cluster.wait(scan := cluster.submit("--pheno", "y", "--covar", "age", *options))
    with pytest.raises(Failed, match="choose the score's variants"):
        prepare(cluster, cluster.public, tmp_path / "x.weights", scan=scan)


def test_a_site_uses_only_the_weights_that_the_charter_names(cluster, tmp_path):
    expected, gateway = fit(cluster, tmp_path, "--pheno", "y", *MODEL), "b-gateway"
    cluster.kill(gateway)
    shutil.rmtree(f"{cluster.node(name=gateway)['state_dir']}/scores")
    (own := cluster.data / "sites/b/scores").mkdir()
    shutil.copy(cluster.data / "scores/own.weights", own / "PGS1.weights")
    cluster.start(gateway)
    done = cluster.run("fit", "--pheno", "y", *MODEL, "--out", tmp_path / "no.tsv", check=False)
    assert done.returncode and "not the one that the charter names" in done.stderr
    shutil.rmtree(own)
    assert fit(cluster, tmp_path, "--pheno", "y", *MODEL).equals(expected)
    assert cluster.log(gateway).count("begins to compute the score PGS1") == 2


def test_a_withdrawal_changes_nobody_elses_score(cluster, tmp_path):
    gone = cluster.people.index.isin(range(10, 70))
    cluster.study.file("withdrawn.txt").write_text("\n".join(cluster.people.IID[gone]))
    people = cluster.people[~gone]

    def fit_the_rest():
        done = cluster.run("fit", "--pheno", "y", *MODEL, "--out", tmp_path / "x.tsv", check=False)
        if "history rebuild" in done.stderr:
            cluster.rebuild()
        return not done.returncode and f"of {len(people)} people" in done.stdout

    until(fit_the_rest, "a fit without those who have withdrawn", interval_s=1)
    expected = pooled(people, "y", people[["age", "PGS1"]], by_site(people))
    assert_terms(pd.read_csv(tmp_path / "x.tsv", sep="\t"), expected, people, 1e-3)


def test_two_scores_that_differ_in_one_person_make_no_fit(tmp_path):
    study = Study(tmp_path, people=600)
    first, second, *_ = study.dosages
    study.dosages[second] = study.dosages[first].copy()
    study.dosages[second][np.flatnonzero(study.dosages[first] == 0)[7]] = 1
    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.wait(cluster.submit("--pheno", "y", "--covar", "age", "--name", "base"))
        (scores := study.data / "scores").mkdir()
        for name, it in ("A", first), ("B", second):
            rows = pd.DataFrame([(it.chromosome, it.position, it.alt, it.ref, 1)], columns=COLUMNS)
            prepare(cluster, write_public(tmp_path / "one.txt", rows), scores / f"{name}.weights")
        cluster.up()
        for model in ["--pheno", "y", "--covar", "A,B"], ["--pheno", "A", "--covar", "B"]:
            status = cluster.outcome(cluster.submit(*model, "--site-intercepts", "--no-variants"))
            assert status["state"] in ("held", "refused"), status


def test_a_score_of_any_format_is_right_although_a_worker_dies(tmp_path):
    data = synth(tmp_path / "data", sites=6, people=3000, variants=3000, format="mixed")
    truth, random = Data(data), np.random.default_rng(1)
    weights = {it: random.normal(0, 0.01) for it in truth.listed}
    rows = [(it.chromosome, it.position, it.alt, it.ref, w) for it, w in weights.items()]
    public = write_public(tmp_path / "all.txt", pd.DataFrame(rows, columns=COLUMNS), head="")
    with Cluster(data, tmp_path / "state", workers=2) as cluster, ThreadPoolExecutor() as pool:
        cluster.wait(cluster.submit("--pheno", "height", "--name", "base"))
        (data / "scores").mkdir()
        prepare(cluster, public, data / "scores/PGS1.weights")
        cluster.up()
        pause(cluster.node(name=(worker := "site01-worker-2"))["pid"])
        running = pool.submit(fit, cluster, tmp_path, "--pheno", "height", *MODEL)
        until(lambda: "begins to compute" in cluster.log("site01-gateway"), "the computation")
        cluster.kill(worker)
        cluster.start(worker)
        table = running.result()
    kept, scores = pd.read_csv(data / "scores/PGS1.weights", sep="\t", comment="#"), Counter()
    assert len(kept) > 2000
    for row in kept.itertuples():
        variant = Variant.of(str(row.CHROM), row.POS, row.REF, row.ALT)
        for site, dosages in truth.dosages(variant).items():
            scores[site] += np.nan_to_num(weights[variant] * (dosages - 2 * row.ALT_FREQ))
    tables = [
        pd.DataFrame({"IID": site.people, "PGS1": scores[name], "site": name}).merge(
            read_phenotypes(data / "sites" / name)
        )
        for name, site in truth.sites.items()
    ]
    people = pd.concat(tables).rename(columns={"height": "y"}).dropna(subset=["y", "age"])
    assert_terms(table, pooled(people, "y", people[["age", "PGS1"]], by_site(people)), people)


def test_a_study_of_fits_has_one_scores_weights_and_names_a_site_that_lacks_part(tmp_path):
    study = draw(tmp_path)
    for variant in COMMON[150:250]:
        study.dosages[variant][study.at("a")] = np.nan
    # One site has not measured this trait, which holds its fit.
    study.table["partial"] = study.table.y.mask(study.at("e")) + study.normal()
    (plan := tmp_path / "plan.csv").write_text("name,pheno\ny,y\npartial,partial\n")

    def register(sign):
        rows = public_rows(study).assign(effect_weight=lambda it: sign * it.effect_weight)
        (scores := study.data / "scores").mkdir(exist_ok=True)
        prepare(cluster, write_public(tmp_path / "public.txt", rows), scores / "PGS1.weights")
        cluster.up()

    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.wait(cluster.submit("--pheno", "y", "--covar", "age", "--name", "base"))
        register(-1)
        cluster.run("study", "submit", plan, "--name", "phewas", "--no-variants", *MODEL)
        assert [cluster.outcome(it)["state"] for it in ("y", "partial")] == ["complete", "held"]
        register(1)
        cluster.rebuild()
        if cluster.outcome("partial")["state"] == "held":
            cluster.approve("partial")
        cluster.wait("partial")
        out = tmp_path / "fits.tsv"
        done = cluster.run("fit", "--study", "phewas", "--out", out, check=False)
    assert done.returncode and "different weights for the score PGS1" in done.stderr
    assert set(pd.read_csv(out, sep="\t").NAME) == {"y"}
    lacking = [it for it in done.stderr.splitlines() if "of the variance of the score PGS1" in it]
    assert len(lacking) == 1 and "site a" in lacking[0], done.stderr
