"""Five sites keep each scan's rows, through lost disks, full quotas and changes of members."""

import shutil
import sqlite3
import tempfile
from contextlib import closing, suppress
from pathlib import Path

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, synth, until
from e2e.settings import amend
from operating.support import doctor, restart

from .test_ledger_damage import batch_of, damage


def consortium(tmp_path, sites):
    data = synth(tmp_path / "data", sites=sites, people=400 * sites, variants=3000)
    return Cluster(data, tmp_path / "state", rules=NO_ADMISSION)


@pytest.fixture
def six(tmp_path):
    with consortium(tmp_path, 6) as cluster:
        yield cluster


def copy_of(cluster, site):
    return Path(cluster.node(role="gateway", site=site)["history_dir"], "ledger")


def read_copy(database, query):
    """Queries a copy of a gateway's files, since the gateway has locked them and keeps writing."""

    def read_files():
        files = {}
        for name in [f"{database.name}-wal", database.name]:
            with suppress(FileNotFoundError):
                files[name] = database.with_name(name).read_bytes()
        return files

    while (files := read_files()) != read_files():
        pass
    with tempfile.TemporaryDirectory() as scratch:
        for name, content in files.items():
            Path(scratch, name).write_bytes(content)
        with closing(sqlite3.connect(Path(scratch, database.name))) as copy:
            has_tables = copy.execute("SELECT 1 FROM sqlite_schema").fetchall()
            return copy.execute(query).fetchall() if has_tables else []


def kept_bodies(folder):
    return {body for (body,) in read_copy(folder / "rows.sqlite", "SELECT body FROM bodies")}


def bodies_of(cluster, scan):
    location = f"file:{cluster.state}/ledger/ledger.sqlite?mode=ro"
    with closing(sqlite3.connect(location, uri=True, timeout=cluster.timeout)) as ledger:
        query = "SELECT body FROM entries WHERE kind = 'batch' AND name = ?"
        bodies = {body for (body,) in ledger.execute(query, [scan])}
    assert bodies
    return bodies


def keepers(cluster, scan):
    """The sites that have every batch of the scan, byte for byte."""
    bodies, sites = bodies_of(cluster, scan), [n["site"] for n in cluster.nodes(role="gateway")]
    return [site for site in sites if bodies <= kept_bodies(copy_of(cluster, site))]


def finished_scan(cluster, *options):
    scan = cluster.submit("--pheno", "height", *options)
    cluster.wait(scan)
    return scan


def wait_for_upload(cluster):
    until(
        lambda: "ok: the upload is complete" in doctor(cluster.profile).get("keepers", ""),
        "the upload",
    )


def lose_coordinators_disk(cluster):
    cluster.kill(cluster.node(role="coordinator")["name"])
    shutil.rmtree(cluster.state / "ledger")
    cluster.up()


def fill(cluster, site):
    (copy_of(cluster, site) / "ballast").write_bytes(bytes(1_000_000))
    amend(cluster.config(f"{site}-gateway"), ledger_quota_mb=1)
    restart(cluster, f"{site}-gateway")


def test_a_site_is_ready_only_once_it_has_its_rows_again(six):
    scan = finished_scan(six)
    before = keepers(six, scan)
    assert len(before) >= 5  # A sixth site stands in for one that is slow.
    for site in before:
        gateway = six.node(role="gateway", site=site)
        six.kill(gateway["name"])
        shutil.rmtree(gateway["history_dir"])
        six.up()
        assert len(keepers(six, scan)) >= 5


def test_a_damaged_batch_is_replaced(tmp_path):
    with consortium(tmp_path, 3) as cluster:
        scan = finished_scan(cluster)
        site, *_ = before = keepers(cluster, scan)
        cluster.down()
        with closing(sqlite3.connect(copy_of(cluster, site) / "rows.sqlite")) as rows, rows:
            rows.execute("UPDATE bodies SET body = zeroblob(length(body)) WHERE id = 2")
        assert keepers(cluster, scan) == before[1:]
        cluster.up()
        until(lambda: keepers(cluster, scan) == before, "the batch")


