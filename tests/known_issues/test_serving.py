"""Published results are served to every analyst, whatever has happened since."""

import json
import shutil
import urllib.request

from e2e.cluster import until
from e2e.settings import settings_of
from operating.support import names, restart
from operating.test_charter import is_accepted, profile

from .marker import known_issue, require
from .support import (
    COORDINATOR,
    HEIGHT,
    add_analyst,
    amend_charter,
    answers_soon,
    finish,
    kill,
    new_key,
    public_key,
    soon,
    start_nodes,
)


def require_served(cluster, scan):
    words = ("scan", "results", scan, "--out", cluster.state.parent / "served.tsv")
    require(answers_soon(cluster, *words), "the published rows are not served")


@known_issue("the embedded ledger has one copy, and no fix is known")
def test_published_rows_outlive_the_disk_of_an_embedded_ledger(start):
    cluster = start()
    scan = finish(cluster, *HEIGHT)
    cluster.kill(COORDINATOR)
    (cluster.state / "ledger").rename(cluster.state.parent / "lost")
    cluster.run("local", "start", "--state", cluster.state, COORDINATOR, check=False)
    require_served(cluster, scan)


@known_issue("after a restart of most nodes, the coordinator must hear every site")
def test_results_are_served_after_a_power_cut_that_one_site_does_not_survive(start):
    cluster = start(sites=6)
    scan, nodes = finish(cluster, *HEIGHT), [COORDINATOR, *names(cluster, "gateway")]
    kill(cluster, *nodes)
    start_nodes(cluster, *nodes[:-1])
    require_served(cluster, scan)


@known_issue("sites that have never seen the ledger count as witnesses")
def test_results_are_served_before_newly_added_sites_have_started(start, tmp_path):
    cluster = start()
    scan = finish(cluster, *HEIGHT)
    sites = [f"--site=new{k},{new_key(tmp_path / f'{k}.key')},500" for k in range(3)]
    ben = f"--analyst=ben,{new_key(tmp_path / 'ben.key')}"
    amend_charter(cluster, "add", *sites, ben)
    ben = profile(tmp_path, "ben", cluster.state / "charter.toml", tmp_path / "ben.key")
    until(lambda: is_accepted(ben), "the coordinator to record the edition")
    restart(cluster, COORDINATOR)
    require_served(cluster, scan)


@known_issue("an analyst's own charter must have their new key")
def test_an_analyst_who_rotates_can_keep_their_charter(start, tmp_path):
    cluster = start()
    charter, key = cluster.state / "charter.toml", tmp_path / "next.key"
    earlier = shutil.copy(charter, tmp_path / "earlier.toml")
    public = cluster.run("key", "rotate", settings_of(cluster.profile)["key"], key).stdout.strip()
    amend_charter(cluster, "rotate", f"--analyst=analyst,{public}")
    until(lambda: is_accepted(profile(tmp_path, "new", charter, key)), "the new key to work")
    require(is_accepted(profile(tmp_path, "kept", earlier, key)), "the analyst is locked out")


def fetch(url, token, method="GET"):
    request = urllib.request.Request(
        url, headers={"Authorization": f"Bearer {token}"}, method=method
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        return answer.read().decode()


def sign_in(cluster, who):
    """Returns a function that gives this analyst's view of a scan on the web page."""
    base, ticket = cluster.run("web", "--profile", who).stdout.strip().split("/#ticket=")
    token = fetch(f"{base}/api/pass", ticket, "POST")
    return lambda scan: json.loads(fetch(f"{base}/api/scans/{scan}", token))


@known_issue("the web page follows a scan in the name of its first viewer", strict=False)
def test_the_web_page_goes_on_when_its_first_viewer_is_revoked(start):
    cluster = start()
    ben = add_analyst(cluster, "ben")
    first, second = sign_in(cluster, ben), sign_in(cluster, cluster.profile)
    cluster.kill("site01-worker-1")
    first(scan := cluster.submit(*HEIGHT))
    amend_charter(cluster, "revoke", public_key(ben))
    until(lambda: second(scan) and not is_accepted(ben), "the revocation")
    cluster.start("site01-worker-1")
    until(lambda: second(scan) and cluster.scan_status(scan)["published"] == 200, "the scan")
    require(soon(lambda: (second(scan)["results"] or {}).get("loaded") == 200), "the page is stuck")
