"""A credible set that lacks its causal variant says so, in the table, Python, the report and the page."""

import re

import numpy as np
import pytest
from known_issues.study import Study, snps, variant_id

from .browser import Browser, login_link
from .cluster import Cluster
from .test_python import Analyst
from .test_signals import stepwise

# In each locus the first variant is causal, and the second is its proxy.
SOUND, WITHHELD, ABSENT = LOCI = [snps(6, chromosome) for chromosome in "123"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("flagged-sets")
    study = Study(folder, SOUND + WITHHELD + ABSENT, people=[1200] * 4 + [400])
    for causal, proxy, *_ in LOCI:
        is_copied = study.random.random(len(study.home)) < 0.995
        study.dosages[proxy] = np.where(is_copied, study.dosages[causal], study.dosages[proxy])
        study.table["y"] = (study.table.y + 0.8 * study.dosages[causal]).round(4)
    study.dosages[WITHHELD[0]][study.at("abc")] = np.nan
    # It keeps over 90% of the people. Missing calls of an unrelated variant are no reason for doubt.
    study.dosages[ABSENT[0]][study.at("e")] = study.dosages[SOUND[4]][study.at("e")] = np.nan
    with Cluster(study.write(), folder / "state", policy="none") as cluster:
        cluster.id = cluster.submit("--pheno", "y")
        cluster.wait(cluster.id)
        cluster.table, cluster.notices = stepwise(cluster, cluster.id, folder)
        yield cluster


def test_the_table_names_the_causal_variant_that_a_set_lacks(cluster):
    first = cluster.table.groupby("LOCUS").head(1).fillna("NA")
    assert list(first.CREDIBLE_SET)[1:] == [variant_id(WITHHELD[1]), variant_id(ABSENT[1])]
    assert list(first.FLAGS) == ["NA", "WITHHELD", "FEW_CALLS"]
    assert list(first.LACKING) == ["NA", variant_id(WITHHELD[0]), variant_id(ABSENT[0])]
    assert list(map(int, first.N_LACKING)) == [0, 1, 1]
    assert "locus 2 has withheld variants" in cluster.notices and "locus 1" not in cluster.notices


def test_python_has_the_flags_and_warns(cluster, tmp_path):
    flags, said = Analyst(cluster, tmp_path).python(f"""
        import warnings
        with warnings.catch_warnings(record=True) as said:
            table = consortium.scan("{cluster.id}").loci(stepwise=True)
        print(json.dumps([list(table.FLAGS.dropna()), [str(it.message) for it in said]]))
    """)
    assert flags == list(cluster.table.FLAGS.dropna())
    assert any("locus 2 has withheld variants" in text for text in said)


def test_the_report_counts_each_locus_variants_without_an_estimate(cluster, tmp_path):
    cluster.run("scan", "report", cluster.id, "--out", tmp_path / "report.html")
    lines = (tmp_path / "report.html").read_text().split("<tr>")
    cells = [re.findall("<td[^>]*>(.*?)</td>", line) for line in lines]
    counts = {row[0][0]: row[-1] for row in cells if len(row) > 10}
    assert counts == {"1": "0", "2": "1", "3": "0"}


def test_the_page_shows_the_flags_beside_the_set(cluster, tmp_path):
    with Browser(tmp_path) as page:
        page.driver.get(login_link(cluster, cluster.id))
        page.wait_for_plot()
        for locus, flag in (WITHHELD, "WITHHELD"), (ABSENT, "FEW_CALLS"):
            page.search(variant_id(locus[1]))
            assert variant_id(locus[1]) in page.wait_for("#signals tr:nth-child(2)", flag)
            page.find(f"#signals [title='{variant_id(locus[0])}']")
        assert page.complaints() == []
