"""A consortium has one privacy group unless it asks for more, and can merge those that it has."""

import json

import pytest
from e2e.cluster import Cluster, cofit, until
from known_issues.study import Study, snps


def new_key(folder, name):
    return cofit("key", "new", folder / name).stdout.strip()


def site_options(folder, numbers):
    sites = (f"s{k},{new_key(folder, f's{k}')},5000" for k in numbers)
    return [word for site in sites for word in ("--site", site)]


def init_command(folder, sites):
    """All of `charter init` but the policy, for this many sites of one size."""
    words = ["charter", "init", "--name", "x", "--out", folder / "charter.toml"]
    words += ["--analyst", f"ada,{new_key(folder, 'ada')}"]
    words += ["--coordinator", f"hub,{new_key(folder, 'hub')},hub:7400"]
    return words + site_options(folder, range(sites))


def sizes(done):
    return [len(group) for group in json.loads(done.stdout)["groups"]]


@pytest.mark.parametrize(
    "option, expected, cost",
    [
        ([], [16], "cannot use --sites"),
        (["--groups", 2], [8, 8], "every scan withholds"),
        (["--groups", "most"], [5, 5, 6], "every scan withholds"),
    ],
)
def test_a_charter_has_the_groups_that_were_asked_for(tmp_path, option, expected, cost):
    done = cofit(*init_command(tmp_path, 16), "--policy", "standard", *option, "--json")
    assert sorted(sizes(done)) == expected and cost in done.stderr


@pytest.mark.parametrize(
    "policy, count, message",
    [("standard", 3, "at most 2"), ("strict", 2, "at most 1"), ("standard", 0, "from 1 up")],
)
def test_more_groups_than_the_rules_allow_are_refused(tmp_path, policy, count, message):
    done = cofit(*init_command(tmp_path, 14), "--policy", policy, "--groups", count, check=False)
    assert done.returncode and message in done.stderr
    assert not (tmp_path / "charter.toml").exists()


def test_one_group_stays_one_however_many_sites_join(tmp_path):
    cofit(*init_command(tmp_path, 5), "--policy", "standard")
    joining = site_options(tmp_path, range(5, 15))
    assert sizes(cofit("charter", "add", tmp_path / "charter.toml", *joining, "--json")) == [15]


def test_a_scan_that_needs_several_groups_is_refused_with_the_remedy(tmp_path):
    with Cluster(Study(tmp_path, sites=10, people=100).write(), tmp_path / "state") as cluster:
        assert cluster.status()["groups"] == [list("abcdefghij")]
        for option in (["--sites", "a,b,c,d,e"], ["--on-site-loss", "reduce"]):
            done = cluster.run("scan", "submit", "--pheno", "y", *option, check=False)
            assert done.returncode and "--groups N" in done.stderr and option[0] in done.stderr
        assert not json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]


def test_merging_the_groups_publishes_the_rows_that_they_withheld(tmp_path):
    study = Study(tmp_path, snps(200), sites=10, people=[400] * 5 + [300] * 5)
    # Site f has nearly all of the second group's carriers of the first variant.
    others = study.at("ghij")
    study.dosages[snps(1)[0]][others] = study.table.index[others] % 150 == 0
    with Cluster(study.write(), tmp_path / "state", groups=2) as cluster:
        first_row = lambda scan: cluster.results(scan).read_text().splitlines()[1]
        cluster.wait(before := cluster.submit("--pheno", "y"))
        assert "WITHHELD" in first_row(before)

        cofit("charter", "amend", cluster.state / "charter.toml", "--group", ",".join(study.sites))
        freeze = ("freeze", "--variants", cluster.state / "variants.tsv")
        until(lambda: cluster.as_approver(*freeze, check=False).returncode == 0, "a freeze")
        cluster.wait(after := cluster.submit("--pheno", "y"))
        assert "\tOK\t" in first_row(after) and "WITHHELD" in first_row(before)
