"""Attacks that repeat scans without a group, as an outage would."""

import numpy as np
import pytest
from e2e.cluster import Cluster

from .world import COMMON, SITES, WORLD, Reader, World


@pytest.mark.parametrize(
    "victim, order, rule",
    [("b9", (SITES, "ghi"), "privacy groups"), ("c3", ("ghi", SITES), "min_difference.*add up to")],
    ids=["repeats last", "repeats first"],
)
def test_two_scans_that_differ_in_one_person_outside_a_group(is_refused, victim, order, rule):
    def attack(reader):
        def left_out(sites):
            whole = reader.scan("height", sites=sites).copies
            return whole - reader.scan(f"height_less_ghi_and_{victim}", sites=sites).copies

        first, second = map(left_out, order)
        return np.abs(first - second)[COMMON]

    is_refused(attack, WORLD.genotypes.loc[victim, COMMON], rule)


@pytest.mark.parametrize("variant", ["lacked by e", "uncalled at e"])
def test_a_variant_that_two_sites_of_the_absent_group_hold(is_withheld, defended, variant):
    at = lambda site: WORLD.genotypes.loc[WORLD.among(site), variant].sum()

    def attack_by_d(reader):
        return reader.scan("level0").copies - reader.scan("level0", sites="abcghi").copies - at("d")

    is_withheld(attack_by_d, variant, at("f"))
    assert defended.scan("level1").rows.STATUS[variant] == "OK", "later scans do not pay for it"


def test_missing_calls_cost_nothing_where_a_repeat_kept_the_variant_closed(tmp_path):
    world, variant = World(), "lacked by e"
    world.lacking[variant] = "ef"
    world.genotypes.loc[world.among("d", range(390)), variant] = np.nan
    with Cluster(
        world.write(tmp_path / "data"), tmp_path / "state", {"min_group_size": 3}
    ) as cluster:
        status = lambda *words, **more: reader.scan(*words, **more).rows.STATUS[variant]
        reader = Reader(world, cluster)
        assert status("level0") == "OK"
        assert status("level0", sites="abcghi") == "WITHHELD"
        assert status("level1") == "OK"
