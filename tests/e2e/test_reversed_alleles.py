"""A variant at which one site counts the other allele is missing at that site, in all that a scan reads."""

import json
import shutil
import subprocess
from contextlib import ExitStack

import numpy as np
import pandas as pd
import pytest
from faults.shards import WatchedSite
from known_issues.study import MODEL, Study, call, snps, variant_id, write_records
from oracle import Variant, read_results
from scipy.special import expit, logit
from scipy.stats import norm

from .browser import fetch, sign_in
from .cluster import NO_ADMISSION, SMALL_GROUPS, Cluster, Failed, cofit, until
from .cohorts import declare, plink2
from .same_fit import assert_same_fit

# Every seventh is an A/T SNP, as the reversed ones are.
VARIANTS = [Variant("1", 10 * k + 10, "A", "T" if k % 7 == 3 else "G") for k in range(400)]
REVERSED = [VARIANTS[k] for k in (3, 129, 353)]
NOTICE = "site a: some of its variants seem to count the other allele"


@pytest.fixture
def start(tmp_path):
    def start(study, rules=NO_ADMISSION, state="state", **options):
        return stack.enter_context(Cluster(study.data, tmp_path / state, rules, **options))

    with ExitStack() as stack:
        yield start


def linked_study(folder, variants=VARIANTS, **options):
    """The reversed variants are at a frequency of one half, so only their linkage can show them."""
    study = Study(folder, variants, **options)
    latent = study.random.normal(size=(2, len(study.home)))
    for variant in variants:
        latent = 0.97 * latent + np.sqrt(1 - 0.97**2) * study.random.normal(size=latent.shape)
        frequency = 0.5 if variant in REVERSED else study.random.uniform(0.1, 0.5)
        study.dosages[variant] = 1.0 * (latent < norm.ppf(frequency)).sum(axis=0)
    study.table["y"] += 0.3 * study.dosages[REVERSED[0]]
    return study


def write_reversed(study, sites="a"):
    study.write()
    for site in sites:
        wrong = {v: list(map(call, 2 - study.dosages[v][study.at(site)])) for v in REVERSED}
        records = study.calls(site) | wrong
        write_records(study.file("genotypes.vcf.gz", site), study.ids(site), records)
    return study


def drop_reversed(study):
    for variant in REVERSED:
        study.dosages[variant][study.at("a")] = np.nan
    return study


def scanned(cluster, *words):
    """Returns a scan's rows, and its notices about reversed variants."""
    cluster.wait(scan := cluster.submit(*MODEL.arguments(), *words))
    notices = [it for it in cluster.scan_status(scan)["notices"] if "count the other" in it]
    return read_results(cluster.results(scan)), notices


def unmarked_export(cluster, *words):
    """Exports a scan that may be conditioned on a reversed variant, without `SITES_SET_ASIDE`."""
    cluster.wait(scan := cluster.submit(*words))
    out = cluster.state.parent / f"{scan}.tsv"
    cluster.run("scan", "results", scan, "--out", out, "--accept-doubted", scan)
    table = pd.read_table(out, dtype=str, keep_default_na=False)
    return table.drop(columns="SITES_SET_ASIDE", errors="ignore").to_csv(sep="\t", index=False)


def listed(cluster, site):
    out = cluster.state.parent / f"{site}-reversed.txt"
    cofit("qc", "--gateway", cluster.config(f"{site}-gateway"), "--reversed", out)
    return [line for line in out.read_text().splitlines() if not line.startswith("#")]


def freeze(cluster):
    until(lambda: cluster.run("doctor", check=False).returncode == 0, "the sites are ready")
    cluster.as_approver("freeze", "--variants", cluster.data / "variants.tsv")


def assert_missing_at_a(study, cluster):
    rows, notices = scanned(cluster)
    assert [row["STATUS"] for row in rows] == ["OK"] * len(VARIANTS)
    assert not study.first_wrong(rows)
    assert len(notices) == 1 and notices[0].startswith(NOTICE) and "qc --reversed" in notices[0]
    assert listed(cluster, "a") == list(map(variant_id, REVERSED))


def test_patterns_that_are_found_during_the_vote_leave_out_the_reversed_variants(start, tmp_path):
    study = linked_study(tmp_path)
    for variant in [*REVERSED, *VARIANTS[::50]]:
        study.dosages[variant][np.flatnonzero(study.at("a"))[:40]] = np.nan
    cluster = start(write_reversed(study), SMALL_GROUPS)
    assert listed(cluster, "a") == list(map(variant_id, REVERSED))
    saved = cluster.state / "state/a-gateway/missing-calls"
    during_the_vote = saved.read_bytes()
    cluster.down()
    saved.unlink()
    cluster.up()
    scanned(cluster)
    assert saved.read_bytes() == during_the_vote


