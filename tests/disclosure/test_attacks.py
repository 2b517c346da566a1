"""Attacks that work through a perfect secure sum, each against two real clusters.

With the charter's thresholds off the attack must succeed, which shows that it is one. With them
on, the same steps must end in a refusal or a withheld row.
"""

import itertools

import numpy as np
import pytest
from e2e.cluster import Cluster, Failed
from oracle import Data, Scan, compare

from .world import COMMON, LEVELS, SITES, WORLD, Reader, Refused

PEOPLE, GENOTYPES = WORLD.people, WORLD.genotypes


def genome_of(person):
    return GENOTYPES.loc[person, COMMON]


def difference(trait):
    """The allele counts of those whom `trait` leaves out."""
    return lambda reader: reader.scan("height").copies - reader.scan(trait).copies


def common(attack):
    return lambda reader: attack(reader)[COMMON]


# Groups. Blanking a trait at a site opens the very sums that dropping the site would.


def test_a_rerun_without_one_site(undefended, defended):
    assert np.allclose(difference("height_no_e")(undefended)[COMMON], WORLD.copies_at("e"))
    with pytest.raises(Failed, match="group"):
        defended.scan("height", sites="abcdfghi")


def test_reruns_that_each_drop_at_least_three_sites(undefended, defended):
    def lone_sites(dropped_sets):
        rows = [[site in dropped for site in SITES] for dropped in [SITES, *dropped_sets]]
        leverage = np.diag(np.linalg.pinv(rows) @ rows)
        return [site for site, h in zip(SITES, leverage) if h > 1 - 1e-9]

    # These two are everyone but f.
    assert "f" in lone_sites(["adegh", "bci"])
    lost = [difference(f"height_no_{sites}")(undefended) for sites in ("adegh", "bci")]
    assert np.allclose((undefended.scan("height").copies - sum(lost))[COMMON], WORLD.copies_at("f"))

    groups = defended.cluster.status()["groups"]
    unions = [sum(some, []) for n in (1, 2) for some in itertools.combinations(groups, n)]
    assert len(unions) == 6 and not lone_sites(unions)
    with pytest.raises(Failed, match="group"):
        defended.scan("height", sites="adefgh")


def test_a_dropped_group_that_holds_one_carrier(is_withheld):
    def attack(reader):
        return reader.scan("height").weighted - reader.scan("height", sites="abcdef").weighted

    is_withheld(attack, "one in ghi", PEOPLE.height["h7"])


def test_a_dropped_group_that_holds_one_case(is_refused):
    def attack(reader):
        return reader.scan("rare").weighted - reader.scan("rare", sites="abcdef").weighted

    is_refused(common(attack), genome_of("i4"), "privacy groups")


# The gate and mean fill.


def test_a_singleton(is_withheld):
    is_withheld(lambda reader: reader.scan("height").weighted, "singleton", PEOPLE.height["c5"])


def test_many_honest_scans_of_one_rare_variant(undefended, defended):
    def power_sums(reader):
        return [reader.scan(f"age{power}").weighted["five carriers"] for power in range(1, 6)]

    # Newton's identities give the polynomial whose roots are the carriers' ages.
    sums, coefficients = power_sums(undefended), [1.0]
    for k in range(1, 6):
        coefficients.append(-np.dot(coefficients[::-1], sums[:k]) / k)
    ages = PEOPLE.age[GENOTYPES["five carriers"] > 0]
    assert np.allclose(np.sort(np.roots(coefficients).real), np.sort(ages), atol=1e-3)
    assert np.isnan(power_sums(defended)).all()


def test_one_missing_call(undefended, defended):
    def distance_from_mean(published, everyone):
        """A row gives the sum of squares of its people, so two give the person in between."""
        row, carriers = published.rows.loc["one missing call"], published.copies["one missing call"]
        spread = carriers - carriers**2 / row.N_CALLED
        squares = spread * (row.SE**2 * (row.N - 2) + row.BETA**2)
        return np.sqrt(abs(everyone.residual_squares - squares) * (1 - 1 / len(PEOPLE)))

    # Leaving the person out of the trait is complete-case analysis at this variant.
    complete_case, everyone = undefended.scan("height_less_one"), undefended.scan("height")
    truth = abs(PEOPLE.height["b9"] - PEOPLE.height.mean())
    assert truth > 1 and distance_from_mean(complete_case, everyone) == pytest.approx(truth, 1e-3)
    assert distance_from_mean(defended.scan("height"), everyone) < 0.05


# Admission.


def test_a_site_indicator_as_a_covariate(is_refused):
    def attack(reader):
        plain, marked = reader.scan("height"), reader.scan("height", "at_d")
        return (plain.score - marked.score) / marked.slopes[0] + plain.copies * PEOPLE.at_d.mean()

    is_refused(common(attack), WORLD.copies_at("d"), "max_site_share.*--site-intercepts")


def test_two_scans_that_differ_in_one_person(is_refused):
    is_refused(common(difference("height_less_one")), genome_of("b9"), "min_difference")


