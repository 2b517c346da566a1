"""The load: analysts and an approver, who use only the command line and record every answer."""

import itertools
import random
import re
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from e2e.cluster import until
from e2e.settings import amend, settings_of
from faults.client import UNDER_WAY
from faults.record import Call
from faults.rig import Rig
from retiring import spoil_one_file

MODELS = [["--covar", "age,sex,PC1,PC2", "--site-intercepts"], ["--covar", "age,sex"]]
TRAITS = ["disease", "height", "rare_disease"]
# The trait with an outlier, whose every scan is held until an approver releases it.
HELD_TRAIT = "bmi"
REGIONS = ["21,22", "22", "20,21"]
ON_LOSS = [[], *(["--site-timeout", "3s", "--on-site-loss", what] for what in ("reduce", "refuse"))]
CODINGS = [[], [], ["--coding", "dominant"], ["--coding", "recessive"]]
# The traits of a data freeze, which are all submitted at once.
CROWD = [f"trait{number}" for number in range(200)]
CROWD_REGION = "21"
PATIENCE_S = 60
# How a hold says that it could expose a person.
FEW_PEOPLE = "This concerns under ten people"


def can_go_on(status: dict) -> bool:
    """A scan from before a change of members stays incomplete, and says to submit it again."""
    if status["state"] == "incomplete":
        return not re.search("submit (it|the scan) again", status["reason"])
    return status["state"] in (*UNDER_WAY, "held")


def is_of_few_people(status: dict) -> bool:
    """A study's approval covers such a hold only with `--few-people`."""
    return status["state"] == "held" and FEW_PEOPLE in status["reason"]


def has_ended(status: dict) -> bool:
    return not can_go_on(status)