def test_each_row_says_whose_dosages_it_ignores(start, tmp_path):
    cluster = start(write_reversed(linked_study(tmp_path)))
    names = list(map(variant_id, REVERSED))

    def marks(*words, out="table.tsv"):
        cluster.run(*words, "--out", path := tmp_path / out)
        table = pd.read_table(path)
        assert set(table.SITES) == {"a,b,c,d,e"}
        return table.set_index("ID").SITES_SET_ASIDE.dropna().to_dict()

    cluster.wait(scan := cluster.submit("--pheno", "y"))
    cluster.wait(part := cluster.submit("--pheno", "y", "--region", "1:1000-2000"))
    assert marks("scan", "results", scan, out="all.tsv") == dict.fromkeys(names, "a")
    assert marks("scan", "results", part, out="part.tsv") == {names[1]: "a"}
    cluster.run("scan", "results", scan, "--out", tmp_path / "all.parquet")
    assert b"SITES_SET_ASIDE" in (tmp_path / "all.parquet").read_bytes()
    for out in "all.tsv", "part.tsv", "all.parquet":
        for options in [], ["--online"]:
            cluster.run("verify", tmp_path / out, *options)
    (wanted := tmp_path / "wanted.txt").write_text(f"{variant_id(VARIANTS[9])}\n{names[2]}\n")
    assert marks("lookup", wanted) == {names[2]: "a"}
    assert marks("scan", "loci", scan) == {names[0]: "a"}
    address, session = sign_in(cluster)
    found = json.loads(fetch(f"{address}/api/search?query={names[2]}", session)[1])
    assert [row["set_aside"] for row in found["rows"]] == [["a"]]

    # A mark cannot be removed unnoticed, but release 0.5.0 wrote neither the column nor its description.
    text = (export := tmp_path / "all.tsv").read_text()
    export.write_text(text.replace("\ta\n", "\tNA\n", 1))
    for options in [], ["--online"]:
        assert "SITES_SET_ASIDE" in cluster.run("verify", export, *options, check=False).stderr
    export.write_text("".join(line.rpartition("\t")[0] + "\n" for line in text.splitlines()))
    assert cluster.run("verify", export, check=False).returncode
    assert "does not mark" in cluster.run("verify", export, "--online").stderr
    unmarked = cluster.scan("--pheno", "y", "--region", "1:100-1000")
    assert "SITES_SET_ASIDE" not in unmarked.read_text()


@pytest.mark.parametrize("cause", ["forced REF", "stale dosages"])
def test_files_that_plink_left_without_a_trace_give_no_wrong_row(start, tmp_path, cause):
    study = linked_study(tmp_path)
    study.write(own_genotypes="a")
    (tmp_path / "genome.fa").write_text(">1\n" + "A" * 10 * (len(VARIANTS) + 2) + "\n")
    records, here = {}, study.at("a")
    for variant, truth in study.dosages.items():
        dosages = np.maximum(truth[here], 0.125)
        if cause == "forced REF":
            truth[here] = dosages
        if variant in REVERSED:
            # The other strand leaves the values as they are, and another order of alleles does not.
            dosages = dosages if cause == "forced REF" else 2 - dosages
            variant = variant._replace(ref=variant.alt, alt=variant.ref)
        records[variant] = [f"{call(round(dosage))}:{dosage}" for dosage in dosages]
    fields = {"GT": "Number=1,Type=String", "DS": "Number=1,Type=Float"}
    records[Variant("1", 10 * len(VARIANTS) + 10, "A", "G")] = records[VARIANTS[0]]
    source = write_records(tmp_path / "in.vcf.gz", study.ids(), records, fields)
    out, genome = study.file("genotypes"), tmp_path / "genome.fa"
    if cause == "forced REF":
        forced = [
            "--fa",
            genome,
            "--ref-from-fa",
            "force",
            "--make-pgen",
            "--out",
            tmp_path / "all",
        ]
        plink2("--vcf", source, "dosage=DS", *forced)
        kept = ["--chr", 1, "--to-bp", VARIANTS[-1].position]
        plink2("--pfile", tmp_path / "all", *kept, "--make-pgen", "--out", out)
    else:
        quality = tmp_path / "quality.txt"
        quality.write_text('##INFO=<ID=R2,Number=1,Type=Float,Description="">\n')
        script = f"bcftools annotate -h {quality} {source} | bcftools norm -c s -f {genome} >x.vcf"
        subprocess.run(["bash", "-eo", "pipefail", "-c", script], cwd=tmp_path, check=True)
        guesses = ["--hard-call-threshold", 0.499, "--make-pgen", "erase-dosage", "--out", out]
        plink2("--vcf", tmp_path / "x.vcf", "dosage=DS", *guesses)
        declare(out.parent, strand="forward")
    out.with_suffix(".log").unlink()
    assert_missing_at_a(drop_reversed(study), start(study))


