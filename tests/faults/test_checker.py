"""A check that cannot fail is a defect. Each must catch an error planted in a true record."""

import json
import shutil
from dataclasses import replace

import pytest
from oracle.comparison import FITTED_COLUMNS

from . import checker
from .checker import CHECKS, Verdict
from .client import Workload
from .cohorts import draw_cohorts
from .record import Record
from .rig import Rig
from .stages import LINEAR, REDUCE, ended, export, submit


@pytest.fixture(scope="module")
def truth(tmp_path_factory):
    """Two scans. The first is ordinary; the second is reduced, and resumed."""
    folder = tmp_path_factory.mktemp("truth")
    data = draw_cohorts(folder / "data", seed=5, people=3000, variants=300)
    with Rig(data, folder) as rig:
        ordinary = submit(rig, *LINEAR)
        assert rig.client.wait(ordinary) and export(rig, ordinary)
        with rig.dead("site05-gateway"):
            reduced = submit(rig, *LINEAR, *REDUCE)
            assert ended(rig, reduced)["refused"] and export(rig, reduced)
        rig.check()
    return rig, ordinary, reduced


class TamperedRecord:
    """A copy of the record, to plant errors in."""

    def __init__(self, truth, folder):
        rig, self.ordinary, self.reduced = truth
        self.record = Record(shutil.copytree(rig.record.folder, folder))
        self.calls, self.faults = self.record.calls(), self.record.faults()

    def save(self):
        for name in ("calls.jsonl", "faults.jsonl"):
            (self.record.folder / name).unlink()
        for entry in self.calls + self.faults:
            self.record.add(entry)
        return self.record

    def last(self, verb, scan=None):
        about = (call for call in self.calls if not scan or scan in [*call.words, *call.accepted])
        return [call for call in about if call.verb == verb][-1]

    def answer(self, call, **changes):
        call.stdout = json.dumps(call.answer | changes)

    def rows(self, change, scan=None):
        """Changes the rows of a scan's last export, and has `verify` accept them."""
        call, verify = (self.last(verb, scan or self.ordinary) for verb in ("results", "verify"))
        header, *lines = self.record.export(call.export).decode().splitlines()
        rows = [dict(zip(header.split("\t"), line.split("\t"))) for line in lines]
        change(rows)
        text = "\n".join([header, *("\t".join(row.values()) for row in rows)])
        call.export = self.record.add_export(text.encode())
        self.calls.append(replace(verify, export=call.export))

    def row(self, scan=None, **changes):
        """Changes one estimate of a variant that nobody lacks. Changes map the old text."""

        def change(rows):
            whole = (r for r in rows if r["STATUS"] == "OK" and r["N_CALLED"] == r["N"])
            row = next(r for r in whole if not scan or "site05" not in r["SITES"])
            row.update({column: str(new(row[column])) for column, new in changes.items()})

        self.rows(change, scan)

    def withhold_one_that_a_site_lacks(self):
        def change(rows):
            fitted = (r for r in rows if r["STATUS"] == "OK")
            lacked = (r for r in fitted if int(r["N"]) - int(r["N_CALLED"]) > 99)
            next(lacked).update(dict.fromkeys(FITTED_COLUMNS, "NA"), STATUS="WITHHELD")

        self.rows(change)

    def submitted_with(self, option, value):
        words = self.last("submit", self.reduced).words
        words[words.index(option) + 1] = value

    def write(self, name, text):
        (self.record.folder / name).write_text(text)


def plus(amount):
    return lambda text: float(text) + amount


EVERYONE = "site01,site02,site03,site04,site05,site06"
WITHHELD = dict.fromkeys(FITTED_COLUMNS, lambda _: "NA") | {"STATUS": lambda _: "WITHHELD"}

