"""A local cluster with a recording client, and every way in which we can break it.

Each fault is a context manager: it lasts as long as its block, is then undone, and is recorded.

    with Rig(data, folder) as rig:
        scan = rig.client.submit("--pheno", "disease")
        with rig.dead("site01-gateway", disk="empty"):
            ...
        rig.check()
"""

import errno
import itertools
import math
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from e2e.cluster import COFIT, SMALL_GROUPS, Cluster, cofit, until

from .checker import Verdict
from .client import Client
from .network import Network
from .record import Fault, Record

MIN_CARRIERS = 20


class CannotMount(Exception):
    pass


class Rig:
    """
    small_disks  the nodes, or "ledger", whose disks `full` can fill
    old_disks    whether to keep a copy of each disk as it is at the start
    options      go to `local up`
    """

    def __init__(self, data, folder, postgres=None, small_disks=(), old_disks=True, **options):
        self.data, self.folder, self.postgres = data, Path(folder), postgres
        rules = {"min_carriers": MIN_CARRIERS, **SMALL_GROUPS}
        ledger = postgres.url if postgres else None
        self.cluster = Cluster(data, self.folder / "state", rules, ledger=ledger, **options)
        self.small_disks, self.old_disks, self._serial = small_disks, old_disks, itertools.count()

    def __enter__(self):
        with ExitStack() as undo:
            self._mounts = undo.enter_context(ExitStack())
            undo.enter_context(self.cluster)
            status = self.cluster.status()
            self.groups = status["groups"]
            self.sites = [site for group in self.groups for site in group]
            self.nodes = {node["name"]: node for node in status["nodes"]}
            self.record = Record.create(self.folder / "record", self.groups, MIN_CARRIERS)
            self.record.note_reversed({site: self._reversed_at(site) for site in self.sites})
            undo.callback(self.keep_evidence)
            self.client = Client(self.cluster.profile, self.record)
            undo.callback(self.client.close)
            self.network = Network(self._gateway_pids)
            undo.callback(self.network.close)
            self._rewire()
            self._undo = undo.pop_all()
        return self

    def __exit__(self, *_):
        self._undo.close()

    def _reversed_at(self, site):
        out = self.folder / f"{site}-reversed.txt"
        cofit("qc", "--gateway", self._settings(f"{site}-gateway"), "--reversed", out)
        return [line for line in out.read_text().splitlines() if not line.startswith("#")]

    def _rewire(self):
        """Moves the coordinators behind relays, and disks onto small file systems."""
        self.cluster.down()
        for name in self.small_disks:
            self._mount_small(self.disk(name))
        for name in self.named("coordinator"):
            settings = self._settings(name).read_text()
            port = int(re.search(r'^listen = "127.0.0.1:(\d+)"', settings, re.M)[1])
            self._settings(name).write_text(settings.replace(f'0.1:{port}"', f'0.2:{port}"'))
            self.network.relay(name, ("127.0.0.1", port), ("127.0.0.2", port))
        for name in self.nodes if self.old_disks else ():
            self.keep_disk(name)
        for name in self.nodes:
            self.start(name)
        # A consortium that has restarted whole answers only once it has heard every site.
        until(lambda: self.client.run("scan", "list").ok, "the cluster to answer")

    def _mount_small(self, path):
        aside = path.rename(path.with_suffix(".aside"))
        path.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", path]).returncode:
            raise CannotMount
        self._mounts.callback(subprocess.run, ["umount", "--lazy", path])
        copy_into(aside, path)
        if (path / "node.log").exists():  # The log must have room to say that the disk has none.
            (path / "node.log").unlink()
            (path / "node.log").symlink_to(aside / "node.log")

    # Looking

    def named(self, role=None, site=None):
        nodes = self.nodes.items()
        return [k for k, n in nodes if role in (None, n["role"]) and site in (None, n["site"])]

    def disk(self, name):
        """A node's state directory, or "ledger", or "archive/SITE"."""
        node = self.nodes.get(name)
        return Path(node["state_dir"]) if node else self.cluster.state / name

    def log(self, name):
        path = self.disk(name) / "node.log"
        return path.read_text(errors="replace") if path.exists() else ""

    def holder(self, scan):
        """The coordinator that began running this scan last, by the logs."""

        def starts():
            for name in self.named("coordinator"):
                lines = self.log(name).splitlines()
                yield from ((line, name) for line in lines if f"running scan={scan}" in line)

        return until(lambda: max(starts(), default=None), "a coordinator to take the scan")[1]

    def _settings(self, name):
        return self.cluster.state / "config" / f"{name}.toml"

    def _gateway_pids(self):
        return {node["site"]: node["pid"] for node in self.cluster.nodes(role="gateway")}

    def keep_evidence(self):
        for name in self.nodes:
            self._keep_log(name, "last")
        if not self.postgres:
            copy_into(self.disk("ledger"), self.record.folder / "outside/ledger")

    def _keep_log(self, name, suffix):
        place = "logs" if self.nodes[name]["site"] else "outside"
        (self.record.folder / place / f"{name}.{suffix}.log").write_text(self.log(name))

    def check(self):
        """Ends a run: no node has died by itself, every scan finishes, and the promises held."""
        dead = [node["name"] for node in self.cluster.nodes(pid=None)]
        assert not dead, f"{dead} died unprovoked; see {self.record.folder}"
        self.client.finish()
        self.keep_evidence()
        return Verdict(self.data, self.record).require()

    # Processes and disks

    def start(self, name):
        self.cluster.start(name)
        until(lambda: self.cluster.node(name=name)["pid"], f"{name} to start")

    def keep_disk(self, name):
        """What is on this disk now becomes its "old" disk."""
        shutil.rmtree(self.folder / "old" / name, ignore_errors=True)
        copy_into(self.disk(name), self.folder / "old" / name)

    def swap_disk(self, name, disk):
        if disk == "current":
            return
        if name in self.nodes:
            self._keep_log(name, next(self._serial))
        empty(self.disk(name))
        if disk == "old":
            copy_into(self.folder / "old" / name, self.disk(name))

    @contextmanager
    def fault(self, what, sites=()):
        start = time.time()
        try:
            yield
        finally:
            self.record.add(Fault(what, start, time.time(), sorted(set(sites) - {None})))

    def _node_fault(self, what, names):
        return self.fault(f"{what}: {' '.join(names)}", [self.nodes[n]["site"] for n in names])

    @contextmanager
    def dead(self, *names, disk="current"):
        """Killed, and back with a "current", "old" or "empty" disk."""
        with self._node_fault(f"killed, {disk} disk", names):
            for name in names:
                self.cluster.kill(name)
            for name in names:
                self.swap_disk(name, disk)
            yield
            for name in names:
                self.start(name)

    def restart(self, *names, disk="current"):
        with self.dead(*names, disk=disk):
            pass

    @contextmanager
    def paused(self, *names):
        pids = [self.cluster.node(name=name)["pid"] for name in names]
        with self._node_fault("paused", names):
            signal_all(pids, signal.SIGSTOP)
            try:
                yield
            finally:
                signal_all(pids, signal.SIGCONT)

    @contextmanager
    def throttled(self, *names, share=0.05, period_s=0.1):
        """Running for only this share of the time."""
        pids = [self.cluster.node(name=name)["pid"] for name in names]

        def pause_and_resume():
            signal_all(pids, signal.SIGSTOP)
            time.sleep(period_s * (1 - share))
            signal_all(pids, signal.SIGCONT)
            time.sleep(period_s * share)

        with self._node_fault("throttled", names), repeating(pause_and_resume):
            yield

    @contextmanager
    def crash_looping(self, name, life_s=0.5, disk="current"):
        def crash():
            self.cluster.kill(name)
            self.swap_disk(name, disk)
            self.start(name)
            time.sleep(life_s)

        with self._node_fault(f"crash loop, {disk} disk", [name]), repeating(crash):
            yield

    @contextmanager
    def extra_worker(self, site):
        """A worker that the cluster has never seen joins, and leaves without notice."""
        settings = self._settings(self.named("worker", site)[0])
        path = self.record.folder / "logs" / f"{site}-extra.{next(self._serial)}.log"
        with self.fault(f"extra worker: {site}"), open(path, "w") as log:
            command = [COFIT, "worker", "--config", settings]
            worker = subprocess.Popen(command, stdout=log, stderr=log)
            try:
                yield
            finally:
                worker.kill()
                worker.wait()

    def corrupt_store(self, site, draw, places=3):
        """Flips single bits in the largest file of the site's store."""
        files = (self.disk(f"{site}-gateway") / "store").glob("*")
        with self.fault(f"corrupt store: {site}", [site]), suppress(FileNotFoundError, ValueError):
            with open(max(files, key=lambda path: path.stat().st_size), "r+b") as file:
                for _ in range(places):
                    at = draw.randrange(os.fstat(file.fileno()).st_size)
                    (byte,) = os.pread(file.fileno(), 1, at)
                    os.pwrite(file.fileno(), bytes([byte ^ 1 << draw.randrange(8)]), at)

    @contextmanager
    def full(self, name):
        assert name in self.small_disks
        filler = self.disk(name) / "filler"

        def fill():  # Again and again, since the node may free some room.
            try:
                with open(filler, "ab", buffering=0) as file:
                    while file.write(bytes(1 << 20)):
                        pass
            except OSError as error:
                assert error.errno == errno.ENOSPC, error
            time.sleep(0.05)

        try:
            with self.fault(f"full disk: {name}", [self.nodes.get(name, {}).get("site")]):
                fill()
                with repeating(fill):
                    yield
        finally:
            filler.unlink(missing_ok=True)

    @contextmanager
    def primary_lost(self):
        """The ledger's primary is destroyed, its replica is promoted, and a new replica joins."""
        with self.fault("ledger primary destroyed"):
            self.postgres.fail_over()
            yield
            self.postgres.replace_replica()

    # The network

    @contextmanager
    def cut(self, sites, coordinators=None, ways=("up", "down")):
        """Silence between these sites and coordinators. The site None is the analyst."""
        coordinators = coordinators or self.named("coordinator")
        paths = list(itertools.product(sites, coordinators, ways))
        who = " ".join(site or "analyst" for site in sites)
        with self.fault(f"cut {'+'.join(ways)}: {who} | {' '.join(coordinators)}", sites):
            self.network.cuts.extend(paths)
            try:
                yield
            finally:
                for path in paths:
                    self.network.cuts.remove(path)

    @contextmanager
    def metered(self, site):
        """The site's uploads pass only as far as the block raises the link's allowance."""
        link = self.network.links[site]
        with self.fault(f"uploads held: {site}", [site]):
            link.allowance_bytes = 0
            try:
                yield link
            finally:
                link.allowance_bytes = math.inf


@contextmanager
def repeating(action):
    """Does `action` over and over in another thread while the block lasts."""
    ended, failures = threading.Event(), []

    def repeat():
        try:
            while not ended.is_set():
                action()
        except Exception as failure:
            failures.append(failure)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()
    if failures:
        raise failures[0]


def signal_all(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def copy_into(source, target):
    """Files may come and go meanwhile, as they would under a backup."""
    target.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "-aT", source, target], stderr=subprocess.DEVNULL)


def empty(folder):
    subprocess.run(["find", folder, "-mindepth", "1", "-delete"], check=True)
