"""Under release 0.1.0 members changed by an edit of the charter, which left no earlier edition."""

import json
import re
import shutil

import pytest
from e2e.cluster import cofit

from .fixture import RELEASES, restore
from .test_stored_formats import expected_rows, read_rows

RELEASE = RELEASES / "0.1.0"
SCANS = json.loads((RELEASE / "scans.json").read_text())


def edit_charter(cluster, *groups):
    """Leaves only the sites of these groups in the charter, and returns the former file."""
    file = cluster.state / "charter.toml"
    former, text = shutil.copy(file, cluster.state / "former.toml"), file.read_text()
    for site in set("abcdef") - set("".join(groups)):
        text = re.sub(rf'\[\[sites\]\]\nname = "{site}"\n.*\n.*\n', "", text)
    file.write_text(re.sub(r"groups = .*", f"groups = {json.dumps([*map(list, groups)])}", text))
    return former


def check_export(cluster, name):
    export = cluster.results(SCANS["stopped"][name]["id"])
    for row, old in zip(read_rows(export.read_bytes()), expected_rows(RELEASE, name), strict=True):
        assert old.items() <= row.items(), name
    cluster.run("verify", export)


@pytest.mark.parametrize("groups", [["abcdef"], ["abc"]], ids=["joined", "left"])
def test_scans_go_on_and_earlier_ones_export(tmp_path, groups):
    cluster = restore(RELEASE, tmp_path)
    file, former = cluster.state / "charter.toml", edit_charter(cluster, *groups)
    with cluster:
        cluster.rebuild()
        status = cluster.outcome(cluster.submit(*SCANS["forbidden"]))
        assert status["state"] == "held" and status["published"] == 0
        assert any(scan["id"] in status["reason"] for scan in SCANS["stopped"].values())
        cluster.wait(cluster.submit(*SCANS["new"]))
        if groups == ["abcdef"]:
            check_export(cluster, "one_group")

        # Only the former charter has the keys of the sites that left, and the former groups.
        cluster.down()
        present = shutil.copy(file, tmp_path / "present.toml")
        for edition in (former, present):
            cofit("charter", "amend", file, "--from", edition)
        cluster.up()
        for name in ("logistic", "one_group", "reduced"):
            check_export(cluster, name)
        cofit("verify", cluster.results(SCANS["stopped"]["reduced"]["id"]), "--charter", present)


def test_a_charter_of_two_sites_loads_whatever_rules_it_had(tmp_path):
    cluster = restore(RELEASE, tmp_path)
    edit_charter(cluster, "ab")
    file = cluster.state / "charter.toml"
    text = file.read_text().replace("min_carriers = 20", "min_carriers = 0")
    file.write_text(text.replace("max_site_share = 0.99", "max_site_share = 1.0"))
    cofit("charter", "check", file)