class Analysts:
    """Each of them works in a thread until `stop`."""

    def __init__(self, rig: Rig, seed: int) -> None:
        self.rig, self.client, self._serial = rig, rig.client, itertools.count()
        self._stopped, self._few_people = threading.Event(), itertools.count()
        self.as_approver = ["--profile", rig.cluster.state / "approver.toml"]
        self._archives = [*map(Path, settings_of(rig.cluster.profile)["archives"])]
        # The last confirmed move of each scan that has had any, or None after one that failed.
        self._moves: dict[str, str | None] = {}
        listed = (rig.data / "variants.tsv").read_text().splitlines()[-4000:]
        self._names = [line.split("\t")[2] for line in listed]
        roles = self.roles()
        self._pool = ThreadPoolExecutor(len(roles))
        self._work = [
            self._pool.submit(self._repeat, role, random.Random(f"{seed}/{number}"))
            for number, role in enumerate(roles)
        ]

    def roles(self) -> list[Callable[[random.Random], None]]:
        roles = [self._scan, self._race, self._study, self._long_scan, self._look_up, self._approve]
        return [*roles, self._scan, self._scan, self._retire, self._strata]

    def stop(self) -> None:
        self._stopped.set()
        for work in self._work:
            work.result()

    def finish(self) -> None:
        """Once the faults have ended: lets every scan end, and exports it."""
        deadline = time.monotonic() + 2 * PATIENCE_S
        while time.monotonic() < deadline:
            if (scans := self._list()) is not None:
                unfinished = [scan for scan in scans if can_go_on(scan)]
                if not unfinished:
                    break
                self._release(unfinished)
            time.sleep(1)

    def leave_one_copy_of_each(self) -> None:
        """Ends every interrupted move by a recall, and then deletes the recalled scans' files.
        A retired scan keeps either the approver's files or the sites', in turn."""
        of_sites = [*(self.rig.cluster.state / "retired").iterdir()]
        amend(self.rig.cluster.profile, archives=[*self._archives, *of_sites])
        for number, (scan, move) in enumerate(self._moves.items()):
            if move is None:
                until(lambda scan=scan: self._move("recall", scan), "a recall", 2 * PATIENCE_S, 1)
            lost = [self._archives, of_sites][number % 2]
            lost = lost if move == "retire" else [*self._archives, *of_sites]
            for path in (path for it in lost for path in it.glob(f"{scan}-*")):
                path.unlink()

    def export_all(self) -> None:
        def export(scan: dict) -> None:
            self.client.status(scan["id"])
            if scan["published"]:
                self.client.export(scan["id"])

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(export, self._list() or []))

    def request(self, draw: random.Random, traits: int = 1) -> list:
        chosen = draw.sample(TRAITS, traits)
        what = ["--pheno", *chosen, *draw.choice(MODELS + MODELS[:1])]
        what += draw.choice(CODINGS) if traits == 1 else []
        what += ["--case-freq"] if chosen == ["disease"] else []
        return [*what, "--region", draw.choice(REGIONS), *draw.choice(ON_LOSS), *self._key()]

    def submit(self, *words: object) -> list[str]:
        """Repeats the command until it is confirmed, as its request key allows."""
        for _ in range(20):
            call = self.client.run("scan", "submit", *words, timeout_s=PATIENCE_S)
            if call.ok:
                return call.accepted
            time.sleep(1)
        return []

    def submit_long_scans(self) -> list[str]:
        """A logistic and a linear scan of every variant, which workers can read ahead."""
        requests = (["disease", "--case-freq"], ["height", "--heterogeneity"])
        asked = (self.submit("--pheno", *words, *MODELS[0], *self._key()) for words in requests)
        return [scan for scans in asked for scan in scans]

    def wait_for(self, scans: list[str], holds: Callable[[dict], bool], count: int) -> None:
        """Waits until `holds` is true of the status of so many of these scans. After `stop`, it
        approves them in the approver's place."""

        def are_enough() -> bool:
            listed = [scan for scan in self._list() or [] if scan["id"] in scans]
            if self._stopped.is_set():
                self._release([scan for scan in listed if scan["state"] == "held"])
            return sum(map(holds, listed)) >= count

        until(are_enough, f"{count} scans", 5 * PATIENCE_S, interval_s=0.5)

    def follow(self, scan: str, draw: random.Random, pace_s: float = 0.5) -> None:
        """Watches a scan until it ends or patience does, and exports it on the way."""
        exported, deadline = 0, time.monotonic() + PATIENCE_S
        while (
            not self._stopped.wait(pace_s * draw.uniform(0.5, 1.5)) and time.monotonic() < deadline
        ):
            if status := self.client.status(scan, PATIENCE_S):
                ended = not can_go_on(status)
                if status["published"] > exported and (ended or draw.random() < 0.5):
                    exported = status["published"]
                    self.client.export(scan, PATIENCE_S)
                if ended:
                    return

    def _key(self) -> list[str]:
        return ["--request-key", f"k{next(self._serial)}"]

    def _repeat(self, role: Callable[[random.Random], None], draw: random.Random) -> None:
        while not self._stopped.wait(draw.uniform(0.2, 1.5)):
            role(draw)

    def _scan(self, draw: random.Random) -> None:
        """One scan, of which some are cancelled and then resumed."""
        for scan in self.submit(*self.request(draw)):
            if draw.random() < 0.25:
                self.client.run("scan", "cancel", scan, timeout_s=PATIENCE_S)
                time.sleep(1)
                self.client.status(scan, PATIENCE_S)
                self.client.resume(scan)
            self.follow(scan, draw)

    def _race(self, draw: random.Random) -> None:
        """Three traits, sent twice. The first command's link stalls, and the second goes round."""
        words = self.request(draw, traits=3)
        with ThreadPoolExecutor(2) as pool:
            first = pool.submit(self.submit, *words)
            time.sleep(draw.uniform(0, 0.1))
            with self.rig.cut([None], [draw.choice(self.rig.named("coordinator"))]):
                second = pool.submit(self.submit, *words)
                time.sleep(draw.uniform(0, 1))
        for scan in dict.fromkeys(first.result() + second.result()):
            self.follow(scan, draw)

    def _study(self, draw: random.Random) -> None:
        """The table's file is named after its traits, so that the record says what was asked."""
        traits, name = [draw.choice(TRAITS), HELD_TRAIT], f"study{next(self._serial)}"
        table = self.rig.folder / f"{'+'.join(traits)}.tsv"
        table.write_text("name\tpheno\n" + "".join(f"{trait}\t{trait}\n" for trait in traits))
        words = ["study", "submit", table, "--name", name, *MODELS[0], "--region", "22"]
        while not (call := self.client.run(*words, timeout_s=PATIENCE_S)).ok:
            if self._stopped.wait(1):
                return
        self.client.run("study", "wait", name, timeout_s=10)
        for scan in call.answer["scans"].values():
            self.follow(scan, draw)
        self._stopped.wait(5)

    def _strata(self, draw: random.Random) -> None:
        """Both tables are asked for at once, when they must be refused, and after the scans."""
        name = f"strata{next(self._serial)}"
        words = ["--pheno", draw.choice(TRAITS[:2]), *MODELS[1], "--site-intercepts"]
        words += ["--region", "22", "--by", "sex", "--name", name]
        while not (call := self.client.run("scan", "submit", *words, timeout_s=PATIENCE_S)).ok:
            if self._stopped.wait(1):
                return
        for scans in ([], call.answer["scans"].values()):
            for scan in scans:
                self.follow(scan, draw)
            for verb in ("compare", "meta"):
                self.rig.record.add(self._ask_for_table([verb, "--study", name], PATIENCE_S))
        self._stopped.wait(10)

    def _long_scan(self, draw: random.Random) -> None:
        """Every variant, so that jobs have several batches. The approver's pass has no other."""
        words = ["--pheno", draw.choice(TRAITS[:2]), *MODELS[0], *self._key(), *self.as_approver]
        for scan in self.submit(*words):
            self.follow(scan, draw, pace_s=4)
        self._stopped.wait(15)

    def _ask_for_table(self, words: list, patience_s: float, option: str = "--out") -> Call:
        """Records the table that this `option` names."""
        with tempfile.TemporaryDirectory() as folder:
            out = Path(folder, "rows.tsv")
            files = {"--out": Path(folder, "other.tsv"), option: out}
            call = self.client._call([*words, *sum(files.items(), ())], patience_s)
            call.export = self.rig.record.add_export(out.read_bytes()) if call.ok else None
        return call

    def _look_up(self, draw: random.Random) -> None:
        names, wanted = self.rig.folder / "names.txt", draw.sample(self._names, 20)
        names.write_text("\n".join(wanted))
        call = self._ask_for_table(["lookup", names], PATIENCE_S)
        call.words += ["--variants", ",".join(wanted)]
        self.rig.record.add(call)
        self._stopped.wait(3)

    def _retire(self, draw: random.Random) -> None:
        """Moves a complete scan, and exports it. One of two verified files may be spoilt first."""
        complete = [scan["id"] for scan in self._list() or [] if scan["state"] == "complete"]
        if not complete:
            return
        scan = draw.choice([*self._moves] if self._moves and draw.random() < 0.6 else complete)
        if self._moves.get(scan) == "retire" and draw.random() < 0.5:
            spoil_one_file(self._archives, scan, draw)
        verb = draw.choice(["retire", "recall"]) if scan in self._moves else "retire"
        self._move(verb, scan, draw.choice([draw.uniform(0.05, 1), *[PATIENCE_S] * 3]))
        self._stopped.wait(draw.uniform(0, 4))
        self.client.status(scan, PATIENCE_S)
        self.client.export(scan, PATIENCE_S)

    def _move(self, verb: str, scan: str, patience_s: float = PATIENCE_S) -> bool:
        call = self.client.run("ledger", verb, scan, *self.as_approver, timeout_s=patience_s)
        self._moves[scan] = verb if call.ok else None
        return call.ok

    def _approve(self, _: random.Random) -> None:
        self._release(self._list() or [])

    def _list(self) -> list[dict] | None:
        call = self.client.run("scan", "list", timeout_s=PATIENCE_S)
        return [it for it in call.answer["scans"] if not it["dry_run"]] if call.ok else None

    def _run_as_approver(self, *words: object) -> Call:
        return self.client.run(*words, *self.as_approver, timeout_s=PATIENCE_S)

    def _release(self, scans: list[dict]) -> None:
        for scan in filter(can_go_on, scans):
            if scan["state"] == "incomplete":
                profile = self.rig.cluster.state / f"{scan['analyst']}.toml"
                if not self.client.run("scan", "resume", scan["id"], "--profile", profile).ok:
                    # Its analyst may have been revoked since it stopped.
                    self._run_as_approver("scan", "resume", scan["id"])
            elif scan["state"] == "held" and scan.get("study"):
                self._release_in_study(scan)
            elif scan["state"] == "held":
                self._run_as_approver("scan", "approve", scan["id"], "--reason", "agreed")

    def _release_in_study(self, scan: dict) -> None:
        """Always tries the plain approval first. Only a hold that says so then gets one that names
        few people, which is in turn the scan's own and the study's."""
        study = scan["study"]["name"]
        self._run_as_approver("study", "status", study)
        self._run_as_approver("study", "approve", study, "--reason", "agreed")
        if is_of_few_people(scan):
            ways = [("scan", "approve", scan["id"]), ("study", "approve", study, "--few-people")]
            self._run_as_approver(*ways[next(self._few_people) % 2], "--reason", "agreed")
