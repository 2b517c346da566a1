"""Analysts at work. They use only the `cofit` command, and record all that they send and get.

    cd tests && python3 -m faults.client PROFILE RECORD --seconds 300

Needs nothing but Python 3.11, so it runs beside any consortium made by `cofit synth`.
"""

import argparse
import itertools
import os
import random
import subprocess
import tempfile
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from e2e.cluster import COFIT, HANG_TIMEOUT_S, with_intercepts_stated

from .record import Call, Record

ANALYSES = [
    ["--pheno", "disease", "--covar", "age,sex,PC1,PC2", "--site-intercepts"],
    ["--pheno", "height", "--covar", "age,sex,PC1,PC2", "--site-intercepts"],
    ["--pheno", "disease", "--covar", "age,sex"],
]
# Submitted in one command, so that the sites take their batches together.
TOGETHER = ["--pheno", "disease", "rare_disease", "height", "--covar", "age,sex,PC1,PC2"]
UNDER_WAY = ("queued", "running")


class Client:
    """Single commands. None of them raises if it fails: failures are part of the record."""

    def __init__(self, profile, record, program=COFIT, timeout_s=HANG_TIMEOUT_S):
        self.profile, self.record = profile, record
        self.program, self.timeout_s = program, timeout_s
        self._running, self._closed = set(), False

    def _call(self, words, timeout_s=None):
        words = [*map(str, with_intercepts_stated(words, self.program)), "--json"]
        start = time.time()
        process = subprocess.Popen(
            [self.program, *words],
            env={**os.environ, "COFIT_PROFILE": str(self.profile)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self._running.add(process)
        try:
            output = process.communicate(timeout=timeout_s or self.timeout_s)
            code = process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            output, code = process.communicate(), None
        self._running.discard(process)
        return Call(words, start, time.time(), None if self._closed else code, *output)

    def run(self, *words, timeout_s=None):
        call = self._call(words, timeout_s)
        self.record.add(call)
        return call

    def close(self):
        """Ends the commands that are still waiting."""
        self._closed = True
        for process in list(self._running):
            process.kill()

    def submit(self, *arguments):
        call = self.run("scan", "submit", *arguments)
        return call.answer["id"] if call.ok else None

    def status(self, scan, timeout_s=None):
        call = self.run("scan", "status", scan, timeout_s=timeout_s)
        return call.answer if call.shows_status else None

    def wait(self, scan, timeout_s=None):
        return self.run("scan", "wait", scan, timeout_s=timeout_s).ok

    def resume(self, scan):
        return self.run("scan", "resume", scan).ok

    def export(self, scan, timeout_s=None):
        """Exports and verifies what is published. Returns the export's name in the record."""
        with tempfile.TemporaryDirectory() as folder:
            out = Path(folder) / "results.tsv"
            call = self._call(["scan", "results", scan, "--out", out], timeout_s)
            if call.ok:
                call.export = self.record.add_export(out.read_bytes())
                self.record.add_sidecar(scan, call.export, Path(f"{out}.provenance.json"))
        self.record.add(call)
        if call.ok:
            self.verify(scan, call.export)
        return call.export

    def verify(self, scan, export):
        """Checks that an export is whole by its sidecar, and that the ledger has its rows."""
        with tempfile.TemporaryDirectory() as folder:
            (file := Path(folder) / "results.tsv").write_bytes(self.record.export(export))
            Path(f"{file}.provenance.json").symlink_to(self.record.sidecar_path(scan, export))
            call = self._call(words := ["verify", file, "--scan", scan])
            if call.ok:
                call = self._call([*words, "--online", "--filtered"])
        call.export = export
        self.record.add(call)
        return call.ok

    def finish(self):
        """Once every fault has ended: finishes every scan, and asks for everything once more."""
        calls = self.record.calls()
        for scan in (scan for call in calls for scan in call.accepted):
            if not self.wait(scan) and self.resume(scan):
                self.wait(scan)
            self.status(scan)
            self.export(scan)
        verified = {(c.option("--scan"), c.export): c.ok for c in calls if c.verb == "verify"}
        for (scan, export), ok in verified.items():
            if not ok:
                self.verify(scan, export)
        self.run("scan", "list")


class Workload:
    """Several analysts, each with one scan in flight at all times, until `stop`. With `together`,
    one more submits three traits at a time. All use one key."""

    def __init__(
        self, client, seed, analysts=3, short_timeout_s=10, look_every_s=1.0, together=False
    ):
        self.client, self.short_timeout_s, self.look_every_s = client, short_timeout_s, look_every_s
        self._stopped = threading.Event()
        self._pool = ThreadPoolExecutor(analysts + 1)
        self._analysts = [
            self._pool.submit(self._work, number, random.Random(f"{seed}/{number}"))
            for number in range(analysts)
        ]
        if together:
            self._analysts.append(self._pool.submit(self._work_together, random.Random(seed)))

    def stop(self):
        self._stopped.set()
        for analyst in self._analysts:
            analyst.result()
        self._pool.shutdown()

    def _on_loss(self, number):
        short = ["--site-timeout", f"{self.short_timeout_s}s", "--on-site-loss"]
        return [[], [*short, "reduce"], [*short, "refuse"]][number % 3]

    def _work(self, number, draw):
        while not self._stopped.is_set():
            if scan := self.client.submit(*draw.choice(ANALYSES), *self._on_loss(number)):
                self._follow(scan, draw)
            else:
                self._stopped.wait(self.look_every_s)

    def _work_together(self, draw):
        for turn in itertools.count(1):
            words = ["scan", "submit", *TOGETHER, "--site-intercepts", *self._on_loss(turn)]
            scans = self.client.run(*words).accepted
            with ThreadPoolExecutor(len(scans) + 1) as pool:
                list(pool.map(self._follow, scans, [random.Random(draw.random()) for _ in scans]))
            if self._stopped.wait(self.look_every_s):
                return

    def _follow(self, scan, draw):
        threading.Thread(target=self.client.wait, args=[scan], daemon=True).start()
        exported = None
        while not self._stopped.wait(self.look_every_s * draw.uniform(0.5, 1.5)):
            if not (status := self.client.status(scan)):
                continue
            progress = (status["published"], status["refused"])
            ended = status["state"] not in UNDER_WAY
            if ended or draw.random() < (0.1 if progress == exported else 0.5):
                exported = progress if self.client.export(scan) else None
            if status["state"] == "incomplete":
                self.client.resume(scan)
            elif ended:
                return


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("profile", type=Path, help="the analyst's profile")
    parser.add_argument("record", type=Path, help="the folder to write")
    parser.add_argument("--seconds", type=float, default=300, help="how long to submit scans for")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--analysts", type=int, default=3)
    parser.add_argument("--together", action="store_true", help="also submit three traits at once")
    parser.add_argument("--short-timeout", type=int, default=10, metavar="SECONDS")
    parser.add_argument("--look-every", type=float, default=1, metavar="SECONDS")
    options = parser.parse_args()

    charter_path = options.profile.parent / tomllib.loads(options.profile.read_text())["charter"]
    charter = tomllib.loads(charter_path.read_text())
    record = Record.create(options.record, charter["groups"], charter["rules"]["min_carriers"])
    client = Client(options.profile, record)
    pace = (options.short_timeout, options.look_every)
    workload = Workload(client, options.seed, options.analysts, *pace, options.together)
    time.sleep(options.seconds)
    workload.stop()
    client.finish()
    client.close()


if __name__ == "__main__":
    main()
