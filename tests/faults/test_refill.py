"""Analysts go on working while a coordinator fetches its rows back from the sites."""

from e2e.cluster import until

from .test_keepers import consortium, lose_coordinators_disk, wait_for_upload


def test_a_report_can_be_replaced_during_a_long_refill(tmp_path):
    with consortium(tmp_path, 3) as cluster:
        scans = [cluster.submit("--pheno", trait) for trait in ("height", "disease")]
        cluster.run("scan", "wait", *scans)
        cluster.run(*(report := ("scan", "report", scans[0], "--out", tmp_path / "a.html")))
        wait_for_upload(cluster)
        (point := cluster.state / "pause-points" / "refill").mkdir(parents=True)
        lose_coordinators_disk(cluster)
        wait_for_upload(cluster)
        cluster.run(*report)
        is_refilled = lambda: "has all of its rows again" in cluster.log("coordinator-1")
        assert not is_refilled()
        point.rmdir()
        until(is_refilled, "the refill")
