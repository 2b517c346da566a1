"""What the sites' vote on reversed alleles misses, and what it sets aside without need."""

import numpy as np
from e2e.cluster import Failed
from e2e.test_reversed_alleles import REVERSED, linked_study, scanned, write_reversed
from oracle import Variant

from .marker import known_issue, require
from .study import Study, variant_id


@known_issue("what is missing at a site stays fixed while its genotypes do")
def test_a_sound_variant_returns_once_the_sites_that_outvoted_it_are_corrected(start, tmp_path):
    study = write_reversed(linked_study(tmp_path), "bcde")
    cluster = start(study.data, {})
    assert {row["N_CALLED"] for row in scanned(cluster)[0]} == {"1200", "1500"}
    cluster.down()
    study.write()
    cluster.up()
    counts = {row["N_CALLED"] for row in scanned(cluster)[0]}
    require(counts == {"1500"}, "every file is sound, but the variants are still missing at a")


@known_issue("the vote has no reference, so a tie outvotes nobody")
def test_variants_that_half_of_the_sites_have_reversed_give_no_wrong_row(start, tmp_path):
    cluster = start(write_reversed(linked_study(tmp_path, sites=6), "abc").data, {})
    rows = [row for row in scanned(cluster)[0] if row["ID"] in map(variant_id, REVERSED)]
    assert len(rows) == len(REVERSED)
    wrong = [row["ID"] for row in rows if row["STATUS"] == "OK" and int(row["N_CALLED"]) > 900]
    require(not wrong, f"{wrong} have the calls of a site that reversed them")


@known_issue("each marker of a run counts by itself, and is compared with SNPs further off")
def test_a_run_of_hla_markers_does_not_stop_the_freeze(start, tmp_path):
    """Each block tags one haplotype, and every tenth of those is the commoner only at site a."""
    study = Study(tmp_path, [], people=400)
    for block in range(60):
        frequency = np.where(study.at("a") & (block % 10 == 5), 0.7, 0.3)
        haplotypes = study.random.binomial(2, frequency) * 1.0
        count, alleles = (300, "AT") if block == 25 else (10, "AG")
        for k in range(count):
            study.dosages[Variant("6", 29_000_000 + 5000 * block + 7 * k, *alleles)] = haplotypes
    try:
        start(study.write())
    except Failed as refusal:
        require("strand" not in str(refusal), refusal)
        raise
