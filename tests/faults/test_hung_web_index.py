"""A hung disk under the web page's folder holds up only the page."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from e2e.browser import fetch, login_link
from e2e.cluster import NO_ADMISSION, Cluster, synth, until
from e2e.settings import amend

from .failing_disk import FailingDisk

HUB = "coordinator-1"


@pytest.mark.parametrize("name", [".link", "web-index"], ids=["links", "folder"])
def test_scans_run_while_the_pages_disk_hangs(tmp_path, name):
    data = synth(tmp_path / "data", sites=3, people=900, variants=30)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        amend(cluster.config(HUB), threads=1)
        (disk := FailingDisk(tmp_path)).restart(cluster, HUB)
        # The next request looks at this link's file.
        until(lambda: cluster.run("web", check=False).returncode == 0, "the page")
        with ThreadPoolExecutor() as pool, disk.fault("stall", name):
            pool.submit(cluster.run, "web", check=False)
            until(disk.calls, "the disk to hang")
            cluster.wait(cluster.submit("--pheno", "height"))
        address, ticket = login_link(cluster).split("/#ticket=")
        assert fetch(f"{address}/api/pass", ticket, "POST")[0] == 200