def test_sound_sites_lose_no_variant(start, tmp_path):
    study = linked_study(tmp_path)
    study.write()
    cluster = start(study)
    rows, notices = scanned(cluster)
    assert {row["N_CALLED"] for row in rows} == {"1500"} and not notices
    assert [listed(cluster, site) for site in study.sites] == [[]] * 5


def test_neighbours_that_are_reversed_together_are_set_aside(start, tmp_path):
    study = linked_study(tmp_path)
    runs = {20: 2, 50: 3, 80: 5, 140: 8, 180: 12, 220: 20, 290: 40}
    wrong = [it for first, length in runs.items() for it in VARIANTS[first : first + length]]
    for variant in wrong:
        truth = study.dosages[variant]
        study.dosages[variant] = np.where(study.at("a"), 2 - truth, truth)
    study.write()
    cluster = start(study)
    expected = [list(map(variant_id, wrong)), [], [], [], []]
    assert [listed(cluster, site) for site in study.sites] == expected


def test_variants_that_one_batch_reversed_before_a_merge_are_set_aside(start, tmp_path):
    study = linked_study(tmp_path)
    batch = np.flatnonzero(study.at("a"))[150:]
    for variant in REVERSED:
        study.dosages[variant][batch] = 2 - study.dosages[variant][batch]
    study.write()
    assert_missing_at_a(drop_reversed(study), start(study))


def share_caught(start, study, variants):
    """Reverses these variants at site a, and returns the share of them that it sets aside."""
    for variant in variants:
        truth = study.dosages[variant]
        study.dosages[variant] = np.where(study.at("a"), 2 - truth, truth)
    study.write()
    caught = listed(start(), "a")
    return np.mean([variant_id(variant) in caught for variant in variants])


def distant_array(folder, linkage_kept):
    """Site a has drifted frequencies and weaker linkage, as the benchmark's African array does."""
    study = Study(folder, variants := snps(2000))
    latent = study.random.normal(size=(2, len(study.home)))
    for variant in variants:
        linkage = study.random.uniform(0.5, 1) * np.where(study.at("a"), linkage_kept, 1)
        latent = linkage * latent + np.sqrt(1 - linkage**2) * study.random.normal(size=latent.shape)
        drift = 1.3 * study.random.normal() * study.at("a")
        frequency = expit(logit(study.random.uniform(0.05, 0.5)) + drift)
        study.dosages[variant] = 1.0 * (latent < norm.ppf(frequency)).sum(axis=0)
    return study, variants


def test_reversed_runs_in_the_array_of_a_distant_ancestry_are_set_aside(start, tmp_path):
    study, variants = distant_array(tmp_path, linkage_kept=0.7)
    runs = [it for first in range(100, 2000, 250) for it in variants[first : first + 10]]
    assert share_caught(lambda: start(study), study, runs) >= 0.75


@pytest.mark.parametrize("linkage_kept", [0.7, 0.4])
def test_most_single_reversals_in_the_array_of_a_distant_ancestry_are_set_aside(
    start, tmp_path, linkage_kept
):
    study, variants = distant_array(tmp_path, linkage_kept)
    assert share_caught(lambda: start(study), study, variants[25::50]) >= 0.75


@pytest.mark.parametrize("frequency", [0.08, 0.25])
def test_a_whole_block_that_is_reversed_is_set_aside(start, tmp_path, frequency):
    study, block = linked_study(tmp_path), VARIANTS[200:212]
    shape = (2, len(study.home))
    haplotypes = study.random.random(shape) < frequency
    for variant in block:
        is_own, own = study.random.random(shape) < 0.05, study.random.random(shape) < frequency
        truth = 1.0 * np.where(is_own, own, haplotypes).sum(axis=0)
        study.dosages[variant] = np.where(study.at("a"), 2 - truth, truth)
    study.write()
    assert listed(start(study), "a") == list(map(variant_id, block))


def test_every_analysis_equals_that_of_a_site_which_lacks_those_variants(start, tmp_path):
    variants = VARIANTS + snps(100, "2") + snps(100, "3")
    reversing = write_reversed(linked_study(tmp_path / "reversing", variants, sites=8, people=400))
    lacking = drop_reversed(linked_study(tmp_path / "lacking", variants, sites=8, people=400))
    lacking.write()
    clusters = [start(reversing, state="one"), start(lacking, state="other")]
    for words in [
        ("--site-intercepts", "--heterogeneity"),
        ("--condition", variant_id(REVERSED[0])),
        ("--polygenic", "--site-intercepts"),
        ("--coding", "recessive"),
    ]:
        assert_same_fit(*(unmarked_export(it, *MODEL.arguments(), *words) for it in clusters))
    assert not scanned(clusters[0], "--chr", "2")[1]


