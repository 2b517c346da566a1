"""Polygenic fits and site PCs survive restarts, hide no fault and hold up no other work."""

import os
import shutil
import subprocess
from pathlib import Path

from e2e.cluster import COFIT, NO_ADMISSION, Cluster, paused, synth, take_turns, until
from e2e.genetic_cohort import GeneticCohort

from .test_blocking import background

HEIGHT = ("--pheno", "height", "--site-intercepts")


def has_saved_offsets(cohort, site, scan):
    """Whether the checkpoint has the digest of a kept file of columns. It is written after that file."""
    kept = cohort.kept(site, f"columns/{scan}*-{32 * '?'}")
    checkpoints = [path.read_bytes() for path in cohort.kept(site, f"columns/{scan}*.scores")]
    return any(bytes.fromhex(path.name[-32:]) in saved for path in kept for saved in checkpoints)


def test_a_restart_repeats_neither_the_source_scan_nor_a_finished_fit(tmp_path):
    cohort = GeneticCohort(tmp_path, a=500, b=8000, c=500)
    for site in cohort.sizes:
        cohort.write(site)
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION) as cluster:
        cohort.cluster = cluster
        fits = lambda: cluster.log("a-gateway").count("fitted its own polygenic predictor")
        worker, gateway = (cluster.node(name=name) for name in ("b-worker-1", "b-gateway"))
        slow_log = Path(gateway["state_dir"], "node.log").read_text
        with paused(worker["pid"]):
            scan = cohort.submit("height --polygenic")
            has_source = lambda: "finished a step of its source" in slow_log()
            take_turns(worker["pid"], gateway["pid"], has_source, "the source scan")
            until(fits, "the small site's fit")
            until(lambda: has_saved_offsets(cohort, "a", scan), "its offsets")
            cluster.kill("a-gateway")
            cluster.start("a-gateway")
            assert "fitted its own" not in slow_log()
        rows = cohort.rows(scan)
        assert fits() == 1 and cluster.log("a-gateway").count("finished a step of its source") == 1
        assert rows.equals(cohort.scan("height --polygenic"))


def test_a_scan_that_is_planned_without_a_withdrawn_person_does_not_fail_for_them(tmp_path):
    cohort = GeneticCohort(tmp_path, **dict.fromkeys("abcde", 600))
    with cohort.start() as cluster:
        cohort.scan("disease")
        with paused(cluster.node(name="b-worker-1")["pid"]):
            scan = cohort.submit("height --polygenic")
            until(lambda: cohort.kept("a", f"columns/{scan}*"), "the source scan's columns")
            (cluster.data / "sites/a/withdrawn.txt").write_text("a5\n")
            until(lambda: cohort.kept("a", f"columns/stopped-{scan}*"), "the columns' deletion")
        if cluster.outcome(scan)["state"] == "held":
            cluster.rebuild()
        status = cluster.outcome(scan)
    assert (status["state"], status["people"]) == ("complete", 2999), status["reason"]


def test_an_admission_does_not_wait_for_the_components_that_a_rebuild_needs(tmp_path):
    data = synth(tmp_path / "data", sites=5, people=3000, variants=400)
    with Cluster(data, tmp_path / "state") as cluster:
        cluster.scan(*HEIGHT, "--site-pcs", 2)
        cluster.kill(gateway := "site01-gateway")
        shutil.rmtree((disk := cluster.state / "state" / gateway) / "site-pcs")
        cluster.start(gateway)
        cluster.scan(*HEIGHT, "--region", "22")
        # Whoever opens a named pipe waits for a writer.
        for chunks in list(disk.glob("store/chunks*")):
            chunks.unlink()
            os.mkfifo(chunks)
        command = [COFIT, "history", "rebuild", "--profile", cluster.state / "approver.toml"]
        with subprocess.Popen(command) as rebuild:
            try:
                until(lambda: cluster.log(gateway).count("begins to compute its") == 2, "the PCs")
                cluster.run("scan", "submit", *HEIGHT, "--dry-run")
                assert rebuild.poll() is None
            finally:
                rebuild.kill()


def test_an_admission_does_not_wait_for_the_components_of_a_studys_dry_run(tmp_path):
    data = synth(tmp_path / "data", sites=5, people=3000, variants=400)
    (study := tmp_path / "study.tsv").write_text("name\tpheno\tsite-pcs\na\theight\t0\nb\tbmi\t2\n")
    with Cluster(data, tmp_path / "state") as cluster:
        (point := cluster.state / "pause-points/site-pcs").mkdir(parents=True)
        words = ["study", "submit", study, "--name", "paper", "--site-intercepts", "--dry-run"]
        with background(cluster, *words) as dry_run:
            until(lambda: cluster.log("coordinator-1").count("running scan=") == 2, "the dry run")
            cluster.scan(*HEIGHT, "--region", "22")
            assert "begins to compute its" not in cluster.log("site01-gateway")
            point.rmdir()
            assert dry_run.wait(cluster.timeout) == 0