@pytest.mark.parametrize("edited, edit", [("age_mended", 0.5), ("age_nudged", 1e-4)])
def test_two_scans_that_differ_in_one_covariate_value(is_refused, edited, edit):
    def attack(reader):
        before, after = reader.scan("height", "age"), reader.scan("height", edited)
        deviation = (before.score - after.score) / (edit * before.slopes[0])
        return np.round(deviation + before.copies / len(PEOPLE))

    is_refused(common(attack), genome_of("g3"), "max_leverage")


def test_two_scans_that_differ_in_ten_people(is_refused):
    ten = WORLD.among("abcde", [11, 12])

    def attack(reader):
        sums = [reader.scan(x).weighted - reader.scan(f"{x}_less_ten").weighted for x in LEVELS]
        return np.linalg.solve(PEOPLE.loc[ten, LEVELS].T, [one[COMMON] for one in sums])

    is_refused(attack, GENOTYPES.loc[ten, COMMON], "min_difference", within=1e-2)


def test_a_trait_that_one_site_lacks(is_refused):
    advice = "min_difference.*--sites a,b,c,g,h,i"
    is_refused(common(difference("height_no_e")), WORLD.copies_at("e"), advice)


def test_a_trait_that_two_sites_lack(is_refused):
    def attack_by_h(reader):
        return difference("height_no_eh")(reader)[COMMON] - WORLD.copies_at("h")

    is_refused(attack_by_h, WORLD.copies_at("e"), "min_difference.*--sites a,b,c$")


def test_one_stratum_of_a_trait_that_one_site_lacks(is_refused):
    def attack(reader):
        traits = ("height_no_e", "height")
        lacked, whole = (reader.rows("--pheno", y, "--stratum", "odd=1") for y in traits)
        return 2 * (whole.N_CALLED * whole.ALT_FREQ - lacked.N_CALLED * lacked.ALT_FREQ)

    truth = GENOTYPES.loc[WORLD.among("e") & (PEOPLE.odd == 1), COMMON].sum()
    is_refused(common(attack), truth, "min_difference.*a trait that nobody lacks")


def test_two_traits_that_between_them_leave_one_site(is_refused):
    def attack(reader):
        lost = [difference(f"height_no_{sites}")(reader) for sites in ("adegh", "bci")]
        return reader.scan("height").copies - sum(lost)

    is_refused(common(attack), WORLD.copies_at("f"), "max_site_share.*beside scans")


def test_men_and_women_and_everyone(is_refused):
    def attack(reader):
        return difference("height_men")(reader) - reader.scan("height_women").copies

    is_refused(common(attack), genome_of("e8"), "max_leverage.*beside scans")


def test_a_variant_that_some_sites_lack(is_withheld):
    variant = "lacked by abc"
    is_withheld(difference("height_less_abc_and_one"), variant, GENOTYPES.loc["d2", variant])


def test_a_variant_that_failed_in_one_batch(is_withheld):
    variant = "failed batch"
    is_withheld(difference("height_less_batch_and_one"), variant, GENOTYPES.loc["a2", variant])


def test_other_variants_with_gaps_keep_their_exact_estimates(defended):
    scan = Scan("height_less_batch_and_one", ["level0"], site_intercepts=True)
    rows = defended.cluster.scan(*scan.arguments())
    kept = ["lacked_by_e", "other_batch", "one_missing_call"]
    lines = [line for line in rows.read_text().splitlines() if line.split("\t")[2] in ["ID", *kept]]
    rows.write_text("\n".join(lines) + "\n")
    assert all("\tOK\t" in line for line in lines[1:]) and len(lines) == 4
    compare(Data(defended.cluster.data), scan, rows, partial=True, jobs=1).require()


def test_scans_with_and_without_site_intercepts(defended, data):
    def attack(reader):
        def mixture(x):
            return reader.scan(x).weighted - reader.scan(x, site_intercepts=True).score

        sums = [mixture(x)[COMMON] for x in LEVELS[:8]] + [reader.scan("level0").copies[COMMON]]
        means = PEOPLE.groupby("site")[LEVELS[:8]].mean().assign(one=1)
        return np.linalg.solve(means.T, sums)

    # No other rule stops it, and `local up` leaves this one off.
    assert np.allclose(attack(defended), [WORLD.copies_at(site) for site in SITES], atol=0.01)
    with Cluster(
        data, data.parent / "strict", {"require_site_intercepts": "true", "min_group_size": 3}
    ) as cluster:
        with pytest.raises(Refused, match="require_site_intercepts"):
            attack(Reader(WORLD, cluster))


def test_what_remains_two_variants_that_differ_in_one_person(defended):
    """No rule stops this, and the threat model says so. It shows a value, but not whose."""
    published = defended.scan("height")
    copies, weighted = (x["twin"] - x["common0"] for x in (published.copies, published.weighted))
    assert weighted / copies == pytest.approx(PEOPLE.height["f6"], abs=1e-3)
