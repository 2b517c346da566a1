"""What the sites' vote on reversed alleles misses, and what it sets aside without need."""

from e2e.test_reversed_alleles import linked_study, scanned, write_reversed

from .marker import known_issue, require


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
    rows = scanned(cluster)[0]
    has_all = all((row["STATUS"], row["N_CALLED"]) == ("OK", "1800") for row in rows)
    require(not has_all, "every site counts at every variant")
