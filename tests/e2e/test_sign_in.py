"""A sign-in link works once, for as long as the manual says."""

from .browser import fetch, login_link
from .cluster import NO_ADMISSION, Cluster, synth, until


def test_a_sign_in_link_outlasts_a_restart(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=30)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        address, ticket = login_link(cluster).split("/#ticket=")
        for status in (200, 401):
            cluster.kill("coordinator-1")
            cluster.start("coordinator-1")
            until(lambda: cluster.run("web", check=False).returncode == 0, "the page")
            assert fetch(f"{address}/api/pass", ticket, "POST")[0] == status