def test_other_sites_make_up_five_keepers_of_a_scan_of_three(six):
    group = six.status()["groups"][0]
    scan = finished_scan(six, "--sites", ",".join(group))
    until(lambda: len(keepers(six, scan)) >= 5, "five copies")
    assert len(group) == 3 and set(group) < set(keepers(six, scan))


def test_a_scan_of_three_waits_for_more_copies_than_nine_sites_may_lose(tmp_path):
    with consortium(tmp_path, 9) as cluster:
        signers, *other_groups = cluster.status()["groups"]
        first, second, *absent = [site for group in other_groups for site in group]
        for site in (first, second):
            fill(cluster, site)
        cluster.up()
        wait_for_upload(cluster)
        for site in absent:
            cluster.kill(f"{site}-gateway")
        scan = cluster.submit("--pheno", "height", "--sites", ",".join(signers))
        published = lambda: cluster.scan_status(scan)["published"]
        until(lambda: published() or "more copies" in cluster.log("coordinator-1"), "a batch")
        assert not published()

        cluster.up()
        cluster.wait(scan)
        assert len(keepers(cluster, scan)) >= 4


def test_a_mark_beyond_the_ledgers_head_vouches_for_no_batch(tmp_path):
    with consortium(tmp_path, 3) as cluster:
        scan = finished_scan(cluster)
        cluster.down()
        with closing(sqlite3.connect(copy_of(cluster, "site01") / "rows.sqlite")) as rows, rows:
            rows.execute("DELETE FROM bodies WHERE id = 2")
            rows.execute("UPDATE row_sets SET sequence = 1000")
        cluster.up()
        wait_for_upload(cluster)
        assert "site01" in keepers(cluster, scan)


def test_the_log_takes_only_a_cancel_once_most_sites_are_full(tmp_path):
    with consortium(tmp_path, 3) as cluster:
        cluster.kill("site01-worker-1")
        scan = cluster.submit("--pheno", "height")
        for site in ("site01", "site02"):
            amend(cluster.config(f"{site}-gateway"), ledger_quota_mb=50)
            restart(cluster, f"{site}-gateway")
        cluster.submit("--pheno", "disease")
        for site in ("site01", "site02"):  # They fill while they run, and get no rows.
            with open(copy_of(cluster, site) / "ballast", "wb") as ballast:
                ballast.truncate(50_000_000)
        report = lambda: cluster.run("doctor", check=False).stdout
        until(lambda: report().count("has room for 0 B") == 2, "the sites to be full")
        freeze = ("freeze", "--variants", cluster.state / "variants.tsv")
        for words in [freeze, ("scan", "submit", "--pheno", "age"), ("scan", "resume", scan)]:
            assert "`ledger_quota_mb`" in cluster.run(*words, check=False).stderr
        cluster.run("scan", "cancel", scan)


def test_a_full_keeper_is_replaced_and_a_scan_waits_while_too_few_have_room(six):
    first, second, *_ = sites = [node["site"] for node in six.nodes(role="gateway")]
    fill(six, first)
    assert keepers(six, finished_scan(six)) == sites[1:]
    assert "warn: this site keeps" in doctor(six.config(f"{first}-gateway"))["ledger copy"]
    assert f"warn: {first} keeps" in doctor(six.profile)["ledger copy"]

    fill(six, second)
    scan = six.submit("--pheno", "disease")
    until(lambda: "`ledger_quota_mb`" in (six.scan_status(scan)["reason"] or ""), "the reason")
    assert six.scan_status(scan)["published"] == 0

    amend(six.config(f"{first}-gateway"), ledger_quota_mb=100)
    restart(six, f"{first}-gateway")
    six.wait(scan)
    assert keepers(six, scan) == [first, *sites[2:]]
    wait_for_upload(six)


def test_rows_outlive_all_five_of_their_keepers_and_then_the_coordinators_disk(tmp_path):
    with consortium(tmp_path, 14) as cluster:
        scan = finished_scan(cluster)
        leaving, export = keepers(cluster, scan), cluster.results(scan).read_bytes()
        assert len(leaving) >= 5
        for site in leaving:
            shutil.rmtree(cluster.data / "sites" / site)
        cluster.up()
        assert len(set(keepers(cluster, scan)) - set(leaving)) >= 5

        lose_coordinators_disk(cluster)
        assert cluster.results(scan).read_bytes() == export