def test_a_sites_components_are_those_of_its_sound_genotypes(start, tmp_path):
    sound = linked_study(tmp_path / "sound")
    sound.write()
    reversing = write_reversed(linked_study(tmp_path / "reversing"))
    words = ("--site-intercepts", "--site-pcs", 2)
    one, other = (
        scanned(start(it, state=it.folder.name + "-state"), *words)[0] for it in [sound, reversing]
    )
    kept = [pair for pair, variant in zip(zip(one, other), VARIANTS) if variant not in REVERSED]
    assert max(abs(float(a["BETA"]) - float(b["BETA"])) for a, b in kept) < 1e-5


def test_the_variants_stay_missing_on_shards_and_after_a_lost_disk(start, tmp_path):
    study = drop_reversed(write_reversed(linked_study(tmp_path)))
    cluster = start(study, rules={}, workers=2)
    assert_missing_at_a(study, cluster)
    for is_frozen_again in [False, True]:
        nodes = cluster.nodes(site="a")
        for node in nodes:
            cluster.kill(node["name"])
        for node in nodes:
            for folder in filter(None, [node["state_dir"], node.get("history_dir")]):
                shutil.rmtree(folder, ignore_errors=True)
        for node in nodes:
            cluster.start(node["name"])
        if is_frozen_again:
            freeze(cluster)
        assert_missing_at_a(study, cluster)
    WatchedSite(cluster, "a", [[0, 2], [1, 2]])
    assert_missing_at_a(study, cluster)
    # The other worker then reads that shard from the files.
    cluster.kill("a-worker-2")
    assert_missing_at_a(study, cluster)


def test_a_rebuild_keeps_a_scan_that_is_conditioned_on_such_a_variant(start, tmp_path):
    cluster = start(write_reversed(linked_study(tmp_path, sites=6)), rules={})
    words = (*MODEL.arguments(), "--condition", variant_id(REVERSED[0]))
    first = unmarked_export(cluster, *words)
    cluster.rebuild()
    assert_same_fit(unmarked_export(cluster, *words), first)


def test_a_scan_names_a_conditioning_variant_that_a_site_has_set_aside(start, tmp_path):
    cluster = start(write_reversed(linked_study(tmp_path)))
    sound = next(it for it in VARIANTS if it not in REVERSED)
    for variant, count in [(REVERSED[0], 1), (sound, 0)]:
        cluster.wait(scan := cluster.submit(*MODEL.arguments(), "--condition", variant_id(variant)))
        named = [it for it in cluster.scan_status(scan)["notices"] if "no row is conditioned" in it]
        assert len(named) == count
        assert (cluster.scan_status(scan)["checks"] == "failed") == bool(count)
        assert all(f"site a: it has set aside {variant_id(variant)}" in it for it in named)


@pytest.mark.parametrize("sites", ["abc", "abcdef"])
def test_no_two_freezes_differ_by_an_unchanged_sites_part(start, tmp_path, sites):
    """Half or all of the sites are reversed alike, until all but one correct their files."""
    study = write_reversed(linked_study(tmp_path, sites=6), sites)
    cluster = start(study, rules={})
    assert {row["N_CALLED"] for row in scanned(cluster)[0]} == {"1800"}
    cluster.down()
    write_reversed(study)
    cluster.up()
    rows, notices = scanned(cluster)
    withheld = [row["ID"] for row in rows if row["STATUS"] != "OK"]
    assert withheld == listed(cluster, "a") == list(map(variant_id, REVERSED))
    assert len(notices) == 1 and "they are withheld" in notices[0]
    cluster.wait(scan := cluster.submit(*MODEL.arguments()))
    cluster.run("scan", "withheld", scan, "--out", tmp_path / "withheld.tsv")
    assert (tmp_path / "withheld.tsv").read_text().count("earlier_scan") == len(REVERSED)
    conditioned = cluster.submit(*MODEL.arguments(), "--condition", withheld[0])
    assert "site a seems to count its other allele" in cluster.outcome(conditioned)["reason"]

    cluster.down()
    study.file("exclude.txt").write_text((tmp_path / "a-reversed.txt").read_text())
    cluster.up()
    rows, notices = scanned(cluster)
    assert {row["STATUS"] for row in rows} == {"OK"} and not notices
    assert not drop_reversed(study).first_wrong(rows)


def test_a_site_whose_dosages_are_all_reversed_stops_the_freeze(start, tmp_path):
    study = Study(tmp_path, snps(400))
    for variant in study.dosages:
        dosages = 1.0 * study.random.binomial(2, 0.05, len(study.home))
        study.dosages[variant] = np.where(study.at("d"), 2 - dosages, dosages)
    study.write()
    with pytest.raises(Failed, match="dosages of site d count the other allele"):
        start(study)
