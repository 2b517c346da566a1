"""A ledger that went back is refilled by the sites. If they cannot, it is never served in silence."""

import json
import shutil
import sqlite3
import subprocess
from contextlib import ExitStack, closing
from pathlib import Path
from subprocess import PIPE

import pytest
from e2e.browser import fetch, sign_in
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, paused, synth, until
from e2e.settings import amend, settings_of

HUB = "coordinator-1"
HEIGHT, DISEASE = ("--pheno", "height"), ("--pheno", "disease")
GATEWAYS = [f"site0{k}-gateway" for k in (1, 2, 3)]


class Consortium(Cluster):
    """A cluster whose ledger and whose members' positions can be put back."""

    def stop(self, *names):
        for name in names:
            self.kill(name)

    def launch(self, *names):
        for name in names:
            self.start(name)

    def finish(self, *words):
        self.wait(scan := self.submit(*words))
        return scan

    def finish_after_loss(self, *words):
        self.confirm_lists(scan := self.submit(*words))
        self.wait(scan)
        return scan

    def ledger(self, *words, at=None, check=False):
        return cofit("ledger", *words, "--ledger", at or self.state / "ledger", check=check)

    def backup(self, name="backup"):
        self.ledger("backup", folder := self.state.parent / name, check=True)
        return folder

    def roll_back(self, copy):
        (self.state / "ledger").rename(self.state.parent / "lost")
        self.ledger("restore", copy, check=True)

    def value(self, query):
        with closing(sqlite3.connect(self.state / "ledger/ledger.sqlite", timeout=60)) as db:
            return (db.execute(query).fetchone() or [None])[0]

    def copy_at(self, gateway):
        """The folder of a site's copy of the ledger."""
        return Path(settings_of(self.config(gateway))["history_dir"]) / "ledger"

    def forget(self, *gateways):
        for gateway in gateways:
            shutil.rmtree(self.copy_at(gateway))

    def unseen_rows(self, scan):
        """Exports a scan as an analyst who then forgets the ledger's position."""
        rows = self.results(scan).read_bytes()
        self.forget_position()
        return rows

    def forget_position(self):
        for file in self.state.glob("*.position"):
            file.unlink()

    def lose_a_scan(self):
        """Kills the coordinator, and restores a backup from before a scan, which only the sites
        remember. Returns the scan and its export."""
        old, lost = self.backup(), self.finish(*DISEASE)
        rows = self.unseen_rows(lost)
        self.kill(HUB)
        self.roll_back(old)
        return lost, rows

    def lose_every_copy_of_a_scan(self):
        """Stops all nodes, and leaves the analyst as the only one who remembers a scan."""
        old = self.backup()
        self.results(self.finish(*DISEASE))
        self.stop(HUB, *GATEWAYS)
        self.roll_back(old)
        self.forget(*GATEWAYS)

    def refusal(self):
        done = self.run("scan", "list", check=False)
        assert done.returncode, "the old ledger is served"
        return done.stderr

    def accept_loss(self, check=True):
        return self.as_approver("ledger", "accept-loss", "--reason", "a fire", check=check)

    def sidecar(self, scan):
        out = self.results(scan, self.state.parent / "export.tsv")
        return out.with_name(f"{out.name}.provenance.json").read_text()

    def amend_charter(self, verb, *words):
        cofit("charter", verb, self.state / "charter.toml", *words)


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return synth(tmp_path_factory.mktemp("rollbacks") / "data", sites=3, people=900, variants=200)


@pytest.fixture
def start(data, tmp_path):
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(
            Consortium(data, tmp_path / "state", NO_ADMISSION, **options)
        )


def test_another_coordinator_refills_what_a_removed_one_had_published(start):
    cluster = start(coordinators=2)
    cluster.kill("coordinator-2")
    lost, rows = cluster.lose_a_scan()
    cluster.amend_charter("remove", "--coordinator", HUB)
    cluster.stop(*GATEWAYS)
    cluster.launch(*GATEWAYS, "coordinator-2")
    assert cluster.results(lost).read_bytes() == rows


def revoke_the_coordinators_key(cluster):
    file = cluster.state.parent / "new.key"
    stolen = cofit("key", "show", settings_of(cluster.config(HUB))["key"]).stdout.strip()
    new = cofit("key", "new", file).stdout.strip()
    cluster.amend_charter("rotate", f"--coordinator={HUB},{new}")
    cluster.amend_charter("revoke", stolen)
    amend(cluster.config(HUB), key=file)


def test_what_a_revoked_key_had_published_is_refilled(start):
    cluster = start()
    lost, rows = cluster.lose_a_scan()
    revoke_the_coordinators_key(cluster)
    cluster.start(HUB)
    assert cluster.results(lost).read_bytes() == rows
    assert "may be lost" not in cluster.sidecar(cluster.finish(*HEIGHT))


