"""Fourteen busy sites under the default settings lose five disks at a time, and nobody steps in.

After each disaster, the earlier exports are the same, the unfinished scans go on, and the
withdrawal, the revocation and the approval that were confirmed before it still hold.
"""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from disclosure.cohort import is_held, passes, wait_for_sites
from e2e.cluster import cofit, synth, until
from e2e.cohorts import read_phenotypes, write_phenotypes
from e2e.settings import amend, settings_of
from operating.support import doctor, names
from operating.test_charter import is_accepted, new_analyst, rows

from .test_keepers import keepers
from .test_ledger_damage import damage, stop_coordinator, tables, wait_until_uploaded
from .test_rollbacks import HUB, Consortium

STANDBY, WITHDRAWING = "coordinator-2", "site01"
HEIGHT = ("--pheno", "height", "--covar", "age")
# The last stands for a coordinator that never returns.
DATABASES = ["empty", "old", "forked", "damaged", "gone"]


class Disks:
    """Copies of the stopped nodes' disks."""

    def __init__(self, cluster):
        self.cluster, self.folder = cluster, cluster.state.parent / "copies"

    def of(self, node):
        if node == HUB:
            return [self.cluster.state / "ledger"]
        settings = settings_of(self.cluster.config(node))
        return [Path(settings["state_dir"]), Path(settings["history_dir"])]

    def keep(self, kind, *nodes):
        for node in nodes:
            for number, path in enumerate(self.of(node)):
                shutil.copytree(path, self.folder / kind / f"{node}-{number}")

    def replace(self, kind, *nodes):
        for node in nodes:
            for number, path in enumerate(self.of(node)):
                if kind == "damaged":
                    damage(path, "kind = 'event'")
                    continue
                shutil.rmtree(path)
                if kind != "empty":
                    shutil.copytree(self.folder / kind / f"{node}-{number}", path)


@contextmanager
def stopped(cluster, gateways):
    stop_coordinator(cluster)
    cluster.stop(*gateways)
    yield
    cluster.launch(*gateways, HUB)


def prepare_disks(cluster):
    """Keeps an old copy of every disk, and a database with a scan that no site remembers.

    One copy of that database has published the scan, so that only an approver can give it up.
    """
    disks, gateways = Disks(cluster), names(cluster, "gateway")
    with stopped(cluster, gateways):
        disks.keep("old", HUB, *gateways)
        published = cluster.value("SELECT witnessed FROM watermark")
    cluster.finish(*HEIGHT)
    with stopped(cluster, gateways):
        disks.keep("published fork", HUB)
        with tables(cluster.state / "ledger") as db:
            db.execute("UPDATE watermark SET witnessed = ?", [published])
        disks.keep("forked", HUB)
        disks.replace("old", HUB, *gateways)
        cluster.forget_position()
        for node in (HUB, STANDBY):
            own = shutil.copy(cluster.state / "charter.toml", cluster.state / f"{node}.charter")
            amend(cluster.config(node), charter=own)
        for gateway in gateways:
            amend(cluster.config(gateway), accept_approved_amendments=False)
    return disks


@contextmanager
def load(cluster):
    """Runs scans one after another, and yields the list of their printed ids."""
    scans, is_over = [], threading.Event()

    def work():
        while not is_over.is_set():
            for scan in cluster.run("scan", "submit", *HEIGHT, check=False).stdout.split()[:1]:
                scans.append(scan)
                cluster.wait(scan, check=False)

    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        try:
            yield scans
        finally:
            is_over.set()
        working.result()


def is_refused(analyst):
    """Asks once. Other commands keep trying the coordinator that is down."""
    return "does not accept our key" in str(doctor(analyst))


def revoke(cluster, analyst):
    """Removes an analyst in the coordinator's file, and waits until the doctor confirms that."""
    cofit("charter", "remove", cluster.state / f"{HUB}.charter", "--analyst", analyst)
    until(lambda: is_refused(cluster.state / f"{analyst}.toml"), "the revocation")
    until(lambda: "too few sites" not in str(doctor(cluster.config(HUB))), "its publication")


