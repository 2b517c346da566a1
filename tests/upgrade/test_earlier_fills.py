"""Releases up to 0.4.0 filled missing dosages with the mean of all sites, and later ones take their own site's."""

import pytest
from e2e.cohorts import declare, read_phenotypes, write_phenotypes

from .cohorts import PEOPLE_PER_SITE
from .consortia import stored_consortium
from .fixture import BUILDS

BED_HEADER_BYTES, FOUR_MISSING_CALLS = 3, b"\x55"


def drop_calls(bed, people):
    """Takes every twelfth variant from a site's last `people`."""
    calls, row = bytearray(bed.read_bytes()), PEOPLE_PER_SITE // 4
    for end in range(BED_HEADER_BYTES + 4 * row, len(calls), 12 * row):
        calls[end - people // 4 : end] = FOUR_MISSING_CALLS * (people // 4)
    bed.write_bytes(calls)


@pytest.mark.parametrize("lacking", ["c", "cde"])
def test_a_repeat_needs_the_consent_of_a_site_that_has_nearly_all_the_fills(tmp_path, lacking):
    with stored_consortium(BUILDS / "0.4.0/standard.tar.xz", tmp_path) as cluster:
        for site in lacking:
            drop_calls(cluster.data / f"sites/{site}/genotypes.bed", 48)
            declare(cluster.data / "sites" / site, strand="forward")
        with cluster:
            cluster.as_approver("freeze", "--variants", cluster.state / "variants.tsv")
            repeat = cluster.submit(*cluster.scans["linear"]["arguments"])
            status = cluster.outcome(repeat)
            if len(lacking) == 1:
                assert status["state"] == "held" and "mean of all sites" in status["reason"]
                assert "The sites concerned are c." in status["reason"]
                other = cluster.outcome(cluster.submit("--pheno", "iron", "--site-intercepts"))
                assert other["state"] == "held"
                cluster.approve(repeat)
            assert cluster.outcome(repeat)["state"] == "complete"
            cluster.scan("--pheno", "calcium", "--site-intercepts")


def test_leaving_out_some_people_at_other_sites_does_not_avoid_that_consent(tmp_path):
    with stored_consortium(BUILDS / "0.4.0/standard.tar.xz", tmp_path) as cluster:
        drop_calls(cluster.data / "sites/c/genotypes.bed", 48)
        declare(cluster.data / "sites/c", strand="forward")
        for site in (cluster.data / "sites" / name for name in "abd"):
            table = read_phenotypes(site)
            table.loc[:11, "iron"] = None
            write_phenotypes(site, table)
        with cluster:
            cluster.as_approver("freeze", "--variants", cluster.state / "variants.tsv")
            status = cluster.outcome(cluster.submit("--pheno", "iron", "--site-intercepts"))
            assert status["state"] == "held" and "mean of all sites" in status["reason"]
            assert "The sites concerned are c." in status["reason"]
