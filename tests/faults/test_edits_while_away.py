"""A scan has one version of each site's data: the one that the site had at its first plan for it."""

from collections import defaultdict

import numpy as np
import pytest
from e2e.cluster import SMALL_GROUPS, Cluster, synth, until
from e2e.cohorts import read_phenotypes, write_phenotypes
from oracle import read_results

GATEWAY, BLANKED = "site01-gateway", 25
REDUCE = ("--pheno", "height", "--on-site-loss", "reduce", "--site-timeout", "3s")


@pytest.mark.parametrize("has_planned", [False, True])
def test_a_site_that_edits_its_files_while_it_is_away(tmp_path, has_planned):
    data = synth(tmp_path / "data", sites=6, people=3000, variants=30000)
    with Cluster(data, tmp_path / "state", {**SMALL_GROUPS, "policy": "none"}) as cluster:
        folder, point = data / "sites/site01", cluster.state / "pause-points/batch"
        everyone = sum(read_phenotypes(it)["height"].count() for it in data.glob("sites/*"))
        point.mkdir(parents=True)

        def publish_until(is_wanted):
            def sites():
                (point / "permit").touch()
                has_rows = cluster.scan_status(scan)["published"]
                rows = read_results(cluster.results(scan)) if has_rows else []
                return any(is_wanted(row["SITES"]) for row in rows if row["STATUS"] == "OK")

            until(sites, "such rows", interval_s=0.3)

        if not has_planned:
            cluster.kill(GATEWAY)
        scan = cluster.submit(*REDUCE)
        if has_planned:
            publish_until(lambda sites: "site01" in sites)
            cluster.kill(GATEWAY)
        publish_until(lambda sites: "site01" not in sites)
        table = read_phenotypes(folder)
        table.loc[table["height"].dropna().index[:BLANKED], "height"] = np.nan
        write_phenotypes(folder, table)
        cluster.start(GATEWAY)
        publish_until(lambda sites: "site01" in sites)
        until(lambda: "site01" not in str(cluster.scan_status(scan)["reason"]), "its return")
        point.rename(point.with_name("opened"))
        cluster.wait(scan, check=False)
        people = defaultdict(set)
        for row in read_results(cluster.results(scan)):
            if row["STATUS"] == "OK":
                people["site01" in row["SITES"]].add(int(row["N"]))
        assert people[True] == {everyone if has_planned else everyone - BLANKED}
        assert len(people[False]) == 1
