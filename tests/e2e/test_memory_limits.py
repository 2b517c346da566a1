"""Whatever one analyst submits, the nodes stay near `peer_memory_mb`, and scans finish or say why
they cannot."""

import re

import numpy as np
import pandas as pd
import pytest
from operating.support import restart

from .cluster import NO_ADMISSION, SMALL_GROUPS, Cluster, audit_files, synth, until
from .memory import WatchedMemory
from .settings import amend

COORDINATOR, GATEWAY, WORKER = "coordinator-1", "site02-gateway", "site01-worker-1"
HEIGHT = ("--pheno", "height")
# These make a request of nearly a megabyte.
LONG_FILTERS = ["--keep-if", "age!=" + "x" * 1000] * 900
NOISE = [f"noise{index}" for index in range(48)]
# A batch of this scan has rounds of over a megabyte.
LARGE_ROUNDS = ("--pheno", "disease", "--covar", ",".join(NOISE), "--full-newton")
AMPLE_MB = 4000


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    data = synth(tmp_path_factory.mktemp("memory") / "data", sites=3, people=900, variants=600)
    random = np.random.default_rng(1)
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        header, *lines = path.read_text().splitlines()
        lines = ["\t".join([line, *map(str, random.random(len(NOISE)))]) for line in lines]
        path.write_text("\n".join(["\t".join([header, *NOISE]), *lines, ""]))
    return data


@pytest.fixture
def cluster(data, tmp_path):
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        yield cluster


def limit(cluster, name, megabytes):
    amend(cluster.config(name), peer_memory_mb=megabytes)
    restart(cluster, name)


def audit_log(cluster, name):
    logs = audit_files(cluster.state / cluster.node(name=name)["state_dir"])
    return "".join(log.read_text() for log in logs)


def test_an_analysts_stored_requests_stay_near_the_memory_limit(cluster):
    limit(cluster, COORDINATOR, 8)
    cluster.scan(*HEIGHT)
    cluster.kill(WORKER)
    tries = [cluster.run("scan", "submit", *HEIGHT, *LONG_FILTERS, check=False) for _ in range(10)]
    assert all(done.returncode == 0 for done in tries[:4])
    assert "raise `peer_memory_mb`" in tries[-1].stderr


def test_cancelled_requests_beyond_the_limit_do_not_cut_the_sites_off(cluster):
    cluster.kill(WORKER)
    cluster.kill(GATEWAY)
    cancelled = [cluster.submit(*HEIGHT, *LONG_FILTERS) for _ in range(6)]
    for scan in cancelled:
        cluster.run("scan", "cancel", scan)
    scan = cluster.submit(*HEIGHT)
    limit(cluster, COORDINATOR, 3)
    amend(cluster.config(GATEWAY), peer_memory_mb=3)
    cluster.start(GATEWAY)
    cluster.start(WORKER)
    assert cluster.outcome(scan)["state"] == "complete"
    until(
        lambda: all(f"{scan} was cancelled" in audit_log(cluster, GATEWAY) for scan in cancelled),
        "the site that was away to hear of every cancel",
    )


@pytest.mark.parametrize(
    "node, cause",
    [(GATEWAY, "site02 .* than its gateway allows"), (COORDINATOR, "than the coordinator allows")],
    ids=["gateway", "coordinator"],
)
def test_a_scan_that_does_not_fit_says_so_and_runs_once_the_limit_is_raised(cluster, node, cause):
    cluster.kill(WORKER)
    scan = cluster.submit(*LARGE_ROUNDS, "--site-timeout", "1h")
    limit(cluster, node, 1)
    cluster.start(WORKER)
    until(
        lambda: re.search(f"{cause}.*`peer_memory_mb`", cluster.scan_status(scan)["reason"] or ""),
        "the status to name the limit",
    )
    limit(cluster, node, AMPLE_MB)
    status = cluster.outcome(scan)
    assert (status["state"], status["published"]) == ("complete", status["variants"])


