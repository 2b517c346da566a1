"""A study's one approval and one consent cover the holds that were shown, and nothing else."""

import json

import pytest
from e2e.cluster import SMALL_GROUPS, Cluster, Failed
from e2e.settings import amend

from .cohort import (
    REGISTERED,
    blank,
    consent,
    correct,
    edit,
    is_held,
    restart,
    wait_for_sites,
    write_cohorts,
)


@pytest.fixture
def cluster(tmp_path):
    """Site e lacks y1. It and f ask their operators for consent."""
    data = write_cohorts(tmp_path / "data", 300, ["y0", "y1", "y2", "y3"])
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, register=REGISTERED) as cluster:
        for site in "ef":
            amend(cluster.config(f"{site}-gateway"), delegate_consent=False)
        restart(cluster, "ef")
        wait_for_sites(cluster)
        blank(cluster, "e", "y1")
        yield cluster


def submit(cluster, table, *words, name="plan", run=None, check=True):
    path = cluster.state.parent / "study.tsv"
    path.write_text(table)
    words = ("study", "submit", path, "--name", name, "--covar", "age", "--json", *words)
    return json.loads((run or cluster.run)(*words, check=check).stdout)


def outcome(cluster, name="plan"):
    done = cluster.as_approver("study", "wait", name, "--json", check=False)
    states = {scan["name"]: scan["state"] for scan in json.loads(done.stdout)["scans"]}
    assert (done.returncode == 0) == (set(states.values()) == {"complete"})
    return states


def approve(cluster, name="plan", *words):
    return cluster.as_approver("study", "approve", name, "--reason", "minute 12", *words)


def test_nobody_approves_holds_that_were_never_shown(cluster):
    scan_id = submit(cluster, "name pheno\nfirst y1\n")["scans"]["first"]
    assert cluster.outcome(scan_id)["state"] == "held"
    for _ in range(2):
        with pytest.raises(Failed, match="not been shown their holds: first"):
            approve(cluster)
    assert not cluster.outcome(scan_id)["approvals"]
    assert outcome(cluster) == {"first": "held"}
    approve(cluster)
    consent(cluster, "e", "--study", "plan")
    assert outcome(cluster) == {"first": "complete"}


def test_a_study_goes_from_its_file_to_exports_with_one_approval(cluster, tmp_path):
    table = (
        "name\tpheno\tcovar\tstratum\tsite-intercepts\n"
        "all\ty0\nfirst\ty1\t\t\tno\nwomen\ty1\tage, batch\tsex=1\n"
    )
    verdicts = submit(cluster, table, "--site-intercepts", "--dry-run", check=False)["verdicts"]
    assert [verdict["state"] for verdict in verdicts] == ["complete", "held", "complete"]
    with pytest.raises(Failed, match="only a dry run"):
        approve(cluster)

    scans = submit(cluster, table, "--site-intercepts")["scans"]
    assert submit(cluster, table, "--site-intercepts")["scans"] == scans
    assert outcome(cluster) == {"all": "complete", "first": "held", "women": "complete"}
    assert [cluster.scan_status(scans[name])["model"] for name in ("all", "first", "women")] == [
        "trait y0; covariates age; model linear; site_intercepts",
        "trait y1; covariates age",
        "trait y1; covariates age,batch; model linear; stratum sex=1; site_intercepts",
    ]
    with pytest.raises(Failed, match="first: it is held"):
        cluster.run("study", "export", "plan", "--out", tmp_path / "out")
    cluster.run("study", "status", "plan")
    with pytest.raises(Failed, match="not an approver"):
        cluster.run("study", "approve", "plan", "--reason", "mine")

    approve(cluster)
    assert consent(cluster, "f", "--study", "plan") == {"consented": []}
    assert scans["first"] in consent(cluster, "e", "--study", "plan")["consented"]
    assert set(outcome(cluster).values()) == {"complete"}
    cluster.run("study", "export", "plan", "--out", tmp_path / "out")
    for name, scan_id in scans.items():
        cluster.run("verify", tmp_path / "out" / f"{name}.tsv")
        cluster.run("scan", "results", scan_id, "--out", tmp_path / "alone.tsv")
        assert (tmp_path / "out" / f"{name}.tsv").read_text() == (
            tmp_path / "alone.tsv"
        ).read_text()


