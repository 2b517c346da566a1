"""A site's second gateway takes over from the first, and neither answers from what only it knows."""

import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from disclosure.cohort import (
    REGISTERED,
    SITES,
    correct,
    edit,
    is_held,
    passes,
    wait_for_sites,
    write_cohorts,
)
from e2e.cluster import COFIT, NO_ADMISSION, SMALL_GROUPS, Cluster, audit_files, cofit, synth, until
from e2e.ports import free_port
from e2e.settings import amend

from .stages import LINEAR, LOGISTIC, export, status, submit
from .test_keepers import lose_coordinators_disk, wait_for_upload


class Standby:
    """The standby gateway of a local cluster's site, with disks of its own and the same store."""

    def __init__(self, cluster: Cluster, site: str, tells_primary: bool = True) -> None:
        self.cluster, self.site, self.primary = cluster, site, f"{site}-gateway"
        self.folder = cluster.state / f"{site}-standby"
        self.settings = cluster.config(self.primary).with_name(f"{site}-standby.toml")
        address = f"127.0.0.1:{free_port()}"
        store = Path(cluster.node(name=self.primary)["state_dir"], "store")
        self.folder.mkdir()
        shutil.copy(cluster.config(self.primary), self.settings)
        folders = {name: self.folder / name for name in ("state_dir", "history_dir")}
        amend(self.settings, role="standby", listen=address, store=store, **folders)
        workers = [node["name"] for node in cluster.nodes(role="worker", site=site)]
        for worker in workers:
            amend(cluster.config(worker), standby_gateway=address)
        if tells_primary:
            amend(cluster.config(self.primary), role="primary")
        for name in (self.primary, *workers):
            cluster.kill(name)
            cluster.start(name)

    @contextmanager
    def running(self) -> Iterator[None]:
        until(lambda: f"sees {self.site} ready" in self.doctor(), "the primary")
        # A job ends only once the ledger has what the primary has accepted.
        wait_for_sites(self.cluster)
        with open(self.folder / "log", "w") as log:
            words = [self.cluster.program or COFIT, "gateway", "--config", self.settings]
            self.process = subprocess.Popen(words, stderr=log)
        try:
            until(lambda: "stands by" in (self.folder / "log").read_text(), "the standby")
            yield
        finally:
            self.process.kill()
            self.process.wait()

    def doctor(self) -> str:
        return self.cluster.run("doctor", self.cluster.profile, check=False).stdout

    def wait_until_served_by(self, role: str, coordinators: int = 1) -> None:
        other = "and the other stands by" if role == "primary" else "which does not count"
        line = f"served by the {role} gateway of {self.site}, {other}"
        until(lambda: self.doctor().count(line) == coordinators, line, interval_s=0.2)

    def audit_log(self) -> str:
        return "".join(log.read_text() for log in audit_files(self.folder / "state_dir"))


@pytest.mark.parametrize("coordinators", [1, 2])
@pytest.mark.parametrize("fault", ["dead", "paused"])
def test_scans_go_on_whichever_gateway_fails(new_rig, fault, coordinators):
    rig = new_rig(coordinators=coordinators)
    standby = Standby(rig.cluster, "site02")
    with standby.running():
        standby.wait_until_served_by("primary", coordinators)
        assert "masked words" not in standby.audit_log()
        with rig.cluster.only_one("batch"):
            scan = submit(rig, *LOGISTIC)
            until(lambda: status(rig, scan)["published"], "the first rows")
            export(rig, scan)
            (failing := getattr(rig, fault)(standby.primary)).__enter__()
        assert rig.client.wait(scan) and "masked words" in standby.audit_log()
        assert rig.client.wait(submit(rig, *LINEAR))
        standby.wait_until_served_by("standby", coordinators)
        worker = rig.cluster.config("site02-worker-1")
        assert cofit("doctor", worker, check=False).returncode == 0
        with rig.cluster.only_one("batch"):
            scan = submit(rig, *LOGISTIC, "--info")
            until(lambda: status(rig, scan)["published"], "the first rows")
            failing.__exit__(None, None, None)
            standby.wait_until_served_by("primary", coordinators)
        assert rig.client.wait(scan)

        with rig.fault("standby lost", ["site02"]):
            standby.process.send_signal(signal.SIGKILL if fault == "dead" else signal.SIGSTOP)
            assert rig.client.wait(submit(rig, *LINEAR, "--info"))
    assert "duplicate" not in rig.log("coordinator-1")
    rig.check()


@pytest.fixture
def cluster(tmp_path):
    data = write_cohorts(tmp_path / "data", 300, ["y0", "y1", "y2"])
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, register=REGISTERED) as cluster:
        yield cluster


def test_each_gateway_compares_a_scan_with_those_that_the_other_admitted(cluster):
    def is_twin_held(trait):
        edit(cluster, SITES, lambda table: table.insert(1, f"{trait}twin", table[trait]))
        correct(cluster, "a", f"{trait}twin")
        return is_held(cluster, "pair", f"{trait}twin")

    standby = Standby(cluster, "a")
    with standby.running():
        passes(cluster, "y0")
        cluster.kill(standby.primary)
        assert is_twin_held("y0")
        passes(cluster, "y1")
        cluster.start(standby.primary)
        standby.wait_until_served_by("primary")
    assert is_twin_held("y1")


