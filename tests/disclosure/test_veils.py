"""A scan on one group, beside a wider one whose other groups hide too little."""

import pytest

from .world import COMMON, TYPO, WORLD, Refused


@pytest.mark.parametrize(
    "whole, parts, victim, beside",
    [
        ("dose", ["dose_typo"], "b7", "scan "),
        ("load", ["load_part", "load_rest_typo"], "b8", "scans "),
    ],
    ids=["two scans", "three scans"],
)
def test_one_value_is_mistyped_in_a_narrower_scan(
    undefended, defended, whole, parts, victim, beside
):
    def attack(reader):
        wide = reader.scan(whole, sites="abcdef")
        narrow = [reader.scan(part, sites="abc") for part in parts]
        mean = narrow[0].copies / narrow[0].rows.N_CALLED
        return ((sum(scan.score for scan in narrow) - wide.score) / TYPO + mean)[COMMON].round()

    assert (attack(undefended) == WORLD.genotypes.loc[victim, COMMON]).sum() >= 37
    with pytest.raises(Refused, match=f"max_leverage.*beside {beside}"):
        attack(defended)
    defended.scan(f"{whole}_again", sites="abc")


def test_a_third_scan_and_its_repeat_give_the_other_groups_part(is_refused):
    def attack(reader):
        others = reader.scan("height").copies - reader.scan("height", sites="abc").copies
        narrow = reader.scan("height_less_abc_and_b7", sites="abc").copies
        return (reader.scan("height_less_abc").copies - others - narrow)[COMMON]

    is_refused(attack, WORLD.genotypes.loc["b7", COMMON], "min_difference.*add up to")