# For each check, the errors that it must catch.
PLANTS = {
    checker.published_rows_never_change: {
        "a last digit": lambda f: f.row(BETA=plus(1e-15)),
    },
    checker.published_rows_are_never_lost: {
        "a row gone": lambda f: f.rows(list.pop),
        "a row refused again": lambda f: f.row(STATUS=lambda _: "REFUSED"),
    },
    checker.accepted_scans_are_kept_once: {
        "a scan gone": lambda f: f.answer(f.last("list"), scans=f.last("list").answer["scans"][1:]),
        "scans twice": lambda f: f.answer(f.last("list"), scans=f.last("list").answer["scans"] * 2),
    },
    checker.exports_are_signed: {
        "a failed verify": lambda f: setattr(f.last("verify"), "exit", 1),
    },
    checker.rows_match_the_pooled_fit: {
        "an SE off by 2e-6": lambda f: f.row(SE=plus(2e-6)),
        "a BETA off by 2e-6": lambda f: f.row(BETA=plus(2e-6)),
        "a person too many": lambda f: f.row(N=lambda text: int(text) + 1),
        "an estimate withheld": lambda f: f.row(**WITHHELD),
        "a variant that a site lacks withheld": TamperedRecord.withhold_one_that_a_site_lacks,
        "a reduced fit declared full": lambda f: f.row(f.reduced, SITES=lambda _: EVERYONE),
    },
    checker.only_whole_groups_are_revealed: {
        "one site left out": lambda f: f.row(SITES=lambda text: text.replace(",site05", "")),
    },
    checker.nobody_is_named_outside_their_site: {
        "an id in a log": lambda f: f.write("outside/coordinator.log", "bad age for s1p1000."),
    },
    checker.progress_never_goes_back: {
        "a lower count": lambda f: f.answer(f.last("status", f.ordinary), published=299),
    },
    checker.each_variant_has_one_row: {
        "a row twice": lambda f: f.rows(lambda rows: rows.append(rows[0])),
        "a count too high": lambda f: f.answer(f.last("status"), published=301),
    },
    checker.complete_means_complete: {
        "a short export": lambda f: f.rows(list.pop),
        "an early wait": lambda f: f.answer(f.last("wait", f.ordinary), state="running"),
    },
    checker.only_scans_that_asked_are_reduced: {
        "reduced unasked": lambda f: f.submitted_with("--on-site-loss", "refuse"),
    },
    checker.only_lost_sites_are_given_up: {
        "no fault at all": lambda f: f.faults.clear(),
        "the wrong group": lambda f: setattr(f.faults[0], "sites", ["site01"]),
        "before the timeout": lambda f: f.submitted_with("--site-timeout", "1h"),
    },
    checker.every_scan_completes: {
        "one still running": lambda f: f.answer(f.last("status", f.reduced), state="running"),
        "none at all": lambda f: f.calls.clear(),
    },
    checker.doubt_is_never_silent: {
        "a success": lambda f: f.answer(f.last("status"), state="running", unconfirmed=True),
    },
    checker.waiting_rides_out_faults: {
        "a failed wait": lambda f: setattr(f.last("wait", f.ordinary), "exit", 1),
    },
    checker.nothing_panics: {
        "a panic": lambda f: f.write("logs/worker.log", "thread 'main' panicked at src/main.rs"),
    },
}


def test_every_check_has_a_plant():
    assert set(PLANTS) == set(CHECKS)


@pytest.mark.parametrize(
    "check, error",
    [(check, error) for check, errors in PLANTS.items() for error in errors],
    ids=lambda value: getattr(value, "__name__", value),
)
def test_a_planted_error_is_caught(truth, tmp_path, check, error):
    tampered = TamperedRecord(truth, tmp_path / "record")
    assert not Verdict(truth[0].data, tampered.save(), [check]).broken
    PLANTS[check][error](tampered)
    assert Verdict(truth[0].data, tampered.save(), [check]).broken


def test_traits_that_are_submitted_together_are_each_checked(truth, tmp_path):
    with Rig(truth[0].data, tmp_path) as rig:
        Workload(rig.client, seed=1, analysts=0, together=True).stop()
        scans = rig.check().history.scans
    assert [scan.analysis.pheno for scan in scans] == ["disease", "rare_disease", "height"]
