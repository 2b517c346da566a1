"""What the sites' vote on reversed alleles misses, and what it sets aside without need."""

import numpy as np
from e2e.test_reversed_alleles import (
    VARIANTS,
    distant_array,
    linked_study,
    scanned,
    share_caught,
    write_reversed,
)

from .marker import known_issue, require


@known_issue("the variants agree with each other, and no sound one contradicts them")
def test_a_whole_block_of_common_variants_that_is_reversed_is_set_aside(start, tmp_path):
    study, block = linked_study(tmp_path), VARIANTS[200:212]
    shape = (2, len(study.home))
    haplotypes = study.random.random(shape) < 0.25
    for variant in block:
        is_linked, own = study.random.random(shape) < 0.95, study.random.random(shape) < 0.25
        study.dosages[variant] = 1.0 * np.where(is_linked, haplotypes, own).sum(axis=0)
    require(share_caught(lambda: start(study.data), study, block) == 1, "their rows are wrong")


@known_issue("weak linkage and drifted frequencies make few reversals plain")
def test_most_single_reversals_in_the_array_of_a_distant_ancestry_are_set_aside(start, tmp_path):
    study, variants = distant_array(tmp_path, linkage_kept=0.4)
    share = share_caught(lambda: start(study.data), study, variants[25::50])
    require(share >= 0.75, f"only {share:.0%} are caught")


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
