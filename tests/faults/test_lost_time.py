"""A site's timeout counts what it owes the scan, and a reduction shows and costs no variant."""

import json
import os
import re
import subprocess
import time
from contextlib import contextmanager

import pytest
from e2e.cluster import COFIT, Cluster, audit_files, synth, until

from .cohorts import draw_cohorts
from .rig import Rig, repeating
from .stages import LINEAR, LOGISTIC, REDUCE, ended, export, status, submit

EVERYONE = "site01,site02,site03,site04,site05,site06"
FIRST_GROUP, SECOND_GROUP = "site01,site02,site03", "site04,site05,site06"


@pytest.fixture(scope="module")
def outage(data, tmp_path_factory):
    """Runs one scan without site04, resumes it, and repeats it without an outage."""
    folder = tmp_path_factory.mktemp("reduced")
    with Rig(data, folder) as rig:
        with rig.dead("site04-gateway"):
            scan = submit(rig, *LOGISTIC, *REDUCE)
            seen = {"stopped": ended(rig, scan), "reduced": export(rig, scan)}
            rig.cluster.run("scan", "report", scan, "--out", folder / "report.html")
            seen["report"] = (folder / "report.html").read_text()
            rig.cluster.results(scan, folder / "rows.tsv")
            seen["sidecar"] = json.loads((folder / "rows.tsv.provenance.json").read_text())
        assert rig.client.resume(scan) and rig.client.wait(scan)
        seen |= {"completed": status(rig, scan), "resumed": export(rig, scan)}
        repeat = submit(rig, *LOGISTIC)
        assert rig.client.wait(repeat)
        seen |= {"undisturbed": status(rig, repeat), "repeat": export(rig, repeat)}
        rig.check()
    return seen


def test_the_status_the_report_and_the_export_show_a_reduction(outage):
    assert outage["reduced"].site_sets == {FIRST_GROUP}
    for name in ("stopped", "completed"):
        assert any(f"went on without {SECOND_GROUP}" in one for one in outage[name]["notices"])
    assert not any("went on without" in one for one in outage["undisturbed"]["notices"])
    assert f"{len(outage['reduced'].published):,} variants were run on fewer" in outage["report"]
    assert "All but site04, site05, site06" in outage["report"]
    assert ["reduced_to", f"{FIRST_GROUP} of {EVERYONE}"] in outage["sidecar"]["fields"]


def test_the_status_names_the_rules_that_refused_rows(outage):
    reason, refused = outage["stopped"]["reason"], len(outage["reduced"].refused)
    counts = [
        int(re.search(rf"(\d+) variants by the {rule}", reason)[1])
        for rule in ("rule for privacy groups", "carrier filter")
    ]
    assert sum(counts) == refused and f"Refused: {refused} variants" in reason


def test_no_variant_is_withheld_because_of_an_outage(outage):
    def withheld(rows):
        return [n for n, line in enumerate(rows.lines) if "\tWITHHELD\t" in line]

    assert withheld(outage["resumed"]) == withheld(outage["repeat"]) != []


def test_no_site_is_checked_against_rows_that_lack_it(outage):
    notices = outage["completed"]["notices"]
    assert any("rows are on more than one site set" in notice for notice in notices)
    assert not any(notice.startswith("site ") for notice in notices)


@contextmanager
def reads_hang(rig, site):
    """Puts named pipes in the place of a site's chunks, which block whoever opens them."""
    chunks = list((rig.disk(f"{site}-gateway") / "store").glob("chunks*"))
    with rig.fault("hung reads", [site]):
        for path in chunks:
            path.rename(rig.folder / path.name)
            os.mkfifo(path)
        yield
        with rig.dead(*rig.named("worker", site)):
            for path in chunks:
                (rig.folder / path.name).replace(path)


def test_a_hung_site_costs_one_timeout_although_it_answers_other_requests(rig):
    def list_traits():
        rig.cluster.run("traits", check=False)
        time.sleep(1)

    assert rig.client.wait(submit(rig, *LINEAR))
    with reads_hang(rig, "site02"), repeating(list_traits):
        scan = submit(rig, *LINEAR, *REDUCE)
        stopped = ended(rig, scan)
        assert "site02 is connected, but has not answered" in stopped["reason"]
        assert export(rig, scan).site_sets == {SECOND_GROUP}
        runs = re.findall(rf"running scan={scan} sites=(\S+)", rig.log("coordinator-1"))
        assert runs == [EVERYONE, SECOND_GROUP]
    rig.check()