def test_wide_scans_are_admitted_a_few_at_a_time(data, tmp_path):
    traits = ",".join(f"height^{1 + j / 100:.2f}" for j in range(12))
    covariates = ",".join(f"age^{1 + j / 1000:.3f}" for j in range(498))
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, workers=1) as cluster:
        model = ["--pheno", traits, "--covar", covariates, "--site-intercepts"]
        cluster.run("scan", "submit", *model, "--dry-run")
        sizes = re.findall(r"checking (\d+) scans", audit_log(cluster, GATEWAY))
        assert max(map(int, sizes)) <= 9


def test_a_site_stays_within_its_memory_although_one_batchs_sums_exceed_it(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=3400, variants=128)
    random, traits = np.random.default_rng(1), [f"event{index}" for index in range(8)]
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t", dtype=str, keep_default_na=False)
        levels = 200 if len(table) > 1000 else 3
        table["batch"] = [f"b{index % levels}" for index in range(len(table))]
        table["time"] = random.integers(1, 10, len(table))
        for trait in traits:
            others = (random.random(len(table) - 2 * levels) < 0.3).astype(int)
            table[trait] = [1] * levels + [0] * levels + list(others)
        table.to_csv(path, sep="\t", index=False)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        worker = WatchedMemory(cluster, WORKER, memory_mb=150)
        gateway = WatchedMemory(cluster, "site01-gateway", peer_memory_mb=300)
        model = ["--model", "cox", "--time", "time", "--site-cat-covar", "batch"]
        submitted = cluster.run("scan", "submit", "--pheno", *traits, *model).stdout.splitlines()
        assert [cluster.outcome(line.split()[0])["state"] for line in submitted] == ["complete"] * 8
        assert worker.peak_mb() < 150
        assert gateway.peak_mb() < 300


def test_cox_null_fits_with_many_levels_stay_within_a_gateways_memory(tmp_path):
    gateway, limit_mb = "site01-gateway", 350
    data = synth(tmp_path / "data", sites=3, people=12_000, variants=4)
    random, traits = np.random.default_rng(1), [f"trait{index}" for index in range(24)]
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t", dtype=str, keep_default_na=False)
        table["batch"] = np.arange(len(table)) % (100 if "site01" in path.parts else 3)
        table["time"] = random.integers(1, 10, len(table))
        table[traits] = random.integers(2, size=(len(table), len(traits)))
        table.to_csv(path, sep="\t", index=False)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        watched = WatchedMemory(cluster, gateway, peer_memory_mb=limit_mb)
        model = ["--model", "cox", "--time", "time", "--site-cat-covar", "batch"]
        cluster.run("scan", "submit", "--pheno", *traits, *model)
        is_within = lambda: watched.peak_mb() < limit_mb
        plans = lambda: audit_log(cluster, gateway).count("verdict on")
        until(lambda: plans() == len(traits) or not is_within(), "the plans", interval_s=0.5)
        assert watched.peak_mb() < limit_mb


def test_new_scores_are_computed_a_few_at_a_time(tmp_path):
    gateway, limit_mb, names = "site01-gateway", 30, [f"PGS{index}" for index in range(24)]
    data = synth(tmp_path / "data", sites=3, people=600, variants=30_000)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        rows = pd.read_csv(cluster.scan(*HEIGHT, "--name", "base"), sep="\t")
        columns = {
            "CHROM": "hm_chr",
            "POS": "hm_pos",
            "ALT": "effect_allele",
            "REF": "other_allele",
        }
        public, random = rows[list(columns)].rename(columns=columns), np.random.default_rng(1)
        (data / "scores").mkdir()
        for name in names:
            public["effect_weight"] = random.normal(0, 0.01, len(public)).round(5)
            public.to_csv(tmp_path / "public.txt", sep="\t", index=False)
            out = data / "scores" / f"{name}.weights"
            cluster.run("score", "prepare", tmp_path / "public.txt", "--scan", "base", "--out", out)
        cluster.up()
        watched = WatchedMemory(cluster, gateway, peer_memory_mb=limit_mb)
        fit = ["fit", *HEIGHT, "--site-intercepts", "--covar"]
        cluster.run(*fit, "age", "--out", tmp_path / "plain.tsv")
        before = watched.peak_mb()
        cluster.run(*fit, ",".join(names), "--out", tmp_path / "scores.tsv")
        assert watched.peak_mb() - before < limit_mb / 2
