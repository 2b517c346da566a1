"""No variant is opened with and without one unchanged site, whatever changes between two freezes."""

import numpy as np
import pytest
from e2e.cluster import SMALL_GROUPS, Cluster, until
from e2e.test_reversed_alleles import REVERSED, VARIANTS, linked_study, scanned, write_reversed
from known_issues.study import Study, snps, variant_id
from oracle import Variant, read_results

LISTED = snps(40)
SPECIAL = LISTED[::8]
MODEL = ("--pheno", "y", "--covar", "age", "--site-intercepts")
FIRST, SECOND = "abcd", "efgh"
ON_FIRST = ("--sites", ",".join(FIRST))


def consortium(study, tmp_path, groups=2):
    return Cluster(study.write(), tmp_path / "state", SMALL_GROUPS, groups=groups)


def withheld(cluster, *options):
    return [it["ID"] for it in read_results(cluster.scan(*MODEL, *options)) if it["STATUS"] != "OK"]


def ids(variants):
    return list(map(variant_id, variants))


def regroup(cluster, *groups):
    options = [word for group in groups for word in ("--group", ",".join(group))]
    key = cluster.state / "keys/approver.key"
    cluster.run("charter", "amend", cluster.state / "charter.toml", *options, "--sign", key)
    words = ("freeze", "--variants", cluster.state / "variants.tsv")
    until(lambda: not cluster.run(*words, check=False).returncode, "a freeze", interval_s=0.5)


def change_files(cluster, study):
    cluster.down()
    study.write()
    cluster.up()


def second_group(cluster):
    """The group's first site, its other sites, and the option that leaves all of them out."""
    first, second = cluster.status()["groups"]
    return second[0], second[1:], ("--sites", ",".join(first))


@pytest.mark.parametrize("change", ["same list", "longer list", "other build"])
def test_a_lone_holders_variants_need_its_group_after_its_neighbours_gain_them(tmp_path, change):
    study = Study(tmp_path, LISTED, sites=8)
    with consortium(study, tmp_path) as cluster:
        _, neighbours, without = second_group(cluster)
        truth = {it: values.copy() for it, values in study.dosages.items()}
        for variant in SPECIAL:
            study.dosages[variant][study.at(neighbours)] = np.nan
        change_files(cluster, study)
        assert not withheld(cluster)
        study.dosages, expected = truth, SPECIAL
        if change == "longer list":
            study.dosages[Variant("1", 5, "A", "G")] = study.random.permutation(truth[LISTED[1]])
        elif change == "other build":
            # No ID stays either, so any variant may be one of the lone holder's.
            study.dosages = {it._replace(position=it.position + 77): truth[it] for it in LISTED}
            expected = list(study.dosages)
        change_files(cluster, study)
        assert withheld(cluster, *without) == ids(expected)
        assert not withheld(cluster)


def test_a_variant_that_was_open_without_a_group_closes_once_one_site_of_it_is_left(tmp_path):
    study = Study(tmp_path, LISTED, sites=8)
    with consortium(study, tmp_path) as cluster:
        _, neighbours, without = second_group(cluster)
        assert not withheld(cluster, *without)
        for variant in SPECIAL:
            study.dosages[variant][study.at(neighbours)] = np.nan
        change_files(cluster, study)
        assert withheld(cluster) == ids(SPECIAL)


def give_founder_variants(study, group):
    """The group's first site has nearly all of its carriers, and two more have one each."""
    for variant in SPECIAL:
        study.dosages[variant][study.at(group[1:])] = 0
        study.dosages[variant][[np.flatnonzero(study.at(site))[0] for site in group[1:3]]] = 1


def test_dividing_a_group_leaves_out_no_site_that_dominated_an_open_variant(tmp_path):
    give_founder_variants(study := Study(tmp_path, LISTED, sites=8), SECOND)
    with consortium(study, tmp_path, groups=1) as cluster:
        assert not withheld(cluster)
        regroup(cluster, FIRST, SECOND)
        assert not withheld(cluster)
        assert withheld(cluster, *ON_FIRST) == ids(SPECIAL)


def test_merging_groups_opens_no_variant_that_a_site_dominates_in_one_that_was_left_out(tmp_path):
    give_founder_variants(study := Study(tmp_path, LISTED, sites=8), SECOND)
    with consortium(study, tmp_path, groups=1) as cluster:
        regroup(cluster, FIRST, SECOND)
        assert not withheld(cluster, *ON_FIRST)
        regroup(cluster, FIRST + SECOND)
        assert withheld(cluster) == ids(SPECIAL)


def test_sites_that_move_to_another_group_must_share_a_variant_among_themselves(tmp_path):
    study = Study(tmp_path, snps(200), sites=9, people=200)
    study.dosages[lone := LISTED[3]][study.at("ef")] = np.nan
    with consortium(study, tmp_path, groups=1) as cluster:
        regroup(cluster, "abc", "defghi")
        assert not withheld(cluster, "--sites", "a,b,c")
        regroup(cluster, "abcdef", "ghi")
        assert withheld(cluster, "--sites", "a,b,c,d,e,f") == ids([lone])


def test_an_outvoted_site_stays_out_of_its_variants_in_another_build(tmp_path):
    """Half of the sites then share its error, so the vote alone would bring it back."""
    study = write_reversed(linked_study(tmp_path, sites=6))

    def lacking_a():
        rows = scanned(cluster)[0]
        return [at for at, row in enumerate(rows) if row["N_CALLED"] != "1800"]

    with Cluster(study.data, tmp_path / "state") as cluster:
        assert lacking_a() == [VARIANTS.index(it) for it in REVERSED]
        cluster.down()
        for variant in REVERSED:
            values = study.dosages[variant]
            study.dosages[variant] = np.where(study.at("abc"), 2 - values, values)
        moved = (it._replace(position=it.position + 5) for it in VARIANTS)
        study.dosages = dict(zip(moved, study.dosages.values()))
        study.write()
        cluster.up()
        assert lacking_a() == [VARIANTS.index(it) for it in REVERSED]
