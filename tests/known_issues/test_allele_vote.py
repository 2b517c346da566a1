"""What the sites' vote on reversed alleles misses, and what it sets aside without need."""

import numpy as np
from e2e.test_reversed_alleles import (
    VARIANTS,
    linked_study,
    listed,
    scanned,
    write_reversed,
)
from scipy.special import expit, logit
from scipy.stats import norm

from .marker import known_issue, require
from .study import Study, snps, variant_id


def share_caught(start, study, variants):
    """Reverses these variants at site a, and returns the share of them that it sets aside."""
    for variant in variants:
        truth = study.dosages[variant]
        study.dosages[variant] = np.where(study.at("a"), 2 - truth, truth)
    caught = listed(start(study.write()), "a")
    return np.mean([variant_id(variant) in caught for variant in variants])


@known_issue("the variants agree with each other, and no sound one contradicts them")
def test_a_whole_block_of_common_variants_that_is_reversed_is_set_aside(start, tmp_path):
    study, block = linked_study(tmp_path), VARIANTS[200:212]
    shape = (2, len(study.home))
    haplotypes = study.random.random(shape) < 0.25
    for variant in block:
        is_linked, own = study.random.random(shape) < 0.95, study.random.random(shape) < 0.25
        study.dosages[variant] = 1.0 * np.where(is_linked, haplotypes, own).sum(axis=0)
    require(share_caught(start, study, block) == 1, "their rows are wrong")


@known_issue("weak linkage and drifted frequencies make few reversals plain")
def test_most_reversals_in_the_array_of_a_distant_ancestry_are_set_aside(start, tmp_path):
    """This stands in for the benchmark's African array, which needs msprime."""
    study = Study(tmp_path, variants := snps(2000))
    latent = study.random.normal(size=(2, len(study.home)))
    for variant in variants:
        linkage = study.random.uniform(0.5, 1) * np.where(study.at("a"), 0.7, 1)
        latent = linkage * latent + np.sqrt(1 - linkage**2) * study.random.normal(size=latent.shape)
        drift = 1.3 * study.random.normal() * study.at("a")
        frequency = expit(logit(study.random.uniform(0.05, 0.5)) + drift)
        study.dosages[variant] = 1.0 * (latent < norm.ppf(frequency)).sum(axis=0)
    share = share_caught(start, study, variants[25::50])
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