def test_skipping_half_of_the_sites_takes_an_approver_and_the_rest_refill_the_ledger(start):
    cluster = start()
    old, kept = cluster.backup(), cluster.finish(*HEIGHT)
    rows = cluster.unseen_rows(kept)
    until(lambda: "lack some" not in cluster.run("doctor", check=False).stdout, "every copy")
    cluster.stop(HUB, *GATEWAYS)
    cluster.roll_back(old)
    amend(cluster.config(HUB), skip_witnesses=["site02", "site03"])
    cluster.launch(HUB, GATEWAYS[0])
    cluster.accept_loss()  # It fails if the ledger is served already.
    assert "a fire" in cluster.sidecar(kept)
    assert cluster.results(kept).read_bytes() == rows


def test_a_skipped_site_that_is_only_a_little_late_causes_no_loss(start):
    cluster = start()
    kept = cluster.finish(*HEIGHT)
    cluster.stop(HUB, *GATEWAYS)
    amend(cluster.config(HUB), skip_witnesses=["site03"])
    cluster.launch(HUB, *GATEWAYS[:2])
    is_waiting = lambda: "waiting for the skipped" in cluster.log(HUB)
    until(is_waiting, "the coordinator to wait for the skipped site", 60)
    cluster.start(GATEWAYS[2])
    assert "without hearing from" not in cluster.sidecar(kept)


def test_a_start_without_a_site_is_recorded_and_the_site_is_heard_later(start):
    cluster = start()
    kept = cluster.finish(*HEIGHT)
    cluster.kill(GATEWAYS[0])  # So the last site has one of the two copies of the next entries.
    old, lost = cluster.backup(), cluster.submit(*DISEASE)
    cluster.submit(*DISEASE)  # With this entry it learns that the first is published.
    cluster.stop(HUB, *GATEWAYS[1:])
    cluster.forget_position()
    cluster.roll_back(old)
    cluster.forget(*GATEWAYS[:2])
    amend(cluster.config(HUB), skip_witnesses=["site03"])
    cluster.launch(HUB, *GATEWAYS[:2])
    assert "without hearing from site03" in cluster.sidecar(kept)

    for _ in range(12):  # The old ledger grows past what the site remembers.
        cluster.submit(*HEIGHT)
    cluster.start(GATEWAYS[2])
    until(lambda: cluster.run("scan", "list", check=False).returncode, "the loss to be noticed")
    assert "rolled back" in cluster.refusal()
    cluster.kill(GATEWAYS[2])
    with closing(sqlite3.connect(cluster.copy_at(GATEWAYS[2]) / "log.sqlite")) as db:
        entries = [content for (content,) in db.execute("SELECT content FROM entries")]
    assert sum(b"submission/" in entry for entry in entries) == 3, f"the site has given up {lost}"


@pytest.mark.parametrize("is_key_revoked", [False, True])
def test_an_analyst_who_read_lost_rows_reveals_a_rollback_that_every_site_forgot(
    start, is_key_revoked
):
    cluster = start()
    cluster.lose_every_copy_of_a_scan()
    if is_key_revoked:
        revoke_the_coordinators_key(cluster)
    cluster.launch(HUB, *GATEWAYS)
    assert "rolled back: analyst" in cluster.refusal()
    cluster.accept_loss()
    assert "a fire" in cluster.sidecar(cluster.finish_after_loss(*HEIGHT))


@pytest.mark.parametrize("request_kind", ["submit", "cancel"])
def test_an_analyst_reveals_the_loss_of_a_request_that_was_confirmed(start, request_kind):
    cluster = start()
    cluster.kill("site01-worker-1")
    scan, old = cluster.submit(*HEIGHT), cluster.backup()
    cluster.run("scan", request_kind, *(DISEASE if request_kind == "submit" else [scan]))
    cluster.stop(HUB, *GATEWAYS)
    cluster.roll_back(old)
    cluster.forget(*GATEWAYS)
    cluster.launch(HUB, *GATEWAYS)
    assert "rolled back: analyst" in cluster.refusal()


@pytest.mark.parametrize("successor", [HUB, "coordinator-2"])
def test_a_loss_stays_known_after_the_coordinator_and_the_analyst_have_gone(start, successor):
    cluster = start(standby=True)
    cluster.kill("coordinator-2")
    cluster.lose_every_copy_of_a_scan()
    cluster.launch(HUB, *GATEWAYS)
    assert "rolled back: analyst" in cluster.refusal()
    kept = [cluster.copy_at(gateway) / "lost-position" for gateway in GATEWAYS]
    until(lambda: any(file.exists() for file in kept), "a site to keep the position")
    cluster.forget_position()
    cluster.stop(HUB, *GATEWAYS)
    cluster.launch(successor, *GATEWAYS)
    assert "rolled back: site" in cluster.refusal()
    cluster.accept_loss()
    assert "a fire" in cluster.sidecar(cluster.finish_after_loss(*HEIGHT))