def cohorts(folder):
    """Each disaster has a trait that lacks one more person, and so needs an approval."""
    data = synth(folder, sites=14, people=14_000, variants=1500, format="bed")
    for site in (data / "sites").iterdir():
        people = read_phenotypes(site)
        for number, database in enumerate(DATABASES, 10):
            lacks = (people.index == people.height.dropna().index[number]) & (
                site.name == WITHDRAWING
            )
            people[f"height_{database}"] = people.height.mask(lacks)
        write_phenotypes(site, people)
    (data / "sites" / WITHDRAWING / "withdrawn.txt").write_text("")
    return data, read_phenotypes(data / "sites" / WITHDRAWING).IID[0]


def test_nothing_that_was_confirmed_is_lost(tmp_path):
    data, person = cohorts(tmp_path / "data")
    with Consortium(data, tmp_path / "state", standby=True, workers=1) as cluster:
        cluster.kill(STANDBY)
        charter, withdrawn = cluster.state / "charter.toml", data / "sites/site01/withdrawn.txt"
        analysts = {it: new_analyst(cluster, it, charter) for it in DATABASES}
        everyone = passes(cluster, "height")["people"]
        disks = prepare_disks(cluster)

        withdrawn.write_text(f"{person}\n")
        wait_for_sites(cluster)
        cluster.rebuild()
        newest = passes(cluster, "height")
        assert newest["people"] == everyone - 1
        withdrawn.write_text("")
        newest, exports = newest["id"], {}
        expected = rows(cluster.results(newest))

        with load(cluster) as scans:
            for database, analyst in analysts.items():
                wait_until_uploaded(cluster)
                exports[newest] = cluster.results(newest).read_bytes()
                others = [site for site in keepers(cluster, newest) if site != WITHDRAWING]
                victims = [f"{site}-gateway" for site in (WITHDRAWING, *others[:3])]
                approved = is_held(cluster, "pair check", f"height_{database}")
                assert is_accepted(analyst)
                revoke(cluster, database)
                with cluster.only_one("batch"):
                    newest = cluster.submit(*HEIGHT, "--request-key", database)
                    cluster.approve(approved)
                    stop_coordinator(cluster)
                cluster.stop(*victims)
                shutil.copy(charter, cluster.state / f"{HUB}.charter")
                disks.replace("empty" if database == "gone" else database, HUB)
                disks.replace("old", *victims[:2])
                disks.replace("empty", *victims[2:])
                cluster.launch(*victims, STANDBY if database == "gone" else HUB)

                assert {scan: cluster.results(scan).read_bytes() for scan in exports} == exports
                assert is_refused(analyst)
                assert cluster.outcome(approved)["state"] == "complete"
                cluster.wait(newest)
                assert rows(cluster.results(newest)) == expected
                assert (
                    passes(cluster, "height", "--request-key", f"after-{database}")["people"]
                    == everyone - 1
                )
        assert len(scans) >= len(analysts)
        for scan in scans:
            cluster.wait(scan)
            assert rows(cluster.results(scan)) == expected

        wait_until_uploaded(cluster)
        cluster.stop(STANDBY, *(gateways := names(cluster, "gateway")))
        cluster.launch(*gateways[2:], STANDBY)
        assert {scan: cluster.results(scan).read_bytes() for scan in exports} == exports
        assert all(map(is_refused, analysts.values()))

        cluster.kill(STANDBY)
        shutil.copy(charter, cluster.state / f"{HUB}.charter")
        disks.replace("published fork", HUB)
        cluster.launch(*gateways[:2], HUB)
        assert "rolled back" in cluster.refusal()
        assert not (cluster.state / "ledger/set-aside").exists()
        cluster.accept_loss()
        assert {scan: cluster.results(scan).read_bytes() for scan in exports} == exports
        assert all(map(is_refused, analysts.values()))
        last = cluster.finish_after_loss(*HEIGHT, "--request-key", "last")
        status = cluster.scan_status(last)
        assert (status["state"], status["people"]) == ("complete", everyone - 1)
