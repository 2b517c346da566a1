"""An amendment counts wherever it was made, and results outlive the sites that made them."""

import shutil
from pathlib import Path

from e2e.cluster import until
from operating.test_charter import charter, is_accepted, new_analyst
from operating.test_charter_history import replace, separate_charters
from upgrade.fixture import restore
from upgrade.test_edited_charters import RELEASE, SCANS, edit_charter

from .marker import known_issue, require


def old_copy(cluster, hub, tmp_path):
    """Returns a copy of the charter that lacks the ledger's newest edition, and an analyst of both."""
    ben = new_analyst(cluster, "ben", hub)
    old = shutil.copy(hub, tmp_path / "old.toml")
    cyd = new_analyst(cluster, "cyd", hub)
    until(lambda: is_accepted(cyd), "the coordinator to know cyd")
    # A submission is recorded only after the editions before it.
    cluster.submit("--pheno", "height")
    return old, ben


@known_issue("only keys, analysts, approvers and coordinators are revoked again")
def test_a_site_that_is_removed_on_an_old_copy_leaves(start, tmp_path):
    cluster = start(sites=4, workers=1)
    hub = separate_charters(cluster)
    old, _ = old_copy(cluster, hub, tmp_path)
    charter("remove", old, "--site", "site04")
    branch = charter("check", old)["fingerprint"]
    replace(hub, old)
    until(Path(f"{hub}.diverged").exists, "the branch to be set aside")
    until(lambda: charter("check", hub)["fingerprint"] != branch, "the file to be replaced")
    require("site04" not in sum(charter("check", hub)["groups"], []), "site04 is still a member")


@known_issue("release 0.1.0 kept no former charter")
def test_a_scan_exports_after_its_sites_left_under_the_first_release(undo, tmp_path):
    cluster = restore(RELEASE, tmp_path)
    edit_charter(cluster, "abc")
    undo.enter_context(cluster)
    words = ("scan", "results", SCANS["stopped"]["logistic"]["id"], "--out", tmp_path / "old.tsv")
    require(cluster.run(*words, check=False).returncode == 0, "the export fails")