def test_an_interrupted_repair_of_the_only_copy_is_not_served(start):
    cluster = start()
    old = cluster.backup("old")
    rows = cluster.unseen_rows(scan := cluster.finish(*HEIGHT))
    cluster.stop(HUB, *GATEWAYS)
    cluster.forget(*GATEWAYS)
    whole = (cluster.state / "ledger").rename(cluster.state / "whole")
    (set_aside := cluster.state / "ledger/set-aside").mkdir(parents=True)
    whole.rename(set_aside / "1")
    cluster.launch(HUB, *GATEWAYS)
    assert "set aside" in cluster.refusal()
    cluster.kill(HUB)
    cluster.ledger("repair", old, check=True)
    cluster.start(HUB)
    assert cluster.results(scan).read_bytes() == rows


def test_a_trials_copies_and_positions_mean_nothing_to_a_new_consortium(start):
    cluster = start()
    cluster.results(trial := cluster.finish(*HEIGHT))
    cluster.stop(HUB, *GATEWAYS)
    shutil.rmtree(cluster.state / "ledger")
    amend(
        cluster.state / "charter.toml", min_carriers=21
    )  # A new first edition, with the same keys.
    cluster.launch(HUB, *GATEWAYS)
    assert trial not in cluster.run("scan", "list").stdout


def test_sites_that_are_being_removed_hand_back_what_only_they_have(tmp_path):
    data = synth(tmp_path / "data", sites=6, people=1800, variants=100)
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.finish(*HEIGHT)
        cluster.stop(*GATEWAYS)
        old, lost = cluster.backup(), cluster.submit(*DISEASE)
        cluster.kill(HUB)
        cluster.roll_back(old)
        cluster.amend_charter("remove", "--site", "site04,site05,site06")
        cluster.launch(HUB, *GATEWAYS)
        assert lost in cluster.run("scan", "list").stdout


def test_an_id_is_printed_once_it_is_published_and_a_repeated_command_runs_one_scan(start):
    cluster = start()
    cluster.stop(*GATEWAYS[1:])
    words = [COFIT, "scan", "submit", *HEIGHT, "--no-site-intercepts", "--profile", cluster.profile]
    with subprocess.Popen(words, stdout=PIPE, stderr=PIPE, text=True) as waiting:
        notice = waiting.stderr.readline()
        waiting.kill()
        assert "site02" in notice and "site03" in notice and not waiting.stdout.read()
    cluster.launch(*GATEWAYS[1:])
    scan = cluster.finish(*HEIGHT)
    assert cluster.value("SELECT count(*) FROM entries WHERE name LIKE 'submission/%'") == 1
    assert cluster.submit(*HEIGHT) != scan


def test_the_web_page_drops_its_rows_when_their_loss_is_accepted(start):
    cluster = start()
    with paused(cluster.node(name="site01-worker-1")["pid"]):
        scan, old = cluster.submit(*DISEASE), cluster.backup()
    cluster.wait(scan)
    address, secret = sign_in(cluster)

    def shown():
        status, body = fetch(f"{address}/api/scans/{scan}", secret)
        results = status == 200 and json.loads(body)["results"]
        return results if results and results["is_whole"] else None

    assert until(shown, "the page to load")["loaded"] == 200
    with paused(cluster.node(name=HUB)["pid"]):
        cluster.stop(*GATEWAYS)
        cluster.forget(*GATEWAYS)
        cluster.roll_back(old)
    cluster.launch(*GATEWAYS)
    until(lambda: cluster.accept_loss(check=False).returncode == 0, "the acceptance")
    after = until(shown, "the page to load again")
    assert after["loaded"] == 0 and "a fire" in dict(after["provenance"])["ledger_loss"]


def test_the_web_page_deletes_the_index_of_a_lost_scan(start):
    cluster = start()
    kept, old, lost = cluster.finish(*HEIGHT), cluster.backup(), cluster.finish(*DISEASE)
    sign_in(cluster)
    folder = cluster.state / f"state/{HUB}/web-index"
    indexed = lambda: {file.stem for file in folder.glob("*.index")}
    until(lambda: indexed() == {kept, lost}, "both indexes")
    (folder / "notes.index").touch()
    cluster.stop(HUB, *GATEWAYS)
    cluster.roll_back(old)
    cluster.forget(*GATEWAYS)
    cluster.launch(HUB, *GATEWAYS)
    until(lambda: lost not in indexed(), "the index to be deleted")
    assert indexed() == {kept, "notes"}