def test_five_keepers_leave_a_stopped_cluster_that_has_lost_the_coordinators_disk(tmp_path):
    with consortium(tmp_path, 14) as cluster:
        scan = finished_scan(cluster)
        leaving, export = keepers(cluster, scan), cluster.results(scan).read_bytes()
        for site in leaving:
            shutil.rmtree(cluster.data / "sites" / site)
        # The first start needs the leaving sites' votes and rows, and the second must not.
        for _ in range(2):
            cluster.run("local", "down", "--state", cluster.state)
            shutil.rmtree(cluster.state / "ledger")
            cluster.up()
            assert cluster.results(scan).read_bytes() == export


def test_a_keeper_is_refilled_from_the_last_copy_when_five_disks_are_lost_at_once(tmp_path):
    with consortium(tmp_path, 14) as cluster:
        scan = finished_scan(cluster)
        export = cluster.results(scan).read_bytes()
        for site in keepers(cluster, scan)[:4]:
            cluster.kill(f"{site}-gateway")
            shutil.rmtree(copy_of(cluster, site))
        lose_coordinators_disk(cluster)
        assert len(keepers(cluster, scan)) >= 5
        assert cluster.results(scan).read_bytes() == export


def test_results_are_served_when_all_restart_without_two_of_14_sites(tmp_path):
    with consortium(tmp_path, 14) as cluster:
        export = cluster.results(scan := finished_scan(cluster)).read_bytes()
        gone = [f"{site}-gateway" for site in keepers(cluster, scan)[:2]]
        names = ["coordinator-1", *(node["name"] for node in cluster.nodes(role="gateway"))]
        for name in names:
            cluster.kill(name)
        shutil.rmtree(cluster.state / "ledger")
        for name in names:
            if name not in gone:
                cluster.start(name)
        assert cluster.results(scan).read_bytes() == export


def test_a_removal_waits_for_leaving_sites_that_have_the_only_copies(tmp_path):
    with consortium(tmp_path, 14) as cluster:
        scan = finished_scan(cluster)
        leaving, export = keepers(cluster, scan), cluster.results(scan).read_bytes()
        coordinator = cluster.node(role="coordinator")["name"]
        cluster.kill(coordinator)
        shutil.rmtree(cluster.state / "ledger")
        for site in leaving:
            cluster.kill(f"{site}-gateway")
        sites = [word for site in leaving for word in ("--site", site)]
        cluster.as_approver("charter", "remove", cluster.state / "charter.toml", *sites)
        cluster.start(coordinator)
        until(lambda: "not complete" in doctor(cluster.profile).get("keepers", ""), "the search")

        for site in leaving:
            cluster.start(f"{site}-gateway")
        wait_for_upload(cluster)
        lose_coordinators_disk(cluster)
        assert cluster.results(scan).read_bytes() == export


def hold_up_a_removal(cluster, scan):
    """Removes the last of four sites, while it is away with the only copy of one of a scan's batches."""
    *staying, _ = sites = ["site01", "site02", "site03", "site04"]
    for site in sites:
        cluster.kill(f"{site}-gateway")
    damage(cluster.state / "ledger", batch_of(scan))
    for site in staying:
        for file in copy_of(cluster, site).glob("rows.sqlite*"):
            file.unlink()
        cluster.start(f"{site}-gateway")
    until(lambda: "not complete" in doctor(cluster.profile).get("keepers", ""), "too few copies")
    cluster.as_approver("charter", "remove", cluster.state / "charter.toml", "--site", "site04")


def wait_until_the_removal_is_published(cluster):
    query = "SELECT 1 FROM entries, watermark WHERE name = 'charter/1' AND sequence <= witnessed"
    with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite", timeout=60)) as ledger:
        until(lambda: ledger.execute(query).fetchall(), "the removal to be published")


def is_site_released(cluster):
    with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite", timeout=60)) as ledger:
        return ledger.execute("SELECT 1 FROM entries WHERE name = 'hand-over/1/true'").fetchall()


