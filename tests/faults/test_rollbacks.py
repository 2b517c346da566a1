"""Evidence of a rollback lasts until the ledger has the entries again, or records their loss."""

import json
import sqlite3
from contextlib import ExitStack, closing

import pytest
from e2e.browser import fetch, sign_in
from e2e.cluster import NO_ADMISSION, Cluster, cofit, paused, synth, until
from e2e.settings import amend, settings_of

from .test_ledger_damage import flip_hash, tables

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

    def position(self, gateway):
        return self.state / "state" / gateway / "ledger-position"

    def lose_a_scan(self):
        """Kills the coordinator, and restores a backup from before a scan. No analyst has read the
        scan's rows, so only the sites remember it."""
        old, lost = self.backup(), self.finish(*DISEASE)
        self.kill(HUB)
        self.roll_back(old)
        return lost

    def notice_a_rollback(self):
        self.lose_a_scan()
        self.start(HUB)
        until(lambda: self.ledger("check").returncode, "the note of the rollback")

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


def test_the_note_outlasts_the_sites_positions_and_goes_into_every_copy(start, tmp_path):
    cluster = start()
    cluster.notice_a_rollback()
    cluster.stop(HUB, *GATEWAYS)
    for gateway in GATEWAYS:
        cluster.position(gateway).unlink(missing_ok=True)
    nightly, moved = tmp_path / "nightly", tmp_path / "moved"
    assert "rolled back" in cluster.ledger("backup", nightly).stderr
    cluster.ledger("restore", nightly, at=moved)
    cluster.launch(HUB, *GATEWAYS)
    assert "rolled back" in cluster.refusal()
    assert all("rolled back" in cluster.ledger("check", at=at).stderr for at in (nightly, moved))

    cluster.accept_loss()
    cluster.finish(*HEIGHT)
    cluster.ledger("backup", nightly, check=True)


def test_a_starting_coordinator_removes_the_note_of_an_accepted_loss(start):
    cluster = start()
    cluster.notice_a_rollback()
    database = cluster.state / "ledger" / "ledger.sqlite"
    cluster.kill(HUB)
    with closing(sqlite3.connect(database, timeout=60)) as db:
        note = db.execute("SELECT * FROM leases WHERE name LIKE 'rolled back%'").fetchall()
    cluster.start(HUB)
    cluster.accept_loss()
    cluster.kill(HUB)
    # This is what a coordinator leaves that dies just after it has written the acceptance.
    with closing(sqlite3.connect(database, timeout=60)) as db, db:
        db.executemany("REPLACE INTO leases VALUES (?, ?, ?, ?, ?)", note)
    assert cluster.ledger("check").returncode
    cluster.start(HUB)
    cluster.finish(*HEIGHT)
    cluster.ledger("check", check=True)


def test_removing_a_coordinator_does_not_hide_a_rollback(start):
    cluster = start(coordinators=2)
    cluster.kill("coordinator-2")
    cluster.lose_a_scan()
    cluster.amend_charter("remove", "--coordinator", HUB)
    cluster.stop(*GATEWAYS)
    cluster.launch(*GATEWAYS, "coordinator-2")
    assert "rolled back" in cluster.refusal()


def test_what_a_revoked_key_vouched_for_is_given_up_on_the_record(start, tmp_path):
    cluster = start(coordinators=2)
    cluster.kill("coordinator-2")
    kept = cluster.finish(*HEIGHT)
    true = cluster.backup()
    for _ in range(5):  # The thief's coordinator shows the sites a longer ledger of its own.
        cluster.finish(*DISEASE)
    cluster.kill(HUB)
    cluster.roll_back(true)
    stolen = cofit("key", "show", settings_of(cluster.config(HUB))["key"]).stdout.strip()
    new = cofit("key", "new", tmp_path / "new.key").stdout.strip()
    cluster.amend_charter("rotate", f"--coordinator={HUB},{new}")
    cluster.amend_charter("revoke", stolen)
    amend(cluster.config(HUB), key=tmp_path / "new.key")
    cluster.start(HUB)
    assert f"{stolen}, was revoked" in cluster.sidecar(kept)
    assert cluster.sidecar(cluster.finish(*HEIGHT)).count("was revoked") == 1


