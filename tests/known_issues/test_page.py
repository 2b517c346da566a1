"""The web page says which rows a scan has."""

import json

from e2e.browser import fetch, sign_in
from faults.test_retirement import give_archives, move  # noqa: F401

from .marker import known_issue, require
from .support import HEIGHT, finish


def listed_scans(cluster):
    address, session = sign_in(cluster)
    code, body = fetch(f"{address}/api/consortium", session)
    assert code == 200, body
    return json.dumps(json.loads(body)["scans"])


@known_issue("the page's lists are not told that a scan is retired")
def test_the_page_does_not_list_a_retired_scan_as_an_ordinary_one(start, give_archives):  # noqa: F811
    give_archives(cluster := start())
    cluster.scan = finish(cluster, *HEIGHT)
    move(cluster, "retire")
    listed = listed_scans(cluster)
    assert cluster.scan in listed
    require("retired" in listed or "archives" in listed, "the scan is only called complete")