def test_a_scan_can_be_cancelled_while_a_removal_waits(tmp_path):
    with consortium(tmp_path, 4) as cluster:
        earlier = finished_scan(cluster)
        with cluster.only_one("batch"):
            scan = cluster.submit("--pheno", "disease")
            hold_up_a_removal(cluster, earlier)
            wait_until_the_removal_is_published(cluster)
            cluster.run("scan", "cancel", scan)
        assert not is_site_released(cluster)


def test_the_remaining_sites_go_on_while_an_absent_one_has_yet_to_hand_over(tmp_path):
    with consortium(tmp_path, 4) as cluster:
        export = cluster.results(scan := finished_scan(cluster)).read_bytes()
        hold_up_a_removal(cluster, scan)
        cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
        cluster.scan("--pheno", "disease")
        assert "not complete: site04" in doctor(cluster.profile)["keepers"]
        assert not is_site_released(cluster)

        cluster.start("site04-gateway")
        wait_for_upload(cluster)
        assert is_site_released(cluster)
        cluster.kill("site04-gateway")
        lose_coordinators_disk(cluster)
        assert cluster.results(scan).read_bytes() == export


def test_a_site_hands_back_the_last_copy_even_after_its_removal_is_published(tmp_path):
    with consortium(tmp_path, 4) as cluster:
        export = cluster.results(scan := finished_scan(cluster)).read_bytes()
        cluster.kill("site04-gateway")
        cluster.as_approver("charter", "remove", cluster.state / "charter.toml", "--site", "site04")
        wait_until_the_removal_is_published(cluster)

        cluster.kill("coordinator-1")
        shutil.rmtree(cluster.state / "ledger")
        for site in ("site01", "site02", "site03"):
            cluster.kill(f"{site}-gateway")
            for file in copy_of(cluster, site).glob("rows.sqlite*"):
                file.unlink()
            cluster.start(f"{site}-gateway")
        cluster.start("coordinator-1")
        words = ("scan", "results", scan, "--out", tmp_path / "rows.tsv")
        assert "lacks" in cluster.run(*words, check=False).stderr

        cluster.start("site04-gateway")
        until(lambda: not cluster.run(*words, check=False).returncode, "the rows", interval_s=0.5)
        assert cluster.results(scan).read_bytes() == export
        wait_for_upload(cluster)


def test_only_its_signers_keep_a_batch_of_a_scan_that_lost_a_site(tmp_path):
    data = synth(tmp_path / "data", sites=10, people=4000, variants=3000, format="bed")
    with Cluster(data, tmp_path / "state", {"policy": "none", "min_group_size": 5}) as cluster:
        (lost, *_), staying = cluster.status()["groups"]
        with cluster.only_one("batch"):
            reduce = ["--on-site-loss", "reduce", "--site-timeout", "10"]
            scan = cluster.submit("--pheno", "height", *reduce)
            until(lambda: cluster.scan_status(scan)["published"], "rows of all sites")
            cluster.kill(f"{lost}-gateway")
        cluster.outcome(scan)
        cluster.up()
        sites = [node["site"] for node in cluster.nodes(role="gateway")]
        for site in sites:
            cluster.kill(f"{site}-gateway")
            shutil.rmtree(copy_of(cluster, site))
            cluster.up()
        kept = {site: kept_bodies(copy_of(cluster, site)) for site in sites}
        kinds = set()
        for body in bodies_of(cluster, scan):
            holders = [site for site in sites if body in kept[site]]
            kinds.add(is_reduced := lost.encode() not in body)
            assert (holders == staying) if is_reduced else (len(holders) >= 5)
        assert kinds == {False, True}


def test_a_long_scan_gives_up_on_a_full_keeper_after_its_timeout(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=600, variants=140 * 512, format="bed")
    with Cluster(data, tmp_path / "state", rules=NO_ADMISSION) as cluster:
        fill(cluster, "site01")
        status = cluster.outcome(cluster.submit("--pheno", "height", "--site-timeout", "10s"))
        assert (status["state"], status["published"]) == ("incomplete", 0)
