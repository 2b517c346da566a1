"""The ledger heals with no operator, and takes no more room than it must."""

from e2e.cluster import cofit
from faults.test_keepers import (
    copy_of,
    fill,
    lose_coordinators_disk,
    read_copy,
    wait_for_upload,
)
from faults.test_last_copies import lose_all_rows
from faults.test_ledger_damage import COORDINATOR, damage, new_study, stop_coordinator
from faults.test_lost_end import (
    put_back,
    scan_beyond_old_disks,
)
from upgrade.consortia import ARCHIVES, stored_consortium

from .marker import known_issue, require
from .support import (
    HEIGHT,
    finish,
    ledger,
)
from .test_serving import require_served


@known_issue("a database is refilled only from the sites, and a log is uploaded only whole")
def test_one_damaged_entry_of_an_earlier_ledger_costs_no_earlier_scan(undo, tmp_path):
    archive = next(it for it in ARCHIVES if it.match("e75d93ed/standard*"))
    cluster = undo.enter_context(stored_consortium(archive, tmp_path))
    damage(cluster.state / "ledger", "kind = 'event'")
    for node in cluster.nodes():
        cluster.start(node["name"])
    require_served(cluster, cluster.scans["linear"]["id"])


@known_issue("requests are refused only once most sites are full")
def test_the_log_does_not_grow_at_a_site_that_is_full(start):
    def entries(site):
        return len(read_copy(copy_of(cluster, site) / "log.sqlite", "SELECT 1 FROM entries"))

    cluster = start()
    fill(cluster, "site01")
    cluster.up()  # A restarted site counts only once it has caught up with both others.
    cluster.kill("site03-gateway")  # So no request is confirmed before the full site has it.
    before = entries("site01")
    for _ in range(40):
        cluster.run("scan", "submit", *HEIGHT, check=False)
    require(entries("site01") == before, "the log grows past the quota")


@known_issue("rows count as lost until the database has them")
def test_a_report_can_be_replaced_during_a_long_refill(start, tmp_path):
    cluster = start()
    scan, _ = (finish(cluster, "--pheno", trait) for trait in ("height", "disease"))
    cluster.run(*(report := ("scan", "report", scan, "--out", tmp_path / "a.html")))
    wait_for_upload(cluster)
    (cluster.state / "pause-points/refill").mkdir(parents=True)
    lose_coordinators_disk(cluster)
    wait_for_upload(cluster)
    done = cluster.run(*report, check=False)
    require(done.returncode == 0, done.stderr)


@known_issue("only a loss of the log's end can be accepted")
def test_a_backup_succeeds_once_lost_rows_are_given_up(start, tmp_path):
    cluster = start()
    finish(cluster, *HEIGHT)
    lose_all_rows(cluster)
    finish(cluster, "--pheno", "disease")
    accepted = cluster.as_approver("ledger", "accept-loss", "--reason", "a fire", check=False)
    done = ledger(cluster, "backup", tmp_path / "backup")
    require(done.returncode == 0, accepted.stderr + done.stderr)


@known_issue("a coordinator takes no entries from a database that it has set aside")
def test_an_unreadable_watermark_beside_a_tail_needs_no_operator(tmp_path):
    """Old disks at the sites stand for a tail that a kill left unpublished."""
    with new_study(tmp_path, "embedded") as study:
        cluster = study.cluster
        scan_beyond_old_disks(study)
        study.alter("DROP TABLE watermark")
        put_back(study, tmp_path / "disks")
        cluster.start(COORDINATOR)
        listed = cluster.run("scan", "list", check=False)
        stop_coordinator(cluster)
        cofit("ledger", "repair", "--ledger", study.url)
        cluster.start(COORDINATOR)
        cluster.run("scan", "list")
        require(listed.returncode == 0, "nothing is served until a repair")
