"""A consortium that changes while its nodes fail.

Each change of the inputs leaves a copy of them in `inputs/N`, whose `change.json` says when the
change began and when it was confirmed. A scan must equal the pooled fit of one such copy.
"""

import itertools
import json
import random
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd
from analysts import CROWD, CROWD_REGION, HELD_TRAIT, MODELS, PATIENCE_S, Analysts, has_ended
from e2e.cluster import audit_files, cofit, until
from e2e.cohorts import plink2, read_phenotypes, write_phenotypes
from faults.cohorts import draw_cohorts
from faults.nemesis import DISKS, LINK_BYTES_PER_S, Nemesis, Step
from faults.rig import Rig, repeating
from faults.shards import WatchedSite
from faults.test_standby_gateway import Standby
from idle_workers import IdleWorkers
from retiring import archives_of

# A job takes several batches only while a scan has 65,536 variants left.
SITES, PEOPLE, VARIANTS = 10, 3000, 80_000
SHARDED, WITHDRAWING, EDITING, LEAVING, JOINING = "site01", "site02", "site03", "site09", "site10"
ABSENT = "site05"


class AuditedRig(Rig):
    """Also keeps the gateways' audit logs before their disks are lost."""

    # The site that has a standby gateway, if any has.
    doubled: str | None = None

    def _keep_log(self, name: str, suffix: object) -> None:
        super()._keep_log(name, suffix)
        if name == f"{EDITING}-gateway":
            days = audit_files(self.disk(name))
            text = "".join(day.read_text(errors="replace") for day in days)
            (self.record.folder / f"logs/{name}.{suffix}.audit").write_text(text)


class Faults(Nemesis):
    """The usual faults, but short, and also lost databases and lost histories."""

    def __init__(self, rig: Rig, seed: int, standby: bool) -> None:
        super().__init__(rig, seed)
        self.databases = ["ledger"]
        if standby:
            self.databases = [f"ledger/{path.name}" for path in rig.disk("ledger").iterdir()]
            self.databases = [name for name in self.databases if rig.disk(name).is_dir()]
        self._steps: list[Step] = []

    def schedule(self, count: int) -> list[Step]:
        """Goes on through one deck, so that a season has every kind of fault."""
        if len(self._steps) < count:
            own = [self.lose_history, self.lose_database, self.lose_shard, self.restart_sites] * 3
            own += [self.fail_over] * 6 if self.rig.doubled else []
            deck = [step._replace(seconds=min(step.seconds, 7)) for step in super().schedule(22)]
            deck += [kind() for kind in own]
            self._steps += self.draw.sample(deck, len(deck))
        steps, self._steps = self._steps[:count], self._steps[count:]
        return steps

    def deal(self, *steps: Step) -> None:
        """These faults come next."""
        self._steps[:0] = steps

    @contextmanager
    def holding(self, *names: str) -> Iterator[None]:
        """No fault strikes these nodes meanwhile."""
        with ExitStack() as held:
            for name in sorted(names):
                held.enter_context(self._locks[name])
            yield

    @contextmanager
    def wiped(self, nodes: list[str], disks: list[str], disk: str) -> Iterator[None]:
        with self.rig.dead(*nodes, disk=disk):
            for name in disks:
                self.rig.swap_disk(name, disk)
            yield

    def lose_history(self) -> Step:
        """Holds the ledger, so that no more disks are lost at once than the documents allow."""
        site, disk = self._site(), self.draw.choice(DISKS[1:])
        nodes = [f"{site}-gateway"]
        return Step([*nodes, "ledger"], partial(self.wiped, nodes, [f"archive/{site}"], disk), 1)

    def lose_database(self) -> Step:
        nodes, disk = self.rig.named("coordinator"), self.draw.choice(DISKS[1:])
        return Step([*nodes, "ledger"], partial(self.wiped, nodes, self.databases, disk))

    def lose_shard(self) -> Step:
        """Lasts long enough for the other worker to stand in."""
        name = self.draw.choice(self.rig.named("worker", SHARDED))
        fault = partial(self.draw.choice([self.rig.dead, self.rig.paused]), name)
        return Step(self.rig.named(site=SHARDED), fault, 18)

    def fail_over(self) -> Step:
        """Lasts long enough for the standby gateway to take part in jobs."""
        name = f"{self.rig.doubled}-gateway"
        fault, seconds = self.draw.choice([(self.rig.dead, 9), (self.rig.paused, 17)])
        return Step([name], partial(fault, name), seconds)

    def restart_sites(self) -> Step:
        names = self.draw.sample(self.rig.named("gateway"), 3)
        return Step(names, lambda: any(self.rig.restart(name) or time.sleep(1) for name in names))

    def back_up(self) -> Step:
        names = self.rig.named("gateway")
        disks = [*names, *self.databases, *(f"archive/{site}" for site in self.rig.sites)]
        return Step([*names, "ledger"], lambda: any(map(self.rig.keep_disk, disks)))


