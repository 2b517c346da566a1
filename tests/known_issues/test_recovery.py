"""Scans go on with what is left, and again once a site is back, with no command."""

from e2e.cluster import until
from faults.shards import WatchedSite

from .marker import known_issue, require
from .support import HEIGHT, WORKER, completes_soon, finish, state


@known_issue("an admission waits for sites that have all their shards")
def test_a_new_scan_gets_the_rows_of_the_shards_that_are_left(start):
    cluster = start(rules={}, sites=5, variants=2048, workers=2)
    WatchedSite(cluster, "site01", [[0, 2], [1, 2]])
    finish(cluster, *HEIGHT)
    for file in (cluster.data / "sites/site01").glob("genotypes.*"):
        file.unlink()
    for name in (WORKER, "site01-worker-2"):
        cluster.kill(name)
    cluster.start("site01-worker-2")
    status = cluster.outcome(cluster.submit(*HEIGHT, "--site-timeout", "8s"))
    require(status["published"] > 0, "the other worker's variants get no row")


@known_issue("only scans with --on-site-loss refuse are resumed when a site returns")
def test_a_reduced_study_goes_on_when_its_site_returns(start, tmp_path):
    cluster = start(sites=6, variants=600)
    (plan := tmp_path / "plan.csv").write_text("name,pheno\nreduced,height\n")
    cluster.kill(WORKER)
    options = ("--on-site-loss", "reduce", "--site-timeout", "3s")
    cluster.run("study", "submit", plan, "--name", "paper", *options)
    until(lambda: state(cluster, "reduced") == "incomplete", "the timeout")
    cluster.start(WORKER)
    finish(cluster, *HEIGHT)
    require(completes_soon(cluster, "reduced"), "the scan waits for `study resume`")
