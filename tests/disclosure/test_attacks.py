"""Attacks that work through a perfect secure sum, against real clusters.

Without the checks an attack must succeed, which shows that it is one. With them, the same steps
must end in a held scan or a withheld row. `test_what_remains.py` has the attacks that nothing stops.
"""

import itertools

import numpy as np
import pytest
from e2e.cluster import Failed
from oracle import Data, Scan, compare

from .world import COMMON, LEVELS, SITES, WORLD, Held

PEOPLE, GENOTYPES = WORLD.people, WORLD.genotypes


def genome_of(person):
    return GENOTYPES.loc[person, COMMON]


def difference(trait):
    """The allele counts of those whom `trait` leaves out."""
    return lambda reader: reader.scan("height").copies - reader.scan(trait).copies


def common(attack):
    return lambda reader: attack(reader)[COMMON]


# Groups. Blanking a trait at a site opens the very sums that dropping the site would.


def test_a_rerun_without_one_site(undefended, standard):
    assert np.allclose(difference("height_no_e")(undefended)[COMMON], WORLD.copies_at("e"))
    with pytest.raises(Failed, match="group"):
        standard.scan("height", sites="abcdfghi")


def test_reruns_that_each_drop_at_least_three_sites(undefended, standard):
    def lone_sites(dropped_sets):
        rows = [[site in dropped for site in SITES] for dropped in [SITES, *dropped_sets]]
        leverage = np.diag(np.linalg.pinv(rows) @ rows)
        return [site for site, h in zip(SITES, leverage) if h > 1 - 1e-9]

    # These two are everyone but f.
    assert "f" in lone_sites(["adegh", "bci"])
    lost = [difference(f"height_no_{sites}")(undefended) for sites in ("adegh", "bci")]
    assert np.allclose((undefended.scan("height").copies - sum(lost))[COMMON], WORLD.copies_at("f"))

    groups = standard.cluster.status()["groups"]
    unions = [sum(some, []) for n in (1, 2) for some in itertools.combinations(groups, n)]
    assert len(unions) == 6 and not lone_sites(unions)
    with pytest.raises(Failed, match="group"):
        standard.scan("height", sites="adefgh")


def test_a_dropped_group_that_holds_one_carrier(is_withheld, standard):
    def attack(reader):
        return reader.scan("height").weighted - reader.scan("height", sites="abcdef").weighted

    is_withheld(attack, "one in ghi", PEOPLE.height["h7"], standard, within=0.01)


def test_a_dropped_group_that_holds_one_case(is_held, standard):
    def attack(reader):
        return reader.scan("rare").weighted - reader.scan("rare", sites="abcdef").weighted

    is_held(common(attack), genome_of("i4"), "pair check", standard, within=0.01)


# The gate and mean fill.


def test_a_singleton(is_withheld, standard):
    attack = lambda reader: reader.scan("height").weighted
    is_withheld(attack, "singleton", PEOPLE.height["c5"], standard, within=0.01)


def test_many_honest_scans_of_one_rare_variant(undefended, standard):
    def power_sums(reader):
        return [reader.scan(f"age{power}").weighted["five carriers"] for power in range(1, 6)]

    # Newton's identities give the polynomial whose roots are the carriers' ages.
    sums, coefficients = power_sums(undefended), [1.0]
    for k in range(1, 6):
        coefficients.append(-np.dot(coefficients[::-1], sums[:k]) / k)
    ages = PEOPLE.age[GENOTYPES["five carriers"] > 0]
    assert np.allclose(np.sort(np.roots(coefficients).real), np.sort(ages), atol=1e-3)
    assert np.isnan(power_sums(standard)).all()