class Season:
    ANALYSTS, CORRECTED_TRAITS = Analysts, ("disease", "rare_disease", "height", HELD_TRAIT)

    def __init__(self, rig: Rig, seed: int, standby: bool, idle: IdleWorkers | None = None) -> None:
        self.rig, self.draw, self.standby, self.idle = rig, random.Random(seed), standby, idle
        self.faults, self.withdrawn = Faults(rig, seed, standby), []
        self.long_scans: list[str] = []
        self._people = (f"s2p{number}" for number in itertools.count(2))
        self.faults.back_up().fault()
        with self.changing("the start"):
            pass
        self.analysts = self.ANALYSTS(rig, seed)

    @contextmanager
    def changing(self, what: str) -> Iterator[None]:
        start = time.time() if (self.rig.folder / "inputs").exists() else 0
        yield
        change = {"what": what, "start": start, "end": time.time(), "withdrawn": self.withdrawn}
        inputs = self.rig.folder / "inputs"
        copy = inputs / f"{len(list(inputs.glob('*'))):02}"
        shutil.copytree(self.rig.data, copy)
        (copy / "change.json").write_text(json.dumps({**change, "groups": self.rig.groups}))

    def play(self, change: Callable[[], None], faults: int) -> None:
        print(time.strftime("%X"), change.__name__, flush=True)
        with ThreadPoolExecutor(1) as pool:
            striking = pool.submit(self.faults.run, faults)
            time.sleep(self.draw.uniform(2, 5))
            change()
            striking.result()

    def play_calmly(self, *changes: Callable[[], None]) -> None:
        """With no disk lost, the sites still have a null fit from before each change."""
        self._scan_to_its_end()
        for change in changes:
            print(time.strftime("%X"), change.__name__, "without faults", flush=True)
            change()
            self._scan_to_its_end()

    def _folder(self, site: str) -> Path:
        return self.rig.data / "sites" / site

    def _scan_to_its_end(self, *words: str) -> None:
        words = words or ("--pheno", "disease", *MODELS[0], "--region", "22")

        def completes() -> bool:
            (scan,) = self.analysts.submit(*words, "--request-key", f"at{time.time()}")
            self.analysts.follow(scan, self.draw)
            return (self.rig.client.status(scan) or {}).get("state") == "complete"

        until(completes, "a scan to complete", 2 * PATIENCE_S)

    def _list_withdrawals(self, people: list[str]) -> None:
        draft = self._folder(WITHDRAWING) / "draft"
        draft.write_text("".join(f"{person}\n" for person in people))
        draft.replace(draft.with_name("withdrawn.txt"))

    @contextmanager
    def _narrow_link(self) -> Iterator[None]:
        """Keeps scans from ending too soon on a fast machine."""
        link = self.rig.network.links[ABSENT]
        usual, link.bytes_per_s = link.bytes_per_s, LINK_BYTES_PER_S
        yield
        link.bytes_per_s = usual

    @contextmanager
    def _read_ahead(self) -> Iterator[list[str]]:
        """Yields long scans that wait for an absent site, once workers have read some ahead."""
        scans = self.analysts.submit_long_scans()

        def have_reads() -> bool:
            return all(any(self.idle.stored_bytes(site)) for site in (SHARDED, WITHDRAWING))

        with self._narrow_link():
            self.analysts.wait_for(scans, lambda scan: scan["published"] > 0, len(scans))
        with self.rig.dead(f"{ABSENT}-gateway"):
            left = [
                it["variants"] - it["published"] for it in map(self.rig.client.status, scans) if it
            ]
            until(have_reads, f"reads ahead, with {left} rows left", PATIENCE_S, interval_s=0.2)
            yield scans

    def withdraw_after_reading_ahead(self) -> None:
        with self._read_ahead():
            self.withdraw()
            are_dropped = lambda: not any(self.idle.stored_bytes(WITHDRAWING))
            until(are_dropped, "the withdrawal to drop the reads", PATIENCE_S, interval_s=0.1)

    def edit_after_reading_ahead(self) -> None:
        """The scans go on with what was read, while the edited values get designs of their own."""
        with self._read_ahead() as scans:
            self.rig.restart(f"{SHARDED}-gateway", f"{WITHDRAWING}-gateway")
            self.correct_phenotypes()
            self.rig.client.run("scan", "cancel", scans[0], timeout_s=PATIENCE_S)
            self.rig.client.resume(scans[0])
        self.long_scans = scans

    def play_with_a_crowd(self) -> None:
        """The faults begin once half of the crowd has been planned. One of its traits goes first,
        so that its people are approved once and not in each scan."""
        print(time.strftime("%X"), len(CROWD), "scans at once", flush=True)
        model = [*MODELS[1], "--region", CROWD_REGION]
        self._scan_to_its_end("--pheno", CROWD[0], *model)
        scans = self.analysts.submit("--pheno", *CROWD, *model, "--request-key", "crowd")
        with self._narrow_link():
            has_begun = lambda scan: scan["state"] not in ("queued", "held")
            self.analysts.wait_for(scans, has_begun, len(scans) // 2)
        self.rig.restart(self.rig.holder(scans[0]))
        self.faults.deal(self.faults.restart_sites(), self.faults.lose_database())
        with ThreadPoolExecutor(1) as pool:
            striking = pool.submit(self.faults.run, 2)
            for scan in self.draw.sample(scans, 5):
                self.rig.client.run("scan", "cancel", scan, timeout_s=PATIENCE_S)
            striking.result()
        self.analysts.stop()
        self.analysts.wait_for(scans, has_ended, len(scans))

    def withdraw(self) -> None:
        with self.changing("a withdrawal"):
            self.withdrawn = [*self.withdrawn, next(self._people), next(self._people)]
            self._list_withdrawals(self.withdrawn)

    def withdraw_and_lose_the_list(self) -> None:
        """A scan that completes after a withdrawal shows that the ledger has the withdrawal."""
        self.withdraw()
        self._scan_to_its_end()
        gateway = f"{WITHDRAWING}-gateway"
        with self.faults.holding(gateway, "ledger"):
            with self.faults.wiped([gateway], [f"archive/{WITHDRAWING}"], "empty"):
                self._list_withdrawals([])

    def forget(self) -> None:
        gateway = f"{WITHDRAWING}-gateway"
        person, *others = self.withdrawn
        words = ["withdrawals", "forget", "--gateway", self.rig.cluster.config(gateway), person]
        with self.faults.holding(gateway), self.changing("a forgotten withdrawal"):
            self._list_withdrawals(others)
            until(lambda: cofit(*words, check=False).returncode == 0, "forget", interval_s=1)
            self.withdrawn = others
            # A disk from before the decision may obey the entry again.
            for disk in (gateway, f"archive/{WITHDRAWING}"):
                self.rig.keep_disk(disk)

    def correct_phenotypes(self) -> None:
        """The file keeps its size, as it would if two people's values had been mixed up."""
        path = self._folder(EDITING) / "phenotypes.tsv"
        header, *rows = (line.split("\t") for line in path.read_text().splitlines())
        for column in map(header.index, self.CORRECTED_TRAITS):
            known = [row for row in rows if row[column] != "NA"]
            self.draw.shuffle(known)
            low = min(known, key=lambda row: float(row[column]))
            high = max(known, key=lambda row: float(row[column]))
            low[column], high[column] = high[column], low[column]
        draft = path.with_name("draft")
        draft.write_text("".join("\t".join(row) + "\n" for row in [header, *rows]))
        with self.changing("corrected phenotypes"):
            draft.replace(path)

    def replace_genotypes(self) -> None:
        """Forty people of the site with shards get each other's genotypes. Old disks stay old."""
        stem, new = self._folder(SHARDED) / "genotypes", self.rig.folder / "reordered"
        header, *people = stem.with_suffix(".psam").read_text().splitlines(keepends=True)
        new.write_text("".join([header, *people[:40][::-1], *people[40:]]))
        plink2("--pfile", stem, "--indiv-sort", "file", new, "--make-pgen", "--out", new)
        nodes = self.rig.named(site=SHARDED)
        with self.changing("new genotypes"):
            with self.faults.holding(*nodes), self.rig.dead(*nodes):
                new.with_suffix(".pgen").replace(stem.with_suffix(".pgen"))
                for name in nodes:
                    role = "--gateway" if name.endswith("gateway") else "--worker"
                    cofit("import", role, self.rig.cluster.config(name))
            self.freeze()

    def lose_a_site(self) -> None:
        """A site stays away until a scan has rows without its group."""
        client, words = self.rig.client, ["--pheno", "height", *MODELS[0], "--region", "22"]
        words += ["--site-timeout", "3s", "--on-site-loss", "reduce", "--request-key", "reduced"]
        with self.rig.dead(f"{ABSENT}-gateway"):
            (scan,) = self.analysts.submit(*words)
            has_rows = lambda: (client.status(scan) or {}).get("published")
            until(has_rows, "rows on fewer sites", 2 * PATIENCE_S, interval_s=0.5)
            client.export(scan)

    def freeze(self) -> None:
        words = ["freeze", "--variants", self.rig.cluster.state / "variants.tsv"]
        words += self.analysts.as_approver
        until(lambda: self.rig.client.run(*words).ok, "a freeze", 2 * PATIENCE_S, interval_s=1)

    def revoke(self) -> None:
        """An analyst is added, submits until he is refused, and goes on trying for a while."""
        state, client = self.rig.cluster.state, self.rig.client
        key = cofit("key", "new", state / "keys/ben.key").stdout.strip()
        profile = state / "ben.toml"
        profile.write_text(self.rig.cluster.profile.read_text().replace("analyst.key", "ben.key"))
        sign = ["--sign", state / "keys/approver.key"]

        def submit() -> bool:
            words = [*self.analysts.request(self.draw, traits=2), "--profile", profile]
            return client.run("scan", "submit", *words, timeout_s=5).ok

        client.run("charter", "add", state / "charter.toml", "--analyst", f"ben,{key}", *sign)
        until(submit, "the new analyst's scan", PATIENCE_S, interval_s=0.5)
        time.sleep(1)
        submit()
        client.run("charter", "revoke", state / "charter.toml", key, *sign)
        for _ in range(4):
            time.sleep(1)
            submit()

    def exchange_members(self) -> None:
        """One site joins and another leaves. Only the analysts disturb that."""
        rig = self.rig
        with self.changing("other members"), rig.fault("members change", rig.sites):
            (rig.folder / JOINING).rename(self._folder(JOINING))
            self._folder(LEAVING).rename(rig.folder / LEAVING)
            rig.keep_evidence()
            rig.cluster.up()
            status = rig.cluster.status()
            rig.groups, rig.nodes = status["groups"], {n["name"]: n for n in status["nodes"]}
            rig.sites = [site for group in rig.groups for site in group]
        self.faults = Faults(rig, self.draw.randrange(1 << 32), self.standby)
        for name in [*rig.named(site=JOINING), f"archive/{JOINING}"]:
            rig.keep_disk(name)

    def finish(self) -> None:
        print(time.strftime("%X"), "the faults have ended", flush=True)
        self.analysts.finish()
        self.analysts.leave_one_copy_of_each()
        dead = [node["name"] for node in self.rig.cluster.nodes(pid=None)]
        assert not dead, f"{dead} died unprovoked"
        # The last exports come from what the sites kept.
        with self.faults.wiped(self.rig.named("coordinator"), self.faults.databases, "empty"):
            pass
        until(lambda: self.rig.client.run("scan", "list").ok, "the ledger to be refilled")
        self.analysts.export_all()


def draw_data(folder: Path, seed: int) -> Path:
    data = draw_cohorts(folder / "data", seed, SITES, PEOPLE, VARIANTS)
    draw = np.random.default_rng(seed)
    for site in sorted((data / "sites").iterdir()):
        table = read_phenotypes(site)
        crowd = pd.DataFrame(draw.normal(size=(len(table), len(CROWD))).round(3), columns=CROWD)
        crowd[CROWD[::2]] = (crowd[CROWD[::2]] > 0.5).astype(int)
        write_phenotypes(site, table.join(crowd))
    (data / "sites" / JOINING).rename(folder / JOINING)
    table = read_phenotypes(data / "sites/site04")
    table.loc[3, HELD_TRAIT] = 300
    write_phenotypes(data / "sites/site04", table)
    return data


@contextmanager
def consortium(
    data: Path, standby: bool, fill_disks: bool, doubled: str | None = None
) -> Iterator[Rig]:
    options = {"standby": True} if standby else {"coordinators": 2}
    options |= {"small_disks": [f"{WITHDRAWING}-gateway"]} if fill_disks else {}
    with AuditedRig(data, data.parent, workers=2, **options) as rig, archives_of(rig):
        WatchedSite(rig.cluster, SHARDED, [[0, 2], [1, 2]])
        with ExitStack() as running:
            if doubled:
                rig.doubled, second = doubled, Standby(rig.cluster, doubled)
                running.callback(
                    shutil.copy, second.folder / "log", rig.record.folder / "logs/standby.log"
                )
                running.enter_context(second.running())
            yield rig


def run(folder: Path, seed: int, faults: int, standby: bool, fill_disks: bool) -> None:
    with consortium(draw_data(folder, seed), standby, fill_disks) as rig:
        idle = IdleWorkers(rig, [SHARDED, WITHDRAWING])
        season = Season(rig, seed, standby, idle)
        with repeating(idle.poll), ExitStack() as ending:
            ending.callback(season.analysts.stop)
            changes = [season.withdraw_after_reading_ahead, season.edit_after_reading_ahead]
            season.play_calmly(*changes, season.forget)
            season.lose_a_site()
            season.play(season.revoke, faults)
            season.analysts.wait_for(season.long_scans, has_ended, len(season.long_scans))
            changes = [season.withdraw_and_lose_the_list, season.correct_phenotypes]
            for change in [*changes, season.forget, season.replace_genotypes]:
                season.play(change, faults)
            season.exchange_members()
            season.play(season.freeze, faults)
            season.play_with_a_crowd()
        (rig.record.folder / "reads-ahead.json").write_text(json.dumps(idle.reads))
        season.finish()
