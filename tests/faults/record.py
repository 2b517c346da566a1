"""What happened in one run, as a folder. Times are Unix seconds.

setup.json      the privacy groups and `min_carriers`
reversed.json   the variants that the freeze's vote set aside at each site, before any fault
calls.jsonl     each command of a client: words, start, end, exit, stdout, stderr, export
faults.jsonl    each fault: what, start, end, and the sites that it may have kept from working
exports/        each distinct export, named by its digest
logs/           the sites' logs
outside/        whatever is kept outside the sites: coordinators' logs, an embedded ledger
"""

import gzip
import hashlib
import json
import threading
from dataclasses import asdict, dataclass
from itertools import takewhile
from pathlib import Path
from typing import Optional


@dataclass
class Call:
    words: list
    start: float
    end: float
    # None if the client gave up waiting.
    exit: Optional[int]
    stdout: str
    stderr: str
    # The export that this command wrote or verified.
    export: Optional[str] = None

    @property
    def verb(self):
        return self.words[1] if self.words[0] == "scan" else self.words[0]

    @property
    def shows_status(self):
        """Whether a status command has printed one, as it also does without the sites."""
        return self.ok or bool((self.answer or {}).get("unconfirmed"))

    @property
    def ok(self):
        return self.exit == 0

    @property
    def answer(self):
        return json.loads(self.stdout)

    def option(self, name, default=None):
        return self.words[self.words.index(name) + 1] if name in self.words else default

    @property
    def traits(self):
        """What a `submit` asked for: one scan of each."""
        after = self.words[self.words.index("--pheno") + 1 :]
        return list(takewhile(lambda word: not word.startswith("--"), after))

    @property
    def accepted(self):
        """The ids that a `submit` printed, in the order of its traits."""
        if self.verb != "submit" or not self.ok:
            return []
        return self.answer["ids"] if len(self.traits) > 1 else [self.answer["id"]]


@dataclass
class Fault:
    what: str
    start: float
    end: float
    sites: list


class Record:
    def __init__(self, folder):
        self.folder = Path(folder)
        self._lock = threading.Lock()

    @classmethod
    def create(cls, folder, groups, min_carriers):
        record = cls(folder)
        for name in ("exports", "logs", "outside"):
            (record.folder / name).mkdir(parents=True)
        setup = {"groups": groups, "min_carriers": min_carriers}
        (record.folder / "setup.json").write_text(json.dumps(setup))
        return record

    def add(self, entry):
        name = {Call: "calls.jsonl", Fault: "faults.jsonl"}[type(entry)]
        with self._lock, open(self.folder / name, "a") as file:
            print(json.dumps(asdict(entry)), file=file)

    def add_export(self, content: bytes):
        name = hashlib.sha256(content).hexdigest()[:16]
        with self._lock:
            if not self._export_path(name).exists():
                self._export_path(name).write_bytes(gzip.compress(content, compresslevel=1))
        return name

    def add_sidecar(self, scan, export, source):
        with self._lock:
            if not (path := self.sidecar_path(scan, export)).exists():
                path.write_bytes(source.read_bytes())

    def sidecar_path(self, scan, export):
        return self.folder.resolve() / "exports" / f"{export}.{scan}.json"

    def note_reversed(self, by_site):
        (self.folder / "reversed.json").write_text(json.dumps(by_site))

    def reversed(self):
        path = self.folder / "reversed.json"
        return json.loads(path.read_text()) if path.exists() else {}

    def setup(self):
        return json.loads((self.folder / "setup.json").read_text())

    def calls(self):
        return [Call(**fields) for fields in self._lines("calls.jsonl")]

    def faults(self):
        return [Fault(**fields) for fields in self._lines("faults.jsonl")]

    def export(self, name):
        return gzip.decompress(self._export_path(name).read_bytes())

    def _export_path(self, name):
        return self.folder / "exports" / f"{name}.tsv.gz"

    def _lines(self, name):
        path = self.folder / name
        with self._lock:
            lines = path.read_text().splitlines() if path.exists() else []
        return [json.loads(line) for line in lines]
