"""A reader follows the sites when they give up a branch of the charter."""

import shutil
from pathlib import Path

from e2e.settings import amend
from operating.support import doctor, restart
from operating.test_charter import charter
from operating.test_charter_history import accept, consortium, separate_charters

from .marker import known_issue, require
from .support import HEIGHT, finish

SITES = ("site01", "site02", "site03")


@known_issue("a site that switches branches signs nothing about the one that it leaves")
def test_a_reader_leaves_a_branch_that_every_site_has_left(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, reader = separate_charters(cluster), Path(shutil.copy(cluster.profile, tmp_path))
        amend(reader, charter=(branch := shutil.copy(hub, tmp_path / "branch.toml")))
        charter("add", branch, "--register", "PC1")
        charter("add", hub, "--register", "PC2")
        for site in SITES:
            accept(cluster, site, branch)
            accept(cluster, site, hub, "--switch-branch")
            restart(cluster, f"{site}-gateway")
        finish(cluster, *HEIGHT)
        finding = doctor(reader)["charter"]
    require("another branch" not in finding, "no amendment reaches the reader")
