"""The page's searches say what a scan lacks, and show the answer to the latest query."""

import pandas as pd
import pytest

from .browser import Browser, login_link
from .cluster import NO_ADMISSION, Cluster, paused, synth, until
from .test_results_browser import cells, search_all

VARIANTS = 30_000
# Holds back the answer to the first search until `release` is called.
DELAY_FIRST_SEARCH = """
const usual = window.fetch;
window.fetch = async (url, options) => {
  if (!url.includes("/search?") || window.release) return usual(url, options);
  const released = new Promise((resolve) => (window.release = resolve));
  const answer = await (await usual(url, options)).json();
  await released;
  return { ok: true, json: async () => (setTimeout(() => (window.isAnswered = true)), answer) };
};
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("partial-scans")
    data = synth(folder / "data", sites=6, people=1800, variants=VARIANTS)
    with Cluster(data, folder / "state", NO_ADMISSION) as cluster:
        cluster.whole = cluster.submit("--pheno", "height", "--name", "whole")
        cluster.wait(cluster.whole)
        yield cluster


@pytest.fixture
def page(tmp_path):
    with Browser(tmp_path) as page:
        yield page
        assert page.complaints() == []


def rows_of(cluster, scan):
    return pd.read_csv(cluster.results(scan), sep="\t", dtype=str)


def test_a_search_of_all_scans_marks_those_that_lack_rows_or_sites(cluster, page):
    worker, soon = "site02-worker-1", ("--pheno", "height", "--site-timeout", "2s")
    with paused(cluster.node(name=worker)["pid"]):
        stopped = cluster.submit("--pheno", "height", "--name", "stopped")
        cluster.hold_midway(stopped, worker)
        cluster.run("scan", "cancel", stopped)
        assert cluster.outcome(cluster.submit(*soon, "--name", "empty"))["state"] == "incomplete"
        reduced = cluster.submit(*soon, "--name", "reduced", "--on-site-loss", "reduce")
        cluster.outcome(reduced)
    done, rerun = [rows_of(cluster, scan) for scan in (stopped, reduced)]
    variant = rerun[(rerun.STATUS == "OK") & ~rerun.ID.isin(done.ID)].iloc[0]
    there = rerun[rerun.CHROM == variant.CHROM]
    page.driver.get(login_link(cluster) + "&traits")
    page.wait_for("#trait-note", "with results")

    def statuses(query, note):
        search_all(page, query)
        page.wait_for("#across-note", note)
        until(lambda: "summarised" not in page.text("#across-note"), "the indexes")
        return {scan: row["Status"].strip() for scan, row in cells(page, "#across-rows").items()}

    assert statuses(variant.ID, "published in 2 scans") == {
        "whole": "OK",
        "reduced": "OK 3 of 6 sites",
        "stopped": f"Not run; cofit scan resume {stopped} continues the scan",
        "empty": "REFUSED",
    }
    count, refused = len(there), sum(there.STATUS == "REFUSED")
    found = statuses(variant.CHROM, "this region")
    assert found.pop("reduced").endswith(f"3 of 6 sites at {count - refused:,} variants")
    assert found == {
        "whole": "OK",
        "stopped": f"cancelled: no row for {sum(~there.ID.isin(done.ID)):,} of {count:,} variants",
        "empty": f"incomplete: no row for {count:,} of {count:,} variants",
    }


def test_a_slow_answer_does_not_replace_a_later_one(cluster, page):
    page.driver.get(login_link(cluster, cluster.whole))
    page.wait_for_plot()
    page.driver.execute_script(DELAY_FIRST_SEARCH)
    page.search("syn100")
    page.search("syn200")
    page.wait_for("#chosen", "syn200")
    page.driver.execute_script("window.release()")
    until(lambda: page.driver.execute_script("return window.isAnswered"), "the first answer")
    assert "syn200" in page.text("#chosen")
