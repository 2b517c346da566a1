"""The first rebuild after an upgrade does not let a repeat differ from its scan in a few people."""

import pytest
from disclosure.cohort import edit

from .consortia import stored_consortium
from .fixture import BUILDS


@pytest.mark.parametrize("is_first, state", [(True, "held"), (False, "complete")])
def test_only_a_later_rebuild_takes_one_person_fewer_for_an_edit(is_first, state, tmp_path):
    """No site can tell this edit from a filter that the new release reads differently."""

    def drop_one_woman(table):
        table.loc[table.sex.idxmax(), "sex"] = 1

    with stored_consortium(BUILDS / "0.3.0/standard.tar.xz", tmp_path) as cluster, cluster:
        if not is_first:
            cluster.rebuild()
        edit(cluster, "b", drop_one_woman)
        for _ in range(2):
            cluster.rebuild()
        repeat = cluster.submit("--pheno", "rint(weight)", "--stratum", "sex=2")
        assert cluster.outcome(repeat)["state"] == state
        if is_first:
            cluster.approve(repeat)
            cluster.wait(repeat)


@pytest.mark.parametrize(
    "is_first, sites, state", [(True, "b", "held"), (True, "abc", "held"), (False, "b", "complete")]
)
def test_only_a_later_rebuild_takes_a_new_tie_for_an_edit(is_first, sites, state, tmp_path):
    def tie_the_heaviest_women(table):
        first, second = table.weight[table.sex == 2].nlargest(2).index
        table.loc[first, "weight"] = table.weight[second]

    words = ("--pheno", "rint(weight)", "--stratum", "sex=2")
    with stored_consortium(BUILDS / "0.3.0/standard.tar.xz", tmp_path) as cluster, cluster:
        if not is_first:
            cluster.rebuild()
        for site in sites:
            edit(cluster, site, tie_the_heaviest_women)
        for _ in range(2):
            cluster.rebuild()
        repeat = cluster.submit(*words)
        assert cluster.outcome(repeat)["state"] == state
        if is_first:
            reason = cluster.outcome(repeat)["reason"]
            assert "ranks that have changed" in reason and "history rebuild" not in reason
            cluster.approve(repeat)
            cluster.wait(repeat)
            cluster.rebuild()
            cluster.scan(*words, "--covar", "age")


def test_an_earlier_releases_trait_is_weighed_before_a_group_is_left_out(tmp_path):
    """No record says whether its release looked for a site that dominates a group."""
    model = ("--covar", "age", "--site-intercepts", "--pheno")
    with stored_consortium(BUILDS / "e75d93ed/standard.tar.xz", tmp_path) as cluster, cluster:
        held = cluster.submit(*model, "height", "--sites", "a,b,c")
        assert "on other sets of sites" in (cluster.outcome(held)["reason"] or "")
        cluster.scan(*model, "height")
        cluster.run("scan", "resume", held)
        cluster.wait(held)