def test_one_missing_call(undefended, standard):
    def distance_from_mean(published, everyone):
        """A row gives the sum of squares of its people, so two give the person in between."""
        row, carriers = published.rows.loc["one missing call"], published.copies["one missing call"]
        spread = carriers - carriers**2 / row.N_CALLED
        squares = spread * (row.SE**2 * (row.N - 2) + row.BETA**2)
        return np.sqrt(abs(everyone.residual_squares - squares) * (1 - 1 / len(PEOPLE)))

    # Leaving the person out of the trait is complete-case analysis at this variant.
    complete_case, everyone = undefended.scan("height_less_one"), undefended.scan("height")
    truth = abs(PEOPLE.height["b9"] - PEOPLE.height.mean())
    assert truth > 1 and distance_from_mean(complete_case, everyone) == pytest.approx(
        truth, abs=0.02
    )
    assert distance_from_mean(standard.scan("height"), everyone) < truth / 10, "only rounding"


# Both policies.


def test_a_site_indicator_as_a_covariate(is_held, standard, strict):
    def attack(reader):
        plain, marked = reader.scan("height"), reader.scan("height", "at_d")
        return (plain.score - marked.score) / marked.slopes[0] + plain.copies * PEOPLE.at_d.mean()

    reason = "pair check: the covariate at_d.*site covariate"
    is_held(common(attack), WORLD.copies_at("d"), reason, standard, strict, within=0.01)


def test_two_scans_that_differ_in_one_person(is_held, standard, strict):
    attack = common(difference("height_less_one"))
    is_held(attack, genome_of("b9"), "pair check: who is analysed", standard, strict)


def test_two_scans_that_differ_in_one_covariate_value(is_held, standard, strict):
    def attack(reader):
        before, after = reader.scan("height", "age"), reader.scan("height", "age_mended")
        deviation = (before.score - after.score) / (0.5 * before.slopes[0])
        return np.round(deviation + before.copies / len(PEOPLE))

    is_held(common(attack), genome_of("g3"), "pair check: the covariate", standard, strict)
    with pytest.raises(Held, match="pair check: the covariate age_nudged"):
        standard.scan("height", "age_nudged")


def test_a_trait_that_one_site_lacks(is_held, standard, strict):
    is_held(common(difference("height_no_e")), WORLD.copies_at("e"), "pair", standard, strict)


def test_a_trait_that_two_sites_lack(is_held, standard, strict):
    def attack_by_h(reader):
        return difference("height_no_eh")(reader)[COMMON] - WORLD.copies_at("h")

    is_held(attack_by_h, WORLD.copies_at("e"), "pair check", standard, strict)


def test_one_stratum_of_a_trait_that_one_site_lacks(is_held, standard, strict):
    def attack(reader):
        traits = ("height", "height_no_e")
        whole, lacked = (reader.rows("--pheno", y, "--stratum", "odd=1") for y in traits)
        return (2 * (whole.N_CALLED * whole.ALT_FREQ - lacked.N_CALLED * lacked.ALT_FREQ)).round()

    truth = GENOTYPES.loc[WORLD.among("e") & (PEOPLE.odd == 1), COMMON].sum()
    is_held(common(attack), truth, "pair check", standard, strict)


def test_an_outlier_whose_genotypes_show_in_every_row(undefended, standard, strict):
    assert np.corrcoef(undefended.scan("mistyped").score[COMMON], genome_of("c8"))[0, 1] > 0.3
    with pytest.raises(Held, match="outlier check: the trait mistyped"):
        strict.scan("mistyped")
    with pytest.raises(Held, match="outlier check: the covariate mistyped"):
        strict.scan("height", "mistyped")


def test_a_variant_that_two_sites_of_the_absent_group_hold(is_withheld, standard):
    for variant in ("lacked by e", "uncalled at e"):
        at = lambda site: GENOTYPES.loc[WORLD.among(site), variant].sum()

        def attack_by_d(reader):
            rest = reader.scan("level0", sites="abcghi")
            return reader.scan("level0").copies - rest.copies - at("d")

        is_withheld(attack_by_d, variant, at("f"), standard)
        assert standard.scan("level1").rows.STATUS[variant] == "OK"


# Only the strict policy.