def test_the_standby_leaves_out_whoever_withdrew_at_the_primary(cluster):
    lists = [cluster.state / f"{role}-withdrawn.txt" for role in ("primary", "standby")]
    lists[0].write_text("a7\n")
    lists[1].touch()
    amend(cluster.config("a-gateway"), withdrawn=lists[0])
    standby = Standby(cluster, "a")
    amend(standby.settings, withdrawn=lists[1])
    with standby.running():
        people = passes(cluster, "y0")["people"]
        cluster.kill(standby.primary)
        assert passes(cluster, "y1")["people"] == people == 300 * len(SITES) - 1


def test_workers_leave_a_primary_that_has_lost_its_coordinator(cluster):
    standby = Standby(cluster, "a")
    with standby.running():
        # Nothing listens at the proxy's address, and the worker tries the primary first.
        amend(cluster.config(standby.primary), proxy=f"http://127.0.0.1:{free_port()}")
        for name in ("a-worker-1", standby.primary):
            cluster.kill(name)
        for name in (standby.primary, "a-worker-1"):
            cluster.start(name)
        passes(cluster, "y0")


def test_a_primary_without_its_files_leaves_the_site_to_the_standby(cluster):
    def workers_doctor():
        return cofit("doctor", cluster.config("a-worker-1"), check=False).stdout

    standby, mount = Standby(cluster, "a"), cluster.state / "mounted.tsv"
    assert "could not move to the gateway" in workers_doctor()
    with standby.running():
        assert "could not move to the gateway" not in workers_doctor()
        cluster.kill(standby.primary)
        standby.wait_until_served_by("standby")
        amend(cluster.config(standby.primary), phenotypes=mount)
        cluster.start(standby.primary)
        until(lambda: "stands by" in cluster.log(standby.primary), "the primary")
        # A sound primary would serve again after five seconds.
        time.sleep(7)
        passes(cluster, "y0")
        mount.symlink_to(cluster.data / "sites/a/phenotypes.tsv")
        standby.wait_until_served_by("primary")


def test_the_standby_gets_the_sites_copy_of_the_ledger(tmp_path):
    data = write_cohorts(tmp_path / "data", 300, ["y0"])
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, register=REGISTERED) as cluster:
        rows = cluster.results(scan := passes(cluster, "y0")["id"]).read_bytes()
        standby = Standby(cluster, "a")
        with standby.running():
            cluster.kill(standby.primary)
            until(lambda: "the standby gateway" in standby.doctor(), "the takeover")
            until(lambda: "sees a ready" in standby.doctor(), "the standby to catch up")
            log = standby.folder / "history_dir/ledger"
            assert any(
                scan.encode() in file.read_bytes() for file in log.iterdir() if file.is_file()
            )
            cluster.kill("coordinator-1")
            shutil.rmtree(cluster.state / "ledger")
            cluster.start("coordinator-1")
            assert cluster.results(scan).read_bytes() == rows


def test_a_standby_of_a_gateway_without_a_role_is_named_as_a_duplicate(cluster):
    standby = Standby(cluster, "a", tells_primary=False)
    with standby.running():
        until(lambda: "give each a `role`" in standby.doctor(), "the warning")
        passes(cluster, "y0")
        assert "masked words" not in standby.audit_log()


@pytest.mark.parametrize("sites, paired", [(3, 3), (7, 5)])
def test_takeovers_that_are_over_leave_nothing_on_the_standbys_alone(tmp_path, sites, paired):
    data = synth(tmp_path / "data", sites=sites, people=500 * sites, variants=3000)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster, ExitStack() as stack:
        pairs, rows = [Standby(cluster, f"site0{n + 1}") for n in range(paired)], {}
        for pair, trait in zip(pairs, ["height", "disease", "bmi"] * 2):
            stack.enter_context(pair.running())
            cluster.kill(pair.primary)
            cluster.wait(scan := cluster.submit("--pheno", trait))
            rows[scan] = cluster.results(scan).read_bytes()
            cluster.start(pair.primary)
            pair.wait_until_served_by("primary")
            wait_for_upload(cluster)
        lose_coordinators_disk(cluster)
        assert {scan: cluster.results(scan).read_bytes() for scan in rows} == rows


def test_standbys_confirm_nothing_until_one_is_made_the_primary(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        first, second = Standby(cluster, "site01"), Standby(cluster, "site02")
        with first.running():
            with second.running():
                cluster.wait(scan := cluster.submit("--pheno", "height"))
                rows = cluster.results(scan).read_bytes()
                for name in (first.primary, second.primary, "coordinator-1"):
                    cluster.kill(name)
                shutil.rmtree(cluster.state / "ledger")
                cluster.start("coordinator-1")
                advice = "Standby gateways serve site01,site02, and only a primary counts"
                until(lambda: advice in first.doctor(), "the advice")
            amend(second.settings, role="primary")
            cluster.start(first.primary)
            with subprocess.Popen([COFIT, "gateway", "--config", second.settings]) as promoted:
                try:
                    assert cluster.results(scan).read_bytes() == rows
                    cluster.wait(cluster.submit("--pheno", "disease"))
                finally:
                    promoted.kill()
