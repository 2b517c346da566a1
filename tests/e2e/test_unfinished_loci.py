"""Where the disclosure rules change a step of the search, the locus has sets, and no proxy passes unflagged."""

import numpy as np
import pytest
from known_issues.study import Study, snps, variant_id

from .cluster import Cluster
from .test_signals import stepwise

LOCI = [snps(3, chromosome) for chromosome in "1234"]


def draw(folder):
    study = Study(folder, sum(LOCI, snps(60, "9")), people=800)
    dosages, row, y = study.dosages, np.arange(4000), study.normal()

    lead, second, proxy = LOCI[0]
    dosages[lead] = 1.0 * (study.at("abc") & (row % 20 == 0))
    dosages[second] = 1.0 * (study.at("bcde") & (row % 20 == 1))
    dosages[proxy] = dosages[second] + (row % 60 == 2)
    y += 1.8 * dosages[lead] + 1.2 * dosages[second]

    lead, earlier, proxy = LOCI[1]
    dosages[earlier] = np.where(study.at("de"), np.nan, dosages[lead])
    dosages[proxy] = np.where(row % 10 == 0, dosages[proxy], dosages[lead])
    y += 0.7 * dosages[lead]

    lead, second, _ = LOCI[2]
    dosages[lead] = 1.0 * (row % 100 == 3)
    dosages[second] = dosages[lead] + (row % 250 == 4)
    y += 4 * dosages[lead] - 2.5 * (row % 250 == 4)

    lead, too_rare, _ = LOCI[3]
    dosages[lead], dosages[too_rare] = 1.0 * (row % 160 == 5), 1.0 * (row % 320 == 5)
    y += 3 * dosages[lead]

    study.table["trait"] = y.round(4)
    return study


@pytest.fixture(scope="module")
def search(tmp_path_factory):
    folder = tmp_path_factory.mktemp("unfinished")
    with Cluster(draw(folder).write(), folder / "state") as cluster:
        for earlier, state in (LOCI[1][1], "complete"), (LOCI[3][1], "refused"):
            scan = cluster.submit("--pheno", "y", "--condition", variant_id(earlier))
            assert cluster.outcome(scan)["state"] == state
        cluster.wait(scan := cluster.submit("--pheno", "trait"))
        return stepwise(cluster, scan, folder)


def signals_of(search, locus):
    table, _ = search
    return table[table.LOCUS == str(locus)].reset_index()


def test_a_signal_whose_causal_variant_a_step_withholds_names_it(search):
    signals, (lead, second, proxy) = signals_of(search, 1), map(variant_id, LOCI[0])
    assert list(signals.ID) == list(signals.CREDIBLE_SET) == [lead, proxy]
    assert signals.FLAGS.str.contains("NO_STEP_ROW").all() and signals.LACKING[1] == second
    assert "locus 1 was searched without some variants" in search[1]


def test_a_substitute_that_two_sites_lack_leaves_no_false_signal(search):
    signals = signals_of(search, 2)
    assert list(signals.ID) == list(signals.CREDIBLE_SET) == [variant_id(LOCI[1][0])]
    assert "locus 2 is unfinished, because a lead may still be associated" in search[1]


def test_after_a_refusal_each_signal_has_the_set_of_the_step_that_found_it(search):
    signals, (lead, second, _) = signals_of(search, 3), map(variant_id, LOCI[2])
    assert list(signals.ID) == list(signals.CREDIBLE_SET) == [lead, second]
    assert list(signals.CONDITIONED_ON.fillna("")) == ["", lead]
    assert signals.FLAGS.str.contains("UNFINISHED").all()
    assert "locus 3 is unfinished, because the sites refused a scan" in search[1]


def test_a_variant_that_was_refused_as_too_rare_does_not_block_its_neighbour(search):
    table, notices = search
    assert list(table.CREDIBLE_SET[table.LOCUS == "4"]) == [variant_id(LOCI[3][0])]
    assert list(table.FLAGS[table.LOCUS == "4"]) == ["WITHHELD"]
    assert notices.count("locus 4") == notices.count("locus 4 has withheld variants") == 1


def test_a_proxy_of_a_withheld_variant_that_the_lead_masks_is_flagged(tmp_path):
    lead, masked, proxy, *_ = variants = snps(30)
    study = Study(tmp_path, variants, people=800)
    dosages, row = study.dosages, np.arange(4000)
    dosages[masked] = 1.0 * (study.at("bcde") & (row % 10 == 0))
    dosages[lead] = 1.0 * (study.at("abc") & (row % 5 == 0))
    dosages[proxy] = dosages[masked] + (row % 50 == 1)
    study.table["y"] += 2 * dosages[lead] - 0.8 * dosages[masked]
    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "y"))
        table, notices = stepwise(cluster, scan, tmp_path)
    assert list(table.ID) == list(table.CREDIBLE_SET) == [variant_id(lead), variant_id(proxy)]
    assert "NO_STEP_ROW" in table.FLAGS[1] and table.LACKING[1] == variant_id(masked)
    assert "a proxy may stand for one of them" in notices