def test_a_hung_site_is_lost_before_one_that_restarts(rig):
    assert rig.client.wait(submit(rig, *LINEAR))
    with reads_hang(rig, "site01"), rig.crash_looping("site02-gateway", life_s=1):
        scan = rig.cluster.submit(*LOGISTIC, "--site-timeout", "8s")
        reason = rig.cluster.outcome(scan)["reason"]
    assert "site site01" in reason.split("(")[0], reason


def test_a_site_is_not_blamed_for_waiting_behind_another_scans_admission(rig):
    def count_in_audit(site, text):
        days = audit_files(rig.disk(f"{site}-gateway"))
        return sum(day.read_text().count(text) for day in days)

    def let_two_rounds_pass():
        before = count_in_audit("site05", "sent round")

        def have_passed():
            link.allowance_bytes = max(link.allowance_bytes, 100)
            return count_in_audit("site05", "sent round") >= before + 2

        until(have_passed, "two rounds of the admission", interval_s=0.1)
        link.allowance_bytes = 0

    # The first admission goes on in small steps, until it holds the history that the dry run needs.
    with rig.metered("site06") as link:
        rig.cluster.submit(*LOGISTIC)
        for _ in range(20):
            let_two_rounds_pass()
            options = ["--sites", FIRST_GROUP, "--site-timeout", "6s", "--dry-run"]
            dry_run = rig.cluster.run("scan", "submit", *LINEAR, *options, check=False)
            assert dry_run.returncode == 0, dry_run.stderr
            if count_in_audit("site01", "waits behind a job"):
                break
        else:
            raise AssertionError("no dry run had to wait for the history")


def test_a_scan_is_not_reduced_to_sites_that_cannot_publish(tmp_path):
    data = draw_cohorts(tmp_path / "data", seed=11, sites=7, people=2800, variants=600)
    with Rig(data, tmp_path / "rig") as rig:
        larger = max(rig.groups, key=len)
        with rig.dead(*(f"{site}-gateway" for site in larger)):
            # The command prints no id while most sites are away, so the list must show the scan.
            words = (*LINEAR, *REDUCE, "--request-key", "only")
            command = [COFIT, "scan", "submit", *words, "--profile", rig.cluster.profile]
            with subprocess.Popen(map(str, command)) as waiting:
                listed = lambda: rig.cluster.run("scan", "list", "--json", check=False).stdout
                until(lambda: "cannot go on alone" in listed(), "the scan to stop")
                waiting.kill()
        scan = submit(rig, *words)
        assert "half of the sites as witnesses" in ended(rig, scan)["reason"]
        assert rig.client.resume(scan) and rig.client.wait(scan)
        assert export(rig, scan).site_sets == {",".join(sorted(rig.sites))}
        rig.check()


def test_the_largest_site_timeout_does_not_crash_the_coordinator(tmp_path):
    def is_over():
        if cluster.node(name="coordinator-1")["pid"] is None:
            return True
        return "site02 declined" in cluster.run("scan", "status", scan, check=False).stdout

    data = synth(tmp_path / "data", sites=3, people=600, variants=200)
    with Cluster(data, tmp_path / "state") as cluster:
        (data / "sites/site02/phenotypes.tsv").unlink()
        scan = cluster.submit("--pheno", "height", "--site-timeout", f"{2**64 - 1}s 999ms")
        until(is_over, "the decline")
        assert cluster.node(name="coordinator-1")["pid"]


def test_a_site_that_was_lost_for_declining_rejoins_once_it_is_mended(tmp_path):
    data = synth(tmp_path / "data", sites=6, people=2400, variants=1500)
    with Cluster(data, tmp_path / "state", {"min_group_size": 3}) as cluster:
        (point := cluster.state / "pause-points/batch").mkdir(parents=True)
        (point / "0").touch()
        away = (table := data / "sites/site01/phenotypes.tsv").rename(tmp_path / "away")
        scan = cluster.submit("--pheno", "height", "--site-intercepts", *REDUCE)
        until(lambda: cluster.scan_status(scan)["published"], "rows without the site's group")
        away.rename(table)
        columns = cluster.state / "state/site01-gateway/columns"
        until(lambda: list(columns.glob(f"{scan}*")), "the site to take part again")
        point.rename(tmp_path / "opened")
        assert cluster.outcome(scan)["state"] == "complete"