def test_no_scan_joins_a_study_or_shares_its_approval(cluster):
    blank(cluster, "f", "y2")
    table = "name pheno\nfirst y1\n"
    scan_id = submit(cluster, table)["scans"]["first"]
    plan = cluster.scan_status(scan_id)["study"]["plan"]
    with pytest.raises(Failed, match="choose a new name"):
        submit(cluster, table + "second y2\n")
    with pytest.raises(Failed, match="choose a new name"):
        submit(cluster, table, run=cluster.as_approver)
    for place in ("1/1", "2/2"):
        with pytest.raises(Failed, match="choose a new"):
            cluster.submit("--pheno=y2", "--name=x", f"--request-key=study:plan/{plan}/{place}")
    outsider = is_held(cluster, "pair check", "y2", f"--request-key=study:plan/{plan}/01/1")
    submit(cluster, "name pheno\nsecond y2\n", name="other")
    assert outcome(cluster, "other") == {"second": "held"}

    assert outcome(cluster) == {"first": "held"}
    approve(cluster, "other")
    approve(cluster)
    assert consent(cluster, "f", "--study", "plan") == {"consented": []}
    consent(cluster, "e", "--study", "plan")
    assert outcome(cluster) == {"first": "complete"}
    assert outcome(cluster, "other") == {"second": "held"}
    status = cluster.outcome(outsider)
    assert status["state"] == "held" and not status["approvals"]

    cluster.submit("--pheno=y2", "--name=x", "--request-key=study:half/ab/1/2")
    with pytest.raises(Failed, match="only 1 of the 2 scans"):
        approve(cluster, "half")


def test_an_approval_and_a_consent_cover_only_the_data_that_were_shown(cluster):
    scan_id = submit(cluster, "name pheno\nfirst y1\n")["scans"]["first"]

    def hold_on_edited_data():
        correct(cluster, "a", "y1")
        cluster.run("scan", "resume", scan_id)
        assert "pair check" in cluster.outcome(scan_id)["reason"]

    assert outcome(cluster) == {"first": "held"}
    hold_on_edited_data()
    for _ in range(2):
        approve(cluster)
        assert "no longer applies" in cluster.outcome(scan_id)["reason"]

    assert outcome(cluster) == {"first": "held"}
    approve(cluster)
    assert [request["study"] for request in consent(cluster, "e")["requests"]] == ["plan"]
    hold_on_edited_data()
    assert outcome(cluster) == {"first": "held"}
    approve(cluster)
    for _ in range(2):
        with pytest.raises(Failed, match="new or changed since you listed"):
            consent(cluster, "e", "--study", "plan")
    assert outcome(cluster) == {"first": "held"}
    consent(cluster, "e")
    consent(cluster, "e", "--study", "plan")
    assert outcome(cluster) == {"first": "complete"}


def test_a_repeated_approval_does_not_sign_a_further_check_unseen(cluster):
    """A listing cannot show a difference from a scan that comes after it."""
    scan_id = submit(cluster, "name pheno\nfirst y1\n")["scans"]["first"]
    assert outcome(cluster) == {"first": "held"}
    for site in "abcdef":
        is_kept = lambda table, site=site: 1 * ((table.index >= 40) | (site not in "ab"))  # noqa: E731
        edit(cluster, site, lambda table, is_kept=is_kept: table.insert(1, "kept", is_kept(table)))
    other = cluster.submit("--pheno", "y1", "--keep-if", "kept=1", "--covar", "age")
    assert cluster.outcome(other)["state"] == "complete"
    approve(cluster)
    for _ in range(2):
        status = cluster.outcome(scan_id)
        assert status["state"] == "held" and f"from scan {other}" in status["reason"]
        assert "The earlier approval covers only" in status["reason"]
        approve(cluster)
    assert outcome(cluster) == {"first": "held"}


def test_a_bad_row_is_named_and_nothing_is_submitted(cluster):
    for row, problem in [
        ("../x\ty0", "line 3: .* cannot be a name"),
        ("A\ty0", "lines 2 and 3 have the same name"),
        ("b\t", "line 3: it has no pheno"),
        ("b\ty0,y3", "line 3: .*several traits"),
        ("b\ty0\tmaybe", "line 3: the column info takes yes or no"),
        ("b\ty0\t\tprobit", "line 3: invalid value 'probit' for '--model"),
        ("b\ty0\t\t\tage", "line 3: it has 5 cells"),
    ]:
        with pytest.raises(Failed, match=problem):
            submit(cluster, f"name\tpheno\tinfo\tmodel\na\ty0\n{row}\n")
    with pytest.raises(Failed, match="covars is no column"):
        submit(cluster, "name pheno covars\na y0 sex\n")
    assert json.loads(cluster.run("scan", "list", "--json").stdout) == {"scans": []}


def test_a_dry_run_gives_the_verdicts_of_the_study(cluster):
    """Each of y2 and its copy would pass alone."""
    edit(cluster, "abcdef", lambda table: table.insert(1, "copy", table.y2))
    correct(cluster, "a", "copy")
    blank(cluster, "abcd", "y3")
    table = "name pheno covar\ny2 y2 age\ncopy copy age\nrare y3 age\nown rint(y0) y0\n"
    verdicts = submit(cluster, table, "--dry-run", check=False)["verdicts"]
    expected = {"y2": "complete", "copy": "held", "rare": "refused", "own": "failed"}
    assert {verdict["name"]: verdict["state"] for verdict in verdicts} == expected
    submit(cluster, table)
    assert outcome(cluster) == expected


