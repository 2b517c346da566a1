"""A sign-in link works for as long as the manual says."""

from e2e.browser import fetch, login_link
from e2e.cluster import until

from .marker import known_issue, require
from .study import Study


@known_issue("the coordinator keeps unused links only in memory")
def test_a_sign_in_link_outlasts_a_restart(start, tmp_path):
    cluster = start(Study(tmp_path, sites=3).write())
    address, ticket = login_link(cluster).split("/#ticket=")
    cluster.kill("coordinator-1")
    cluster.start("coordinator-1")
    until(lambda: cluster.run("web", check=False).returncode == 0, "the page")
    require(fetch(f"{address}/api/pass", ticket, "POST")[0] == 200, "the link was refused")
