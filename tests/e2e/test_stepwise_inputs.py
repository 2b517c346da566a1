"""Each step of `--stepwise` analyses its scan's own data, and a failed one stops only its locus."""

import numpy as np
import pandas as pd
import pytest
from known_issues.study import Study, snps, variant_id

from .cluster import Cluster, Failed
from .cohorts import write_phenotypes
from .test_signals import stepwise

FIRST, SECOND = snps(20), snps(20, "2")
OTHER_ALT = FIRST[5]._replace(alt="AT")


def write_offsets(study, site, seed):
    people = [f"fam_{person}" for person in study.ids(site)]
    offsets = np.random.default_rng(seed).normal(0, 0.3, (23, len(people)))
    frame = pd.DataFrame(offsets, range(1, 24), people)
    frame.to_csv(
        study.file("step1.loco", site), sep=" ", index_label="FID_IID", float_format="%.5f"
    )
    study.file("step1_pred.list", site).write_text("y step1.loco\n")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("stepwise-inputs")
    study = Study(folder, FIRST + SECOND, people=800)
    study.table["y"] = (study.table.y + 0.4 * study.dosages[FIRST[0]]).round(4)
    carriers = study.dosages[SECOND[0]] = 1.0 * (np.arange(4000) % 100 == 0)
    wait = study.random.exponential(np.exp(-0.4 * study.dosages[FIRST[0]] - 3 * carriers))
    study.table["years"], study.table["event"] = np.minimum(wait, 2).round(4) + 1, 1 * (wait < 2)
    study.dosages[OTHER_ALT] = study.random.binomial(2, 0.3, 4000) * 1.0
    study.dosages = dict(sorted(study.dosages.items()))
    study.table["z"] = (study.normal() + 0.4 * study.dosages[OTHER_ALT]).round(4)
    data = study.write()
    listed = (data / "variants.tsv").read_text()
    for variant in FIRST[5], OTHER_ALT:
        listed = listed.replace(variant_id(variant), "rs5")
    (data / "variants.tsv").write_text(listed)
    for site in study.sites:
        write_offsets(study, site, ord(site))
    with Cluster(data, folder / "state", policy="none") as cluster:
        cluster.study = study
        yield cluster


def test_the_search_stops_while_a_site_has_other_values(cluster, tmp_path):
    study = cluster.study
    cluster.wait(scan := cluster.submit("--pheno", "y"))
    site, table = study.data / "sites/c", study.table[study.at("c")]
    write_phenotypes(site, table.assign(y=2 * table.y))
    with pytest.raises(Failed, match="a site's have changed"):
        stepwise(cluster, scan, tmp_path)
    assert not list(tmp_path.iterdir())
    write_phenotypes(site, table)
    assert list(stepwise(cluster, scan, tmp_path)[0].CREDIBLE_SET) == [variant_id(FIRST[0])]


def test_the_search_stops_while_a_site_has_other_offsets(cluster, tmp_path):
    cluster.wait(scan := cluster.submit("--pheno", "y", "--offsets", "step1"))
    write_offsets(cluster.study, "c", 0)
    with pytest.raises(Failed, match="a site's have changed"):
        stepwise(cluster, scan, tmp_path)
    write_offsets(cluster.study, "c", ord("c"))
    assert list(stepwise(cluster, scan, tmp_path)[0].CREDIBLE_SET) == [variant_id(FIRST[0])]


def test_a_lead_whose_carriers_all_have_the_event_does_not_block_other_loci(cluster, tmp_path):
    cluster.wait(scan := cluster.submit("--model", "cox", "--pheno", "event", "--time", "years"))
    table, _ = stepwise(cluster, scan, tmp_path)
    assert list(table.ID) == [variant_id(FIRST[0]), variant_id(SECOND[0])]
    assert table.CREDIBLE_SET[0] == variant_id(FIRST[0])


def test_a_set_tells_apart_two_variants_of_one_id(cluster, tmp_path):
    cluster.wait(scan := cluster.submit("--pheno", "z"))
    table, notices = stepwise(cluster, scan, tmp_path)
    assert list(table.CREDIBLE_SET) == [":".join(map(str, OTHER_ALT))]
    assert "left out" not in notices


def test_a_search_says_that_its_scan_left_out_a_part_of_the_locus(cluster, tmp_path):
    (names := tmp_path / "names.txt").write_text(variant_id(FIRST[0]))
    cluster.wait(scan := cluster.submit("--pheno", "y", "--extract", names))
    assert "locus 1 has variants that the scan left out" in stepwise(cluster, scan, tmp_path)[1]
