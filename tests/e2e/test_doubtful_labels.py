"""A label that one person has, and that may stand for a missing value."""

from .cluster import NO_ADMISSION, Cluster, synth
from .cohorts import read_phenotypes, write_phenotypes


def test_only_the_sites_own_log_shows_where_a_rare_doubtful_label_is(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=600, variants=50)
    sites = sorted((data / "sites").iterdir())
    for site in sites:
        table = read_phenotypes(site)
        table["batch"] = [["a", "b"][person % 2] for person in range(len(table))]
        if site == sites[1]:
            table.loc[table.index[0], "batch"] = "NONE"
        write_phenotypes(site, table)
    with Cluster(data, tmp_path / "state", rules=NO_ADMISSION) as cluster:
        status = cluster.outcome(cluster.submit("--pheno", "height", "--keep-if", "batch!=a"))
        assert status["state"] == "failed" and "`batch NONE=NA`" in status["reason"]
        assert not any(site.name in status["reason"] for site in sites)
        logs = [cluster.log(f"{site.name}-gateway") for site in sites]
        assert ["undeclared label" in log for log in logs] == [False, True, False]
