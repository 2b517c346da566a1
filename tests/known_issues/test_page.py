"""The web page says which rows a scan has, and a study's report shows all its tables."""

import json

from e2e.browser import fetch, sign_in
from faults.test_retirement import give_archives, move  # noqa: F401

from .marker import known_issue, require
from .sequenced import Sequenced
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


@known_issue("the report's page has no table of genes")
def test_a_studys_page_shows_its_gene_tests(start, tmp_path):
    study = Sequenced(tmp_path)
    for first in (1, 2):
        study.table["y"] += study.dosages[study.add("APOB", range(first, study.count, 67))]
    cluster = start(study.write_sequenced())
    (plan := tmp_path / "plan.csv").write_text("name,pheno\nlipids,y\n")
    cluster.run("study", "submit", plan, "--name", "paper", "--masks")
    cluster.run("study", "wait", "paper")
    cluster.run("study", "report", "paper", "--out", out := tmp_path / "paper")
    assert any("APOB" in table.read_text() for table in out.glob("genes/*.tsv"))
    page = (out / "index.html").read_text()
    require("LOG10P_GENE" in page or "N_GENES" in page, "the page has no gene test")
