"""Files that people edit while the gateways run fail closed, and are waited for."""

import shutil
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import pytest
from oracle import read_results

from .cluster import NO_ADMISSION, Cluster, audit_files, synth, until
from .cohorts import read_phenotypes, write_phenotypes
from .settings import give_room_for_32_scans

GATEWAY, WORKER = "site01-gateway", "site01-worker-1"
# The consortium has 32 slots, and scans as small as these have 8 more.
SLOTS = 40
QUICK = ["--pheno", "height", "--region", "1:1-3000000"]
LONG = ["--pheno", "disease", "--covar", "age,sex,PC1-PC9", "--full-newton"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("edited")
    synth(folder / "data", sites=3, people=6000, variants=12000)
    with Cluster(folder / "data", folder / "state", NO_ADMISSION, workers=1) as cluster:
        give_room_for_32_scans(cluster, "site02")
        cluster.folder = cluster.data / "sites/site01"
        cluster.state_dir = Path(cluster.node(name=GATEWAY)["state_dir"])
        # An id that was listed without a line break is in doubt once another entry begins with it.
        # None of the longest ids begins with another, whatever the order of the tests.
        table = read_phenotypes(cluster.folder)
        table = table[table["IID"].str.len() == table["IID"].str.len().max()]
        cluster.complete_people = iter(table.dropna()["IID"])
        cluster.unanalysed_person = table["IID"][table["disease"].isna()].iloc[0]
        yield cluster


def people(cluster, scan=None):
    scan = scan or cluster.submit(*QUICK)
    cluster.wait(scan)
    return int(read_results(cluster.results(scan))[0]["N"])


def waits(cluster, scan, phrase):
    """Returns the scan's status once it gives this reason for waiting."""
    until(lambda: phrase in (cluster.scan_status(scan)["reason"] or ""), phrase, 60)
    status = cluster.scan_status(scan)
    assert status["state"] in ("queued", "running") and "site01" in status["reason"], status
    return status


@contextmanager
def half_done(cluster, model=LONG):
    cluster.signal(WORKER, SIGSTOP)
    try:
        scan = cluster.submit(*model)
        cluster.hold_midway(scan, WORKER)
        yield scan
    finally:
        cluster.signal(WORKER, SIGCONT)


def uploads(cluster):
    logs = audit_files(cluster.state_dir)
    return sum(log.read_text().count(" masked words") for log in logs)


def restart(cluster, forgetting=False):
    """Restarts the gateway. If it is `forgetting`, it keeps only the store that its worker uses."""
    cluster.kill(GATEWAY)
    for path in cluster.state_dir.iterdir() if forgetting else ():
        if path.name != "store":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.start(GATEWAY)


@pytest.mark.parametrize(
    "spoil, phrase",
    [
        (lambda path, whole: path.unlink(), "cannot be read"),
        (lambda path, whole: path.write_text(""), "no IID column"),
        (lambda path, whole: path.write_text(whole[: whole.index("\t", 9000)]), "file is whole"),
        (lambda path, whole: path.write_text(whole[: whole.index("\n", 9000)]), "lost rows"),
    ],
)
def test_a_phenotype_file_that_is_not_whole_is_waited_for(cluster, spoil, phrase):
    path, everyone = cluster.folder / "phenotypes.tsv", people(cluster)
    whole = path.read_text()
    try:
        spoil(path, whole)
        scan = cluster.submit(*QUICK)
        assert waits(cluster, scan, phrase)["published"] == 0
    finally:
        path.write_text(whole)
    assert people(cluster, scan) == everyone


def test_lost_rows_are_remembered_until_the_operator_confirms_them(cluster):
    table, everyone = read_phenotypes(cluster.folder), people(cluster)
    write_phenotypes(cluster.folder, table.drop(table.dropna().index[-2:]))
    restart(cluster, forgetting=True)
    scan = cluster.submit(*QUICK)
    waits(cluster, scan, "cofit phenotypes confirm")
    assert "lost rows" in cluster.run("doctor", cluster.config(GATEWAY), check=False).stdout
    cluster.run("phenotypes", "confirm", "--gateway", cluster.config(GATEWAY))
    assert people(cluster, scan) == everyone - 2


def test_an_edit_and_a_restart_do_not_disturb_an_admitted_scan(cluster):
    path, undisturbed = cluster.folder / "phenotypes.tsv", cluster.scan(*LONG).read_text()
    whole, table = path.read_text(), read_phenotypes(cluster.folder)
    try:
        with half_done(cluster) as scan:
            write_phenotypes(cluster.folder, table.assign(disease=1 - table["disease"]))
            restart(cluster)
        cluster.wait(scan)
    finally:
        path.write_text(whole)
    assert cluster.results(scan).read_text() == undisturbed
    until(lambda: not any((cluster.state_dir / "columns").iterdir()), "the columns' deletion", 60)

    with half_done(cluster) as scan:
        restart(cluster, forgetting=True)
    cluster.wait(scan)
    assert cluster.results(scan).read_text() == undisturbed


@pytest.mark.parametrize(
    "edit, goes_on",
    [
        (lambda table: table.assign(height=table["height"] + 1), True),
        (lambda table: table.assign(disease=1 - table["disease"]), False),
        (lambda table: table.rename(columns={"PC9": "ninth"}), False),
    ],
)
def test_a_cancelled_scan_that_is_resumed_after_an_edit_does_not_wait(cluster, edit, goes_on):
    path, undisturbed = cluster.folder / "phenotypes.tsv", read_results(cluster.scan(*LONG))
    whole, kept = path.read_text(), cluster.state_dir / "columns"
    try:
        with half_done(cluster) as scan:
            write_phenotypes(cluster.folder, edit(read_phenotypes(cluster.folder)))
            cluster.run("scan", "cancel", scan)
        until(lambda: not any(kept.glob(f"{scan}*")), "the columns' deletion", 60)
        restart(cluster)
        cluster.run("scan", "resume", scan)
        until(lambda: cluster.scan_status(scan)["state"] in ("complete", "failed"), "the end", 120)
    finally:
        path.write_text(whole)
    status, rows = cluster.scan_status(scan), read_results(cluster.results(scan))
    if goes_on:
        assert rows == undisturbed
    else:
        assert status["state"] == "failed"
        assert all(word in status["reason"] for word in ("site01", "have changed", "cancelled"))
        expected = {row["ID"]: row for row in undisturbed}
        assert rows and all(row == expected[row["ID"]] for row in rows)


@pytest.mark.parametrize(
    "written",
    [
        lambda id_: f"# Müller\n{id_}".encode("latin-1"),
        lambda id_: f"{id_}\r\n".encode("utf-16"),
        lambda id_: f"FID IID\nfamily7\t{id_}\n".encode(),
    ],
)
def test_a_withdrawal_stops_a_scan_and_is_remembered(cluster, written):
    path, before = cluster.folder / "withdrawn.txt", people(cluster)
    with half_done(cluster) as scan:
        published = cluster.scan_status(scan)["published"]
        path.write_bytes(written(next(cluster.complete_people)))
    assert "submit it again" in cluster.wait(scan, check=False).stderr
    status = cluster.scan_status(scan)
    assert status["state"] == "failed" and "withdrawn" in status["reason"]
    assert published <= len(read_results(cluster.results(scan))) < status["variants"]
    path.write_text("")
    assert people(cluster) == before - 1


def test_a_withdrawal_outlives_the_list_and_the_state_directory(cluster):
    path, before = cluster.folder / "withdrawn.txt", people(cluster)
    with half_done(cluster) as scan:
        path.write_text(withdrawn := next(cluster.complete_people))
        record = cluster.state_dir / "inputs/withdrawn"
        until(lambda: record.exists() and withdrawn.encode() in record.read_bytes(), "the record")
        path.write_text("")
        restart(cluster, forgetting=True)
    assert "withdrawn since" in cluster.wait(scan, check=False).stderr
    assert people(cluster) == before - 1


def test_an_unreadable_list_or_a_mistyped_entry_stops_uploads(cluster):
    path = cluster.folder / "withdrawn.txt"
    path.write_text("")
    with half_done(cluster) as scan:
        path.write_bytes(b"PK\x03\x04\x00\x00 a workbook, saved under the wrong name")
    status = waits(cluster, scan, "withdrawal list cannot be read")
    assert status["published"] < status["variants"]
    path.unlink()
    later = cluster.submit(*QUICK)
    waits(cluster, later, "withdrawal list cannot be read")
    path.write_text("s1q17\n")
    assert "s1q17" not in waits(cluster, later, "matches no genotyped sample")["reason"]
    assert waits(cluster, scan, "matches no genotyped sample")["published"] < status["variants"]
    path.write_text("")
    cluster.run("withdrawals", "forget", "--gateway", cluster.config(GATEWAY), "s1q17")
    cluster.wait(scan), cluster.wait(later)


@pytest.mark.parametrize("is_readable", [True, False])
def test_a_batch_in_flight_uploads_nothing_more(cluster, is_readable):
    path, record = cluster.folder / "withdrawn.txt", cluster.state_dir / "inputs/withdrawn"
    path.write_text("")
    complaints = cluster.log(GATEWAY).count("scans will wait for this site")
    with half_done(cluster) as scan:
        if is_readable:
            path.write_text(withdrawn := next(cluster.complete_people))
            until(lambda: withdrawn.encode() in record.read_bytes(), "the record")
        else:
            path.write_bytes(b"PK\x03\x04\x00\x00")
            until(lambda: cluster.log(GATEWAY).count("scans will wait for") > complaints, "the log")
        before = uploads(cluster)
    waits(cluster, scan, "cannot be read") if not is_readable else cluster.wait(scan, check=False)
    assert 0 < before == uploads(cluster)
    path.write_text("")
    assert (cluster.wait(scan, check=False).returncode == 0) != is_readable


def test_a_withdrawal_does_not_stop_a_scan_that_leaves_the_person_out(cluster):
    undisturbed = cluster.scan(*LONG).read_text()
    with half_done(cluster) as scan:
        (cluster.folder / "withdrawn.txt").write_text(cluster.unanalysed_person)
    cluster.wait(scan)
    assert cluster.results(scan).read_text() == undisturbed


@pytest.mark.parametrize("change", ["withdrawal", "edit"])
def test_a_change_to_somebody_outside_a_scan_moves_it_to_its_own_planes(cluster, change):
    model, path = LONG[:-1], cluster.folder / "phenotypes.tsv"
    undisturbed = read_results(cluster.scan(*model))
    whole, table = path.read_text(), read_phenotypes(cluster.folder)
    is_outside = table["disease"].isna() & table["PC1"].notna()
    person = table["IID"][is_outside].iloc[-1 if change == "edit" else -2]
    declines = cluster.log(GATEWAY).count("principal components have changed")
    try:
        with half_done(cluster, model) as scan:
            if change == "withdrawal":
                (cluster.folder / "withdrawn.txt").write_text(f"{person}\n")
            else:
                table.loc[table["IID"] == person, "PC1"] *= 2
                write_phenotypes(cluster.folder, table)
                restart(cluster)
        cluster.wait(scan)
    finally:
        path.write_text(whole)
    assert cluster.log(GATEWAY).count("principal components have changed") > declines
    for row, expected in zip(read_results(cluster.results(scan)), undisturbed, strict=True):
        assert (row["STATUS"], row["N"]) == (expected["STATUS"], expected["N"])
        for column in ("BETA", "SE") if row["STATUS"] == "OK" else ():
            assert float(row[column]) == pytest.approx(float(expected[column]), 2e-6, 2e-6)


@contextmanager
def full_queue(cluster):
    """Fills the analyst's slots with scans of height, and gives them and one scan that waits."""
    cluster.signal(WORKER, SIGSTOP)
    try:
        scans = [cluster.submit(*QUICK) for _ in range(SLOTS)]
        last = cluster.submit("--pheno", "bmi", *QUICK[2:])
        until(lambda: all(cluster.scan_status(scan)["people"] for scan in scans), "the plans")
        assert cluster.scan_status(last)["state"] == "queued"
        yield scans, last
    finally:
        cluster.signal(WORKER, SIGCONT)


def test_scans_that_a_withdrawal_stops_give_up_their_slots(cluster):
    with full_queue(cluster) as (scans, last):
        (cluster.folder / "withdrawn.txt").write_text(next(cluster.complete_people))
    cluster.wait(last)
    for scan in scans:
        assert "submit it again" in cluster.wait(scan, check=False).stderr


def test_scans_that_a_site_declines_give_up_their_slots(cluster):
    path, table = cluster.folder / "phenotypes.tsv", read_phenotypes(cluster.folder)
    whole = path.read_text()
    try:
        with full_queue(cluster) as (scans, last):
            write_phenotypes(cluster.folder, table.assign(height=table["height"] + 1))
            restart(cluster, forgetting=True)
        cluster.wait(last)
        assert all(waits(cluster, scan, "have changed")["published"] == 0 for scan in scans)
    finally:
        path.write_text(whole)
    cluster.run("scan", "wait", *scans)