def test_a_restored_ledger_gives_out_no_earlier_lease_token(start):
    def token():
        return cluster.value(f"SELECT token FROM leases WHERE name = 'scan/{scan}'")

    cluster = start()
    cluster.kill("site01-worker-1")
    scan = cluster.submit(*DISEASE)
    earlier = until(token, "the scan's lease")
    cluster.kill(HUB)
    cluster.roll_back(cluster.backup())
    cluster.start(HUB)
    assert until(token, "the scan's next lease") > earlier


@pytest.mark.parametrize("change", ["renamed", "never started"])
def test_sites_that_were_renamed_or_never_started_cost_a_sound_ledger_nothing(tmp_path, change):
    data = synth(tmp_path / "data", sites=4, people=1200, variants=200)
    nodes = (HUB, *GATEWAYS, "site04-gateway")
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        kept = cluster.finish(*HEIGHT)
        cluster.stop(*nodes)
        if change == "renamed":
            for site in ("site03", "site04"):
                key = cofit("key", "show", settings_of(cluster.config(f"{site}-gateway"))["key"])
                cluster.amend_charter("remove", "--site", site)
                cluster.amend_charter("add", "--site", f"{site}-clinic,{key.stdout.strip()},300")
        else:
            for site in (absent := ("site05", "site06", "site07", "site08")):
                key = cofit("key", "new", tmp_path / f"{site}.key")
                cluster.amend_charter("add", "--site", f"{site},{key.stdout.strip()},300")
            cluster.amend_charter("remove", "--site", ",".join(absent))
        cluster.launch(*nodes)
        assert "may be lost" not in cluster.sidecar(kept)


def test_results_are_served_before_newly_added_sites_have_started(start, tmp_path):
    cluster = start()
    rows = cluster.unseen_rows(scan := cluster.finish(*HEIGHT))
    keys = [cofit("key", "new", tmp_path / f"{k}.key").stdout.strip() for k in range(3)]
    cluster.amend_charter("add", *(f"--site=new{k},{key},500" for k, key in enumerate(keys)))
    query = "SELECT 1 FROM entries, watermark WHERE name = 'charter/1' AND sequence <= witnessed"
    until(lambda: cluster.value(query), "the edition to be published")
    cluster.kill(HUB)
    cluster.start(HUB)
    assert cluster.results(scan).read_bytes() == rows


def test_a_database_that_is_known_to_lack_entries_passes_no_check_and_no_backup(start):
    (cluster := start()).lose_every_copy_of_a_scan()
    cluster.launch(HUB, *GATEWAYS)
    cluster.refusal()
    until(lambda: "rolled back" in cluster.ledger("check").stderr, "the check to fail")
    assert "rolled back" in cluster.ledger("backup", cluster.state.parent / "nightly").stderr
    cluster.accept_loss()
    cluster.backup("nightly")


@pytest.mark.parametrize("remedy", ["restore", "accept", "sites"])
def test_an_unfinished_restore_is_not_served(start, remedy):
    cluster = start()
    old, scan = cluster.backup("old"), cluster.finish(*DISEASE)
    rows, whole = cluster.unseen_rows(scan), cluster.backup("whole")
    cluster.stop(HUB, *GATEWAYS)
    cluster.roll_back(old)
    cluster.value("CREATE TRIGGER stop BEFORE INSERT ON entries BEGIN SELECT RAISE(ABORT, ''); END")
    assert cluster.ledger("restore", whole).returncode
    cluster.value("DROP TRIGGER stop")
    if remedy != "sites":
        cluster.forget(*GATEWAYS)
    cluster.launch(HUB, *GATEWAYS)
    if remedy != "sites":
        assert "restore has not finished" in cluster.refusal()
    if remedy == "restore":
        cluster.stop(HUB)
        cluster.ledger("restore", whole, check=True)
        cluster.launch(HUB)
    if remedy == "accept":
        cluster.accept_loss()
        cluster.stop(HUB)
        cluster.launch(HUB)
        assert scan not in cluster.run("scan", "list").stdout
    else:
        assert cluster.results(scan).read_bytes() == rows
    cluster.ledger("check", check=True)


def test_a_restore_that_is_still_too_old_does_not_make_the_check_pass(start):
    cluster = start()
    old = cluster.backup("old")
    cluster.finish(*HEIGHT)
    cluster.lose_every_copy_of_a_scan()
    shutil.rmtree(cluster.state.parent / "lost")
    cluster.roll_back(old)
    cluster.launch(HUB, *GATEWAYS)
    cluster.refusal()
    until(lambda: "rolled back" in cluster.ledger("check").stderr, "the check to fail")
    cluster.stop(HUB)
    cluster.ledger("restore", cluster.state.parent / "backup", check=True)
    assert "rolled back" in cluster.ledger("check").stderr
