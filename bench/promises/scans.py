"""A season's record, read as scans, each with the inputs that it may have analysed."""

import copy
import json
import math
import zlib
from dataclasses import dataclass, replace
from functools import cache, partial
from itertools import dropwhile
from pathlib import Path

import pandas as pd
from faults.history import History, ScanHistory
from faults.record import Call, Record
from further_models import FurtherModel
from masks import with_pools
from oracle import Data, Model
from oracle.data import Site

LEVELS = ("0", "1")


class SeasonRecord(Record):
    """Shows all attempts at one request, and a study too, as one `scan submit`.

    The steps of stepwise searches, which nobody submitted, and fits are apart from each list's scans.
    The dry runs that `--by` makes are left out.
    """

    def calls(self) -> list[Call]:
        others, attempts = [], self.attempts()
        for call in super().calls():
            others += [] if call.words[1] == "submit" else [_with_steps_apart(call)]
        for calls in attempts.values():
            first = min(calls, key=lambda call: (not call.ok, call.end))
            others.append(replace(first, start=min(call.start for call in calls)))
        return others

    def export(self, name: str) -> bytes:
        """Leaves out the last three columns if they are the tests that follow a scan's rows."""
        content = super().export(name)
        if not content.partition(b"\n")[0].endswith(b"\tHET_Q\tHET_DF\tHET_P"):
            return content
        return b"\n".join(line.rsplit(b"\t", 3)[0] for line in content.splitlines())

    def attempts(self) -> dict[str, list[Call]]:
        found: dict[str, list[Call]] = {}
        for call in super().calls():
            if call.words[1] == "submit":
                key = call.option("--request-key") or call.option("--name")
                found.setdefault(key, []).append(_as_scans(call))
        return found


class SeasonHistory(History):
    def _analysis(self, submit: Call, trait: str) -> Model:
        options = {"coding": submit.option("--coding"), "case_freq": "--case-freq" in submit.words}
        options |= {"site_pcs": "--site-pcs" in submit.words}
        options |= {"polygenic": "--polygenic" in submit.words}
        trait, _, stratum = trait.partition(":")
        scan = super()._analysis(submit, trait)
        if stratum:
            scan = replace(scan, covar=tuple(it for it in scan.covar if it != "sex"))
        return FurtherModel(**vars(scan), **options, stratum=stratum or None)


def _with_steps_apart(call: Call) -> Call:
    if not (call.verb == "list" and call.ok):
        return call
    answer: dict[str, list[dict]] = {"scans": [], "steps": [], "fits": []}
    for scan in (scan for scan in call.answer["scans"] if not scan["dry_run"]):
        kind = (scan.get("name") or "").partition(" ")[0]
        answer[{"locus": "steps", "loci": "steps", "fit": "fits"}.get(kind, "scans")].append(scan)
    return replace(call, stdout=json.dumps(answer))


def _as_scans(call: Call) -> Call:
    """A stratum becomes a trait such as `height:sex=0`."""
    if call.words[0] == "study":
        traits = names = Path(call.words[2]).stem.split("+")
    elif "--by" in call.words:
        traits, names = [f"{call.traits[0]}:sex={level}" for level in LEVELS], LEVELS
    else:
        return call
    ids = [call.answer["scans"][name] for name in names] if call.ok else []
    options = dropwhile(lambda word: not word.startswith("--"), call.words[3:])
    words = ["scan", "submit", "--pheno", *traits, *options]
    return replace(call, words=words, stdout=json.dumps({"ids": ids}))


@dataclass(eq=False)
class Inputs:
    """The sites' files after one change. They are in force from `start`, and surely from `end`."""

    folder: Path
    what: str
    start: float
    end: float
    withdrawn: list[str]
    groups: list[list[str]]
    # When the next change was confirmed.
    replaced: float = math.inf

    def data(self, region: str | None = None) -> Data:
        return _data(self.folder, region)

    def may_be_those_of(self, scan: ScanHistory) -> bool:
        """They must have been in force at some time between its submission and its first row."""
        seen = [call.end for call, status in scan.statuses if status["published"]]
        return scan.submit.start < self.replaced and self.start < min(seen, default=math.inf)


# Inputs with the same genotypes share what was read of them, since that takes seconds.
_read: dict[tuple, Data] = {}


def _genotypes(folder: Path) -> tuple:
    return tuple(zlib.crc32(path.read_bytes()) for path in sorted(folder.glob("sites/*/*.pgen")))


@cache
def _table(site: Site) -> pd.DataFrame:
    header = (site.folder / "phenotypes.tsv").read_text().partition("\n")[0]
    return Site.phenotypes(site, header.split("\t")[1:])


def _phenotypes(site: Site, names: list[str]) -> pd.DataFrame:
    return _table(site)[names]


@cache
def _data(folder: Path, region: str | None) -> Data:
    if region is None:
        key = _genotypes(folder)
        data = copy.copy(_read.get(key) or with_pools(Data(folder)))
        assert data.listed, "the list is read here, so that all copies share it"
        _read[key], data.folder = data, folder
        data.sites = {name: copy.copy(site) for name, site in data.sites.items()}
        for name, site in data.sites.items():
            site.folder = folder / "sites" / name
            site.phenotypes = partial(_phenotypes, site)
        return data
    part, chromosomes = copy.copy(_data(folder, None)), region.split(",")
    listed = _data(folder, None).listed.items()
    part.listed = {variant: name for variant, name in listed if variant.chromosome in chromosomes}
    return part


def read_inputs(folder: Path) -> list[Inputs]:
    copies = sorted((folder / "inputs").iterdir())
    inputs = [Inputs(path, **json.loads((path / "change.json").read_text())) for path in copies]
    for earlier, later in zip(inputs, inputs[1:], strict=False):
        earlier.replaced = later.end
    return inputs
