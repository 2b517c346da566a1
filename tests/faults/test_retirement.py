"""A retired scan frees every disk, reads the same from either archive, and comes back whole."""

import json
import re
import shutil
import sqlite3
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from e2e.browser import fetch, sign_in
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, synth, until
from e2e.settings import amend
from upgrade.consortia import stored_consortium
from upgrade.fixture import BUILDS

from .failing_disk import FailingDisk
from .plain_postgres import Server
from .test_keepers import copy_of, lose_coordinators_disk, wait_for_upload
from .test_ledger_damage import COORDINATOR, batch_of, ledger, wait_until_sound
from .test_setting_aside import closed

SITES = ["site01", "site02", "site03"]


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("retirement") / "data"
    return synth(folder, sites=3, people=450, variants=512 * 100, format="bed")


@pytest.fixture
def give_archives(tmp_path):
    """Gives a function that names two `archives` in a cluster's profiles."""
    with ExitStack() as undo:
        other = Path(undo.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        if other.stat().st_dev == tmp_path.stat().st_dev:
            other = Path(undo.enter_context(tempfile.TemporaryDirectory(dir=COFIT.parent)))

        def give(cluster):
            cluster.archives = [tmp_path / "archive", other]
            cluster.archives[0].mkdir()
            for profile in (cluster.profile, cluster.state / "approver.toml"):
                amend(profile, archives=cluster.archives)

        yield give


@pytest.fixture
def start(data, tmp_path, give_archives):
    """Gives a cluster with a complete `scan`, its exported `rows`, and two `archives`."""
    with ExitStack() as undo:

        def make(**options):
            cluster = undo.enter_context(Cluster(data, tmp_path / "state", NO_ADMISSION, **options))
            give_archives(cluster)
            cluster.wait(scan := cluster.submit("--pheno", "height"))
            cluster.scan, cluster.rows = scan, cluster.results(scan).read_bytes()
            return cluster

        yield make


def move(cluster, verb, check=True):
    return cluster.as_approver("ledger", verb, cluster.scan, "--json", check=check)


def require_same_rows(cluster):
    assert cluster.results(cluster.scan).read_bytes() == cluster.rows


def count_bodies(cluster):
    """Counts the bodies at each site, in a copy of its files, and then in the embedded ledger."""

    def count(path, query):
        with closing(sqlite3.connect(path, timeout=60)) as db:
            return db.execute(query).fetchone()[0]

    try:
        with tempfile.TemporaryDirectory() as scratch:
            copies = [shutil.copytree(copy_of(cluster, it), Path(scratch, it)) for it in SITES]
            counts = [count(it / "rows.sqlite", "SELECT count(*) FROM bodies") for it in copies]
    except (sqlite3.DatabaseError, shutil.Error):
        return None
    query = f"SELECT count(*) FROM entries WHERE {batch_of(cluster.scan)} AND length(body) > 0"
    files = cluster.state.glob("ledger/ledger.sqlite")
    return counts + [count(file, query) for file in files]


def wait_until_deleted(cluster):
    until(lambda: set(count_bodies(cluster) or [1]) == {0}, "every copy to be deleted")


def destroy_archives(cluster):
    for archive in cluster.archives:
        for file in archive.iterdir():
            file.unlink()


def own_file(cluster, site):
    return next((cluster.state / "retired" / site).glob("*.rows"))


def destroy_own_archives(cluster, sites):
    for site in sites:
        own_file(cluster, site).unlink()


@pytest.mark.parametrize("kind", ["embedded", "postgres"])
def test_a_scan_goes_to_its_archives_and_comes_back(start, tmp_path, kind):
    with ExitStack() as undo:
        url = undo.enter_context(Server()).url() if kind == "postgres" else None
        cluster = start(ledger=url)
        url, scan = url or cluster.state / "ledger", cluster.scan
        assert json.loads(move(cluster, "retire").stdout)["files_written"] == 2
        wait_until_deleted(cluster)
        assert cluster.scan_status(scan)["archives"] == list(map(str, cluster.archives))
        cluster.run("verify", cluster.results(scan))
        require_same_rows(cluster)
        cluster.run("scan", "loci", scan, "--out", tmp_path / "loci.tsv")
        ledger(url, "backup", tmp_path / "backup")
        ledger(url, "check")

        amend(cluster.profile, archives=[])
        refusal = cluster.run("scan", "results", scan, "--out", tmp_path / "x.tsv", check=False)
        assert "retired to the archives" in refusal.stderr and not (tmp_path / "x.tsv").exists()

        move(cluster, "recall")
        destroy_archives(cluster)
        require_same_rows(cluster)
        assert cluster.scan_status(scan)["archives"] == []
        ledger(url, "backup", tmp_path / "backup")
        cofit("ledger", "restore", tmp_path / "backup", "--ledger", tmp_path / "restored")
        cluster.down()


def test_searches_say_what_they_leave_out(start, tmp_path):
    cluster = start()
    cluster.wait(other := cluster.submit("--pheno", "disease"))
    move(cluster, "retire")
    name = cluster.rows.splitlines()[1].split()[2].decode()
    (tmp_path / "names").write_text(name)
    done = cluster.run("lookup", tmp_path / "names", "--out", found := tmp_path / "found.tsv")
    assert cluster.scan in done.stderr and "retired" in done.stderr
    assert [line.split()[0] for line in found.read_text().splitlines()[1:]] == [other]
    address, token = sign_in(cluster)
    matches = json.loads(fetch(f"{address}/api/search?query={name}", token)[1])
    assert ([row["scan"] for row in matches["rows"]], matches["retired"]) == ([other], 1)


def test_a_look_up_leaves_out_a_scan_that_is_retired_meanwhile(start, tmp_path):
    cluster = start()
    cluster.wait(other := cluster.submit("--pheno", "disease"))
    (tmp_path / "names").write_bytes(cluster.rows.splitlines()[1].split()[2])
    words = ["lookup", tmp_path / "names", "--out", found := tmp_path / "found.tsv"]
    with ThreadPoolExecutor() as pool, closed(cluster, "look-up") as wait:
        looking = pool.submit(cluster.run, *words)
        wait()
        move(cluster, "retire")
    assert cluster.scan in looking.result().stderr
    assert [line.split()[0] for line in found.read_text().splitlines()[1:]] == [other]


def test_nothing_is_deleted_without_an_approver_and_two_sound_archives(start, tmp_path):
    cluster, approver = start(), tmp_path / "state/approver.toml"

    def require_refusal(words, done):
        assert done.returncode == 1 and words in done.stderr, done.stderr

    require_refusal("only an approver", cluster.run("ledger", "retire", cluster.scan, check=False))
    cluster.wait(fit := cluster.submit("--pheno", "height", "--no-variants"))
    require_refusal("no rows to retire", cluster.as_approver("ledger", "retire", fit, check=False))
    with closed(cluster, "batch"):
        unfinished = cluster.submit("--pheno", "disease")
        refusal = cluster.as_approver("ledger", "retire", unfinished, check=False)
        require_refusal("no complete scan", refusal)
        cluster.run("scan", "cancel", unfinished)
    for archives, words in [
        ([cluster.archives[0], tmp_path], "different file systems"),
        ([cluster.archives[0], tmp_path / "unmounted"], "is no folder"),
        ([cluster.archives[0], "/proc"], "/proc/"),
    ]:
        amend(approver, archives=archives)
        require_refusal(words, move(cluster, "retire", check=False))
    assert cluster.scan_status(cluster.scan)["archives"] == []
    assert min(until(lambda: count_bodies(cluster), "the counts")) >= 100


def test_the_sites_archives_outlast_an_approver_who_destroys_both_of_its_own(start):
    cluster = start()
    move(cluster, "retire")
    wait_until_deleted(cluster)
    destroy_archives(cluster)
    for site in SITES:
        amend(cluster.profile, archives=[cluster.state / "retired" / site])
        require_same_rows(cluster)
    amend(cluster.profile, archives=cluster.archives)
    assert json.loads(move(cluster, "retire").stdout)["files_written"] == 2
    require_same_rows(cluster)
    wait_until_deleted(cluster)

    destroy_archives(cluster)
    destroy_own_archives(cluster, SITES[:2])
    move(cluster, "recall")
    shutil.rmtree(cluster.state / "retired")
    require_same_rows(cluster)


def test_a_lost_or_damaged_archive_of_a_keeper_is_reported_and_written_again(start):
    cluster = start()
    move(cluster, "retire")
    wait_until_deleted(cluster)
    assert "archives have every retired scan" in cluster.run("doctor").stdout
    files = [own_file(cluster, site) for site in SITES]
    sound = files[0].read_bytes()
    for file in files[:2]:
        file.unlink()
    files[1].write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    examine = lambda: cluster.run("doctor", check=False)
    found = until(lambda: "missing or damaged: 1" in (it := examine()).stdout and it, "the finding")
    assert found.returncode == 1 and "too few keepers have" in cluster.log(COORDINATOR)

    move(cluster, "retire")
    assert [file.read_bytes() for file in files] == [sound] * 3
    assert "archives have every retired scan" in cluster.run("doctor").stdout
    wait_until_deleted(cluster)


def test_an_absent_site_does_not_keep_a_lost_archive_from_being_mended(tmp_path, give_archives):
    data = synth(tmp_path / "data", sites=6, people=1200, variants=300)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        give_archives(cluster)
        cluster.scan = cluster.submit("--pheno", "height")
        cluster.wait(cluster.scan)
        move(cluster, "retire")
        keepers = lambda: {file.parent.name for file in cluster.state.glob("retired/*/*.rows")}
        # The last is no keeper, unless it has stood in for a slow one.
        sites = [node["site"] for node in cluster.nodes(role="gateway")]
        *present, absent = sorted(sites, key=keepers().__contains__, reverse=True)
        cluster.kill(f"{absent}-gateway")
        destroy_own_archives(cluster, present[:1])
        move(cluster, "retire")
        assert keepers() >= set(present)


@pytest.mark.parametrize("lost", [[], SITES], ids=["keepers' files kept", "keepers' files lost"])
def test_a_recall_begins_only_with_some_rows_and_a_retirement_undoes_it(start, tmp_path, lost):
    cluster = start()
    move(cluster, "retire")
    wait_until_deleted(cluster)
    files = [next(it.iterdir()) for it in cluster.archives] + [
        own_file(cluster, it) for it in SITES
    ]
    away = [shutil.move(file, tmp_path / f"away{index}") for index, file in enumerate(files)]
    entries = ledger(cluster.state / "ledger", "check").stdout
    assert "nor any archive" in move(cluster, "recall", check=False).stderr
    assert ledger(cluster.state / "ledger", "check").stdout == entries
    for place, file in zip(away, files):
        shutil.move(place, file)

    words = ["ledger", "recall", cluster.scan, "--profile", cluster.state / "approver.toml"]
    with closed(cluster, "recalled") as wait, subprocess.Popen([COFIT, *words]) as recall:
        wait()
        recall.kill()
        cluster.kill(COORDINATOR)
    cluster.start(COORDINATOR)
    destroy_archives(cluster)
    destroy_own_archives(cluster, lost)
    assert json.loads(move(cluster, "retire").stdout)["files_written"] == 2
    assert all(file.exists() for file in files)
    wait_until_deleted(cluster)
    require_same_rows(cluster)
    wait_until_sound(cluster.state / "ledger")


@pytest.mark.parametrize("command", ["restore", "repair"])
def test_a_backup_gives_back_a_scan_that_no_archive_has(start, tmp_path, command):
    cluster = start()
    ledger(url := cluster.state / "ledger", "backup", tmp_path / "backup")
    move(cluster, "retire")
    wait_until_deleted(cluster)
    ledger(url, "backup", tmp_path / "backup")
    destroy_archives(cluster)
    destroy_own_archives(cluster, SITES)
    cluster.kill(COORDINATOR)
    if command == "restore":
        shutil.rmtree(url)
    ledger(url, command, tmp_path / "backup")
    cluster.start(COORDINATOR)
    until(lambda: "too few keepers have" in cluster.log(COORDINATOR), "the archives' check")
    move(cluster, "recall")
    require_same_rows(cluster)


def test_no_keeper_deletes_the_rows_of_a_recalled_scan(start, tmp_path):
    cluster, disk = start(), FailingDisk(tmp_path)
    for site in SITES:
        disk.restart(cluster, f"{site}-gateway")
    with ExitStack() as hang:
        hang.enter_context(closed(cluster, "watch-archives"))
        with closed(cluster, "delete-retired") as wait:
            move(cluster, "retire")
            wait()
            hang.enter_context(disk.fault("stall", ".rows"))
        until(lambda: disk.calls() >= len(SITES), "the archives to hang")
        move(cluster, "recall")
        cluster.kill(COORDINATOR)
        shutil.rmtree(cluster.state / "ledger")
    for site in SITES:
        until(lambda: "needs them again" in cluster.log(f"{site}-gateway"), "the late deletion")
    shutil.rmtree(cluster.state / "retired")
    cluster.start(COORDINATOR)
    require_same_rows(cluster)


def test_rows_come_from_the_keepers_archives_if_a_recall_has_lost_them(start):
    cluster = start()
    move(cluster, "retire")
    move(cluster, "recall")
    cluster.down()
    destroy_archives(cluster)
    shutil.rmtree(cluster.state / "ledger")
    for site in SITES:
        for file in copy_of(cluster, site).glob("rows.sqlite*"):
            file.unlink()
    cluster.up()
    require_same_rows(cluster)


def test_a_keeper_without_an_archive_of_its_own_stops_a_retirement(start):
    cluster = start()
    config = cluster.config(gateway := "site02-gateway")
    config.write_text(re.sub(r"(?m)^archive_dir = .*", "", config.read_text()))
    cluster.kill(gateway)
    cluster.start(gateway)
    refusal = move(cluster, "retire", check=False)
    assert refusal.returncode == 1 and re.search("site02; .*`archive_dir`", refusal.stderr)
    assert cluster.scan_status(cluster.scan)["archives"] == []
    assert min(until(lambda: count_bodies(cluster), "the counts")) >= 100


def test_new_rows_are_kept_while_a_keepers_archive_hangs(start, tmp_path):
    cluster, disk = start(), FailingDisk(tmp_path)
    disk.restart(cluster, "site01-gateway")
    words = ["ledger", "retire", cluster.scan, "--profile", cluster.state / "approver.toml"]
    with ExitStack() as undo:
        with disk.fault("stall", ".rows"):
            retire = undo.enter_context(subprocess.Popen([COFIT, *words]))
            undo.callback(retire.kill)
            until(disk.calls, "the archive to hang")
            cluster.wait(cluster.submit("--pheno", "disease"))
            assert retire.poll() is None
        assert retire.wait() == 0
    require_same_rows(cluster)


def test_either_archive_mends_the_other(start):
    cluster = start()
    move(cluster, "retire")
    wait_until_deleted(cluster)
    files = [next(archive.iterdir()) for archive in cluster.archives]
    sound = files[0].read_bytes()
    for file, at in zip(files, [100, len(sound) - 1]):
        file.unlink()
        file.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
    require_same_rows(cluster)
    assert json.loads(move(cluster, "retire").stdout)["files_written"] == 2
    assert [file.read_bytes() for file in files] == [sound] * 2
    assert json.loads(move(cluster, "retire").stdout)["files_written"] == 0


@pytest.mark.parametrize("point", ["settle", "deleted-bodies", "delete-retired"])
def test_a_coordinator_that_loses_its_disk_while_it_deletes(start, point):
    cluster = start()
    with closed(cluster, point) as wait:
        move(cluster, "retire")
        wait()
        require_same_rows(cluster)
        ledger(cluster.state / "ledger", "check")
        lose_coordinators_disk(cluster)
    wait_until_deleted(cluster)
    require_same_rows(cluster)
    wait_until_sound(cluster.state / "ledger")


@pytest.mark.parametrize("point", ["upload", "recalled"])
def test_an_interrupted_recall_goes_on_and_ends_with_every_keeper(start, point):
    cluster = start()
    move(cluster, "retire")
    wait_until_deleted(cluster)
    words = ["ledger", "recall", cluster.scan, "--profile", cluster.state / "approver.toml"]
    with (
        closed(cluster, "refill"),  # It would fetch the rows from the keepers' archives.
        closed(cluster, point) as wait,
        subprocess.Popen([COFIT, *words]) as recall,
    ):
        wait()
        recall.kill()
        lose_coordinators_disk(cluster)
    require_same_rows(cluster)
    move(cluster, "recall")
    cluster.down()
    destroy_archives(cluster)
    destroy_own_archives(cluster, SITES)
    for folder in [cluster.state / "ledger", copy_of(cluster, "site01")]:
        shutil.rmtree(folder)
    cluster.up()
    require_same_rows(cluster)
    wait_for_upload(cluster)


def test_an_archive_gives_back_rows_whose_retirement_was_lost(start, tmp_path):
    """Every log goes back to before the retirement, and the rows stay deleted."""
    cluster, logs = start(), {}
    cluster.down()
    for site in SITES:
        logs |= {it: it.read_bytes() for it in copy_of(cluster, site).glob("log*.sqlite*")}
    cluster.up()
    move(cluster, "retire")
    wait_until_deleted(cluster)
    cluster.down()
    shutil.rmtree(cluster.state / "ledger")
    for site in SITES:
        for file in copy_of(cluster, site).glob("log*.sqlite*"):
            file.unlink()
    for file in cluster.state.rglob("*.position"):
        file.unlink()
    for file, contents in logs.items():
        file.write_bytes(contents)
    cluster.up()
    assert cluster.scan_status(cluster.scan)["archives"] == []
    assert cluster.run(
        "scan", "results", cluster.scan, "--out", tmp_path / "x.tsv", check=False
    ).returncode
    move(cluster, "recall")
    require_same_rows(cluster)
    assert COORDINATOR in cluster.run("doctor", cluster.profile).stdout


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_an_earlier_releases_scans_are_retired_and_recalled(tmp_path, give_archives, release):
    with stored_consortium(BUILDS / release / "standard.tar.xz", tmp_path) as cluster, cluster:
        give_archives(cluster)
        for gateway in cluster.nodes(role="gateway"):
            amend(cluster.config(gateway["name"]), archive_dir=tmp_path)
            cluster.kill(gateway["name"])
            cluster.start(gateway["name"])
        scans = cluster.scans.items()
        ids = {name: it["id"] for name, it in scans if it["status"]["state"] == "complete"}

        def require_stored_rows():
            for name, scan in ids.items():
                expected = cluster.fixture / f"expected/{name}.tsv"
                assert cluster.results(scan).read_bytes() == expected.read_bytes(), name

        cluster.as_approver("ledger", "retire", *ids.values())
        require_stored_rows()
        cluster.as_approver("ledger", "recall", *ids.values())
        destroy_archives(cluster)
        lose_coordinators_disk(cluster)
        require_stored_rows()
