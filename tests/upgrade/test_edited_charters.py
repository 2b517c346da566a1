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
        export = ("results", SCANS["stopped"]["logistic"]["id"], "--out", tmp_path / "early.tsv")
        if groups == ["abc"]:
            assert "charter of its time" in cluster.run("scan", *export, check=False).stderr
        cluster.down()
        present = shutil.copy(file, tmp_path / "present.toml")
        for edition in (former, present):
            cofit("charter", "amend", file, "--from", edition, "--allow-old-copy")
        cluster.up()
        for name in ("logistic", "one_group", "reduced"):
            check_export(cluster, name)
        cofit("verify", cluster.results(SCANS["stopped"]["reduced"]["id"]), "--charter", present)


def change_pulse(cluster, sites, change):
    """Replaces each known pulse with what `change` makes of its line's number and its value."""
    for file in (cluster.data / f"sites/{site}/phenotypes.tsv" for site in sites):
        header, *people = (line.split("\t") for line in file.read_text().splitlines())
        at = header.index("pulse")
        for number, person in enumerate(person for person in people if person[at] != "NA"):
            person[at] = str(change(number, float(person[at])))
        file.write_text("".join("\t".join(line) + "\n" for line in [header, *people]))


def test_the_first_rebuild_finds_unedited_files_unchanged(tmp_path):
    with restore(RELEASE, tmp_path) as cluster:
        report = cluster.rebuild()
        assert report["accepted"] == report["without_consent"] == []


def test_the_first_rebuild_notices_a_value_that_was_edited_since_the_first_release(tmp_path):
    cluster = restore(RELEASE, tmp_path)
    change_pulse(cluster, "a", lambda number, pulse: pulse if number else pulse + 0.5)
    with cluster:
        assert cluster.rebuild()["without_consent"] == ["a"]
        scan = cluster.submit(*"--pheno pulse --covar age --site-intercepts --sites a,b,c".split())
        assert cluster.outcome(scan)["state"] == "held"
        assert cluster.rebuild()["accepted"] == ["a"]
        cluster.wait(scan)


def test_a_rebuild_carries_every_scan_over_or_fails(tmp_path):
    cluster, ids = restore(RELEASE, tmp_path), {k: v["id"] for k, v in SCANS["stopped"].items()}
    # This release would choose no model for a trait of 1 and 3, and the trait weight is gone.
    change_pulse(cluster, "abcdef", lambda _, pulse: 3 if pulse > 0 else 1)
    for file in cluster.data.glob("sites/*/phenotypes.tsv"):
        file.write_text(file.read_text().replace("\tweight\t", "\tmass\t"))
    with cluster:
        failed = cluster.as_approver("history", "rebuild", check=False)
        assert failed.returncode != 0 and f"--without {ids['stratum']}`" in failed.stderr
        new = cluster.submit(*SCANS["new"])
        assert cluster.outcome(new)["state"] == "held"
        cluster.as_approver("history", "rebuild", "--without", ids["stratum"])
        cluster.wait(new)
        cluster.rebuild()

        cluster.down()
        change_pulse(cluster, "a", lambda number, pulse: int(pulse if number else 4 - pulse))
        cluster.up()
        model = "--pheno pulse --model linear --covar age --site-intercepts --sites a,b,c"
        status = cluster.outcome(cluster.submit(*model.split()))
        assert status["state"] == "held" and ids["one_group"] in status["reason"]


def test_a_scan_of_two_of_the_sites_is_in_the_history(tmp_path):
    cluster = restore(RELEASE, tmp_path)
    edit_charter(cluster, "abde")
    with cluster:
        cluster.rebuild()
        status = cluster.outcome(cluster.submit(*SCANS["new"]))
        assert status["state"] == "held" and SCANS["stopped"]["one_group"]["id"] in status["reason"]


def test_two_sites_scan_without_checks_only_once_they_have_chosen_to(tmp_path):
    cluster = restore(RELEASE, tmp_path)
    edit_charter(cluster, "ab")
    file = cluster.state / "charter.toml"
    text = file.read_text().replace("min_carriers = 20", "min_carriers = 0")
    file.write_text(text.replace("max_site_share = 0.99", "max_site_share = 1.0"))
    cofit("charter", "check", file)
    with cluster:
        refusals = [
            cluster.run("scan", "submit", *SCANS["new"], check=False),
            cofit("charter", "add", file, "--register", "age", check=False),
        ]
        assert all(done.returncode != 0 and "--without-checks" in done.stderr for done in refusals)
        cluster.down()
        cofit("charter", "amend", file, "--without-checks")
        cluster.up()
        cluster.wait(cluster.submit(*SCANS["new"]))