def test_two_scans_that_differ_in_ten_people(is_held, strict):
    ten = WORLD.among("abcde", [11, 12])

    def attack(reader):
        sums = [reader.scan(x).weighted - reader.scan(f"{x}_less_ten").weighted for x in LEVELS]
        return np.linalg.solve(PEOPLE.loc[ten, LEVELS].T, [one[COMMON] for one in sums]).round()

    is_held(attack, GENOTYPES.loc[ten, COMMON], "distance check", strict)


def test_many_columns_in_everyone_and_in_all_but_110_people(is_held, strict):
    """Each column gives one sum over the 110, and enough of them give every genotype."""

    def attack(reader):
        whole, part = (
            reader.rows("--pheno", "level2", *words)
            for words in ([], ["--stratum", "all_but_110=1"])
        )
        return (2 * (whole.N_CALLED * whole.ALT_FREQ - part.N_CALLED * part.ALT_FREQ)).round()

    omitted = GENOTYPES.loc[PEOPLE.all_but_110 == 0, COMMON]
    assert len(omitted) == 110
    is_held(common(attack), omitted.sum(), "distance check: who is analysed", strict)


def test_a_site_pads_a_difference_with_its_own_people(is_held, strict):
    def attack_by_a(reader):
        own = GENOTYPES.loc[WORLD.among("a", range(100)), COMMON].sum()
        return difference("height_padded")(reader)[COMMON] - own

    outsiders = GENOTYPES.loc[["b20", "d20", "f20", "h20"], COMMON].sum()
    is_held(attack_by_a, outsiders, "distance check", strict)
    words = ("scan", "submit", "--pheno", "height_padded", "--dry-run")
    assert "distance check" in strict.cluster.run(*words, check=False).stderr


def test_conditioning_on_two_variants_that_differ_in_one_person(undefended, strict):
    def attack(reader):
        first = reader.rows("--pheno", "height", "--condition", "common0")
        second = reader.rows("--pheno", "height", "--stratum", "odd=0", "--condition", "twin")
        third = reader.rows("--pheno", "height", "--stratum", "odd=1", "--condition", "twin")
        return first, second, third

    attack(undefended)
    with pytest.raises(Held, match="check: the covariate .variant"):
        attack(strict)


def test_two_traits_that_between_them_leave_one_site(is_held, strict):
    def attack(reader):
        lost = [difference(f"height_no_{sites}")(reader) for sites in ("adegh", "bci")]
        return reader.scan("height").copies - sum(lost)

    is_held(common(attack), WORLD.copies_at("f"), "distance check", strict)


def test_men_and_women_and_everyone_but_one(is_held, strict):
    def attack(reader):
        return difference("height_men")(reader) - reader.scan("height_women").copies

    is_held(common(attack), genome_of("e8"), "distance check", strict)


def test_a_variant_that_the_sites_which_hide_a_difference_lack(is_withheld, strict):
    variant, attack = "lacked by abc", difference("height_less_abc_and_one")
    is_withheld(attack, variant, GENOTYPES.loc["d2", variant], strict)


def test_other_variants_with_gaps_keep_their_exact_estimates(strict):
    scan = Scan("height_less_batch_and_one", ["level0"], site_intercepts=True)
    scan_id = strict.cluster.submit(*scan.arguments())
    if strict.cluster.outcome(scan_id)["state"] == "held":
        strict.cluster.approve(scan_id)
    strict.cluster.wait(scan_id)
    rows, kept = strict.cluster.results(scan_id), ["other_batch", "one_missing_call"]
    lines = [line for line in rows.read_text().splitlines() if line.split("\t")[2] in ["ID", *kept]]
    rows.write_text("\n".join(lines) + "\n")
    assert all("\tOK\t" in line for line in lines[1:]) and len(lines) == 3
    compare(Data(strict.cluster.data), scan, rows, partial=True, jobs=1).require()


def test_no_sum_over_a_group_of_three_is_opened(strict):
    """With site intercepts, a site could solve such a sum for its two group mates' counts."""
    assert strict.cluster.status()["groups"] == [SITES]
    with pytest.raises(Failed, match="group"):
        strict.scan("height", sites="abc", site_intercepts=True)