def test_one_hold_names_an_outlier_and_an_uneven_share(cluster):
    def change(table):
        table["y2"] *= 6
        table.loc[3, "y3"] = 1e6

    edit(cluster, "a", change)
    edit(cluster, "bcdef", lambda table: table.update(table.y2 / 2))
    cluster.confirm_columns(["--pheno", "y2", "--site-intercepts"])
    scan_id = submit(cluster, "name pheno site-covar\nboth y2 y3\n")["scans"]["both"]
    reason = cluster.outcome(scan_id)["reason"]
    assert "y3 has an extreme value" in reason and "share check: the trait y2" in reason
    assert outcome(cluster) == {"both": "held"}
    approve(cluster, "plan", "--few-people")
    assert outcome(cluster) == {"both": "complete"}
    assert any("outlier" in it and "share" in it for it in cluster.scan_status(scan_id)["notices"])


def test_a_study_states_each_cause_once_and_its_scans_answer_to_their_names(cluster, tmp_path):
    table = "name pheno\nthe-whole-cohort y0\nfirst y1\nsecond y1\n"
    submit(cluster, table, "--dry-run", check=False)
    scans = submit(cluster, table)["scans"]
    shown = cluster.run("study", "wait", "plan", check=False).stdout
    assert "first, second (held): " in shown
    assert "`cofit study approve plan --reason TEXT`" in shown

    assert cluster.scan_status("first")["id"] == scans["first"]
    cluster.run("scan", "loci", "the-whole-cohort", "--out", tmp_path / "loci.tsv")
    submit(cluster, "name pheno\nfirst y2\n", name="other")
    with pytest.raises(Failed, match="2 scans are named first.* The newest is other/first"):
        cluster.scan_status("first")
    assert cluster.scan_status("plan/first")["id"] == scans["first"]


def test_a_status_says_once_what_its_scans_share_and_whose_turn_it_is(cluster):
    blank(cluster, "f", "y2")
    submit(cluster, "name pheno\nfirst y1\nsecond y2\n", "--site-intercepts")
    shown = cluster.run("study", "wait", "plan", check=False).stdout
    assert shown.count("site_intercepts") == 1 and "`cofit history rebuild`" in shown
    cluster.as_approver("study", "status", "plan")
    approve(cluster)
    shown = cluster.run("study", "wait", "plan", check=False).stdout
    assert "All held scans are approved" in shown and "study approve" not in shown


def test_an_analysts_listing_does_not_count_as_the_approvers(cluster):
    first = submit(cluster, "name pheno\nfirst y1\n")["scans"]["first"]
    assert "pair check" in cluster.run("study", "wait", "plan", check=False).stdout
    with pytest.raises(Failed, match="not been shown their holds: first"):
        approve(cluster)
    assert not cluster.outcome(first)["approvals"]


def test_a_site_that_was_shown_no_request_consents_to_none(cluster):
    submit(cluster, "name pheno\nfirst y1\n")
    assert outcome(cluster) == {"first": "held"}
    assert consent(cluster, "e") == {"requests": []}
    approve(cluster)
    with pytest.raises(Failed, match="new or changed since you listed"):
        consent(cluster, "e", "--study", "plan")
    assert outcome(cluster) == {"first": "held"}


def test_a_model_cannot_rewrite_the_approvers_terminal(cluster):
    with pytest.raises(Failed, match="control character"):
        submit(cluster, "name\tpheno\nfirst\ty1\nother\t\x1b[2Jy0\n")


def test_a_studys_approval_skips_a_distance_of_three_people(cluster):
    edit(cluster, "abc", lambda table: table.insert(1, "ill", 1 * (table.index == 3)))
    edit(cluster, "def", lambda table: table.insert(1, "ill", 0))
    scans = submit(cluster, "name\tpheno\tkeep-if\nall\ty0\nwell\ty0\till=0\n")["scans"]
    assert outcome(cluster) == {"all": "complete", "well": "held"}
    assert "distance check" in cluster.outcome(scans["well"])["reason"]
    with pytest.raises(Failed, match="could expose under ten people: well"):
        approve(cluster)
    assert outcome(cluster) == {"all": "complete", "well": "held"}
    assert "could expose under ten people" in cluster.as_approver("study", "status", "plan").stdout
    cluster.as_approver("study", "approve", "plan", "--reason", "minute 13", "--few-people")
    assert outcome(cluster) == {"all": "complete", "well": "complete"}


def test_one_hold_names_a_lacking_site_and_an_outlier_in_a_site_covariate(cluster):
    def change(table):
        table.loc[3, "y3"] = 1e6

    edit(cluster, "a", change)
    blank(cluster, "d", "y2")
    scan_id = submit(cluster, "name pheno site-covar\nboth y2 y3\n")["scans"]["both"]
    reason = cluster.outcome(scan_id)["reason"]
    assert "pair check" in reason and "y3 has an extreme value" in reason
    assert outcome(cluster) == {"both": "held"}
    approve(cluster, "plan", "--few-people")
    assert outcome(cluster) == {"both": "complete"}