def test_skipping_half_of_the_sites_takes_an_approver(start):
    cluster = start()
    kept = cluster.finish(*HEIGHT)
    cluster.lose_a_scan()
    cluster.stop(*GATEWAYS)
    cluster.position(GATEWAYS[0]).unlink(missing_ok=True)
    amend(cluster.config(HUB), skip_witnesses=["site02", "site03"])
    cluster.launch(HUB, GATEWAYS[0])
    cluster.accept_loss()  # It fails if the ledger is served already.
    assert "a fire" in cluster.sidecar(kept)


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


def test_a_start_without_a_witness_is_recorded_and_the_witness_is_heard_later(start):
    cluster = start()
    kept = cluster.finish(*HEIGHT)
    cluster.kill(GATEWAYS[0])  # So the last site is one of the two witnesses of the next entry.
    old = cluster.backup()
    entries = json.loads(cluster.ledger("check", "--json", at=old).stdout)["entries"]
    cluster.submit(*DISEASE)
    until(lambda: cluster.value("SELECT witnessed FROM watermark") > entries, "its witnesses")
    cluster.stop(HUB, *GATEWAYS[1:])
    cluster.roll_back(old)
    for gateway in GATEWAYS[:2]:
        cluster.position(gateway).unlink(missing_ok=True)
    amend(cluster.config(HUB), skip_witnesses=["site03"])
    cluster.launch(HUB, *GATEWAYS[:2])
    assert "without hearing from site03" in cluster.sidecar(kept)

    for _ in range(12):  # The old ledger grows past what the site remembers.
        cluster.submit(*HEIGHT)
    remembered = cluster.position(GATEWAYS[2]).read_bytes()
    cluster.start(GATEWAYS[2])
    until(lambda: cluster.ledger("check").returncode, "the rollback to be noticed")
    assert cluster.position(GATEWAYS[2]).read_bytes() == remembered


def test_an_analyst_who_read_lost_rows_reveals_a_rollback_that_every_site_forgot(start):
    cluster = start()
    old = cluster.backup()
    cluster.results(cluster.finish(*DISEASE))
    cluster.stop(HUB, *GATEWAYS)
    cluster.roll_back(old)
    for gateway in GATEWAYS:
        cluster.position(gateway).unlink(missing_ok=True)
    cluster.launch(HUB, *GATEWAYS)
    assert "rolled back: analyst" in cluster.refusal()
    cluster.accept_loss()
    assert "a fire" in cluster.sidecar(cluster.finish(*HEIGHT))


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
        cluster.roll_back(old)
    until(lambda: cluster.accept_loss(check=False).returncode == 0, "the acceptance")
    after = until(shown, "the page to load again")
    assert after["loaded"] == 0 and "a fire" in dict(after["provenance"])["ledger_loss"]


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


def test_an_analyst_keeps_a_position_that_damage_hides_until_the_repair(start):
    cluster = start()
    old = cluster.backup()
    cluster.sidecar(cluster.finish(*DISEASE))
    (file,) = cluster.state.glob("*.position")
    remembered = file.read_bytes()
    cluster.stop(HUB, *GATEWAYS)
    with tables(cluster.state / "ledger") as db:
        hashes = db.execute("SELECT sequence, hash FROM entries").fetchall()
    (sequence,) = [sequence for sequence, hash in hashes if hash in remembered]

    # The ledger goes back with all its witnesses, and grows again while the analyst is away.
    cluster.roll_back(old)
    for path in (file, *map(cluster.position, GATEWAYS)):
        path.unlink(missing_ok=True)
    cluster.launch(HUB, *GATEWAYS)
    while cluster.value("SELECT witnessed FROM watermark") < sequence + 5:
        cluster.finish(*HEIGHT)
    newest = cluster.finish(*HEIGHT)
    cluster.kill(HUB)
    sound = cluster.backup("sound")
    with tables(cluster.state / "ledger") as db:
        flip_hash(db, sequence)
        flip_hash(db, sequence + 1)
    file.write_bytes(remembered)
    cluster.start(HUB)
    cluster.sidecar(newest)
    assert file.read_bytes() != remembered

    cluster.kill(HUB)
    cluster.ledger("repair", sound, check=True)
    cluster.start(HUB)
    assert "rolled back" in cluster.refusal()
