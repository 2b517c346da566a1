"""Checks a season's record. Each check yields what is wrong."""

import copy
import math
import multiprocessing
import re
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial
from itertools import islice
from pathlib import Path

import analyses
import retiring
import strata
from analysts import CROWD, HELD_TRAIT, can_go_on, is_of_few_people
from faults import audit, checker
from faults.history import Export, ScanHistory
from faults.record import Call, Record
from oracle import Derived, Model, Report
from scans import Inputs, SeasonHistory, SeasonRecord, read_inputs

# The usual checks that hold whatever changes, for the whole record and for each scan's own inputs.
OF_THE_RECORD = [
    checker.published_rows_never_change,
    checker.published_rows_are_never_lost,
    checker.accepted_scans_are_kept_once,
    checker.exports_are_signed,
    checker.nobody_is_named_outside_their_site,
    checker.progress_never_goes_back,
    checker.nothing_panics,
    audit.no_round_is_uploaded_twice,
]
OF_EACH_SCAN = [
    checker.only_whole_groups_are_revealed,
    checker.each_variant_has_one_row,
    checker.complete_means_complete,
    checker.only_scans_that_asked_are_reduced,
    checker.only_lost_sites_are_given_up,
]
# How long a coordinator may take to read its amended charter.
AMENDMENT_DELAY_S = 3
REFITTING_PROCESSES = 4


class Judge:
    # A scan of every variant, or one of the crowd, has its rows refitted this much more sparsely.
    LONG_SCAN_THINNING = 8

    def __init__(self, folder: Path, stride: int) -> None:
        self.record, self.stride = SeasonRecord(folder / "record"), stride
        self.history, self.inputs = SeasonHistory(self.record), read_inputs(folder)
        self.attempts = self.record.attempts()
        self._matched: dict[tuple, set[str]] = {}
        # For each scan, the inputs that its rows fit best, and how they differ from that fit.
        self.fits = dict(self._fit_all())
        self.leads = list(self.tested_leads())

    def problems(self) -> dict[str, list[str]]:
        data = self.inputs[0].data()
        checks: dict[str, Callable[[], Iterator[str]]] = {
            **{check.__name__: partial(check, self.history, data) for check in OF_THE_RECORD},
            **{check.__name__: partial(self._of_each_scan, check) for check in OF_EACH_SCAN},
        }
        for check in (
            self.rows_match_the_pooled_fit_of_their_time,
            self.scans_of_the_same_inputs_agree,
            self.a_request_gives_one_set_of_scans,
            self.confirmed_decisions_stay,
            self.only_changes_end_scans,
            self.every_row_outlives_the_last_fault,
            *self.own_checks(),
        ):
            checks[check.__name__] = check
        return {name: list(check()) for name, check in checks.items()}

    def own_checks(self) -> list[Callable[[], Iterator[str]]]:
        """The checks of what only this season's analysts do."""
        return [
            self.leads_have_the_right_tests,
            self.look_ups_give_the_published_rows,
            self.held_scans_wait_for_an_approver,
            self.only_few_people_need_their_own_approval,
            self.a_revoked_key_is_refused,
            self.confirmed_moves_to_and_from_archives_stay,
            self.tables_of_strata_follow_from_their_rows,
        ]

    def summary(self) -> str:
        history = self.history
        states = Counter(scan.statuses[-1][1]["state"] for scan in history.scans if scan.statuses)
        return (
            f"{len(history.faults)} faults, {len(self.inputs) - 1} changes of inputs, "
            f"{len(history.calls)} commands, {len(history.scans)} scans {dict(states)}, "
            f"{sum(len(scan.exports) for scan in history.scans)} exports; "
            f"{history.refitted} rows refitted, worst error {history.worst_error:.1e}"
        )

    def _of_each_scan(self, check: Callable) -> Iterator[str]:
        for scan in self.history.scans:
            inputs, alone = self.fits[scan.id][0], copy.copy(self.history)
            alone.scans, alone.groups = [scan], inputs.groups
            if check is checker.only_lost_sites_are_given_up:
                # Other members end a scan at once, and its remaining rows are then refused.
                regrouped = (i for i in self.inputs if i.groups != inputs.groups)
                until = min(
                    (i.start for i in regrouped if scan.submit.start < i.end), default=math.inf
                )
                alone.scans = [replace(scan, exports=[x for x in scan.exports if x[0].end < until])]
            if scan.analysis.stratum:
                # A cohort of women is in no fit of men.
                alone.groups = strata.groups_with_people(inputs, scan.analysis.stratum)
            alone.sites = {site for group in alone.groups for site in group}
            yield from check(alone, inputs.data(scan.submit.option("--region")))

    def _fit_all(self) -> Iterator[tuple[str, tuple[Inputs, list[str]]]]:
        """Forked processes inherit the judge and its data. Each takes all scans of one analysis."""
        _forked[:] = [self, *(inputs.data() for inputs in self.inputs)]
        models = dict.fromkeys(scan.analysis for scan in self.history.scans)
        with multiprocessing.get_context("fork").Pool(REFITTING_PROCESSES) as pool:
            for fits, refitted, worst in pool.imap(_fit_scans_of, models):
                self.history.refitted += refitted
                self.history.worst_error = max(self.history.worst_error, worst)
                yield from ((scan, (self.inputs[at], problems)) for scan, at, problems in fits)

    def best_fit(self, scan: ScanHistory) -> tuple[Inputs, list[str]]:
        fits = []
        for inputs in reversed([inputs for inputs in self.inputs if inputs.may_be_those_of(scan)]):
            fits.append((inputs, self._refit(scan, inputs)))
            if not fits[-1][1]:
                break
        return min(fits, key=lambda fit: len(fit[1]))

    def _refit(self, scan: ScanHistory, inputs: Inputs) -> list[str]:
        """Refits every so many variants, and more of those that maximum likelihood did not fit."""
        if not scan.exports:
            return []
        export = scan.exports[-1][1]
        is_thinned = scan.analysis.pheno in CROWD or not scan.submit.option("--region")
        stride = self.stride * (self.LONG_SCAN_THINNING if is_thinned else 1)
        analysis = replace(scan.analysis, groups=tuple(map(tuple, inputs.groups)))
        matched = self._matched.setdefault((inputs, analysis), set())

        def is_chosen(line: str) -> bool:
            # Every pool is refitted.
            name = line.split("\t", 3)[2]
            number = int(name.removeprefix("syn")) if name.startswith("syn") else 0
            return number % (max(stride // 4, 1) if "\tLOGF\t" in line else stride) == 0

        lines = [line for line in export.lines if line in export.published and is_chosen(line)]
        if not (rows := [export.row(line) for line in lines if line not in matched]):
            return []
        report = self.compare(scan, inputs, analysis, rows)
        if not report.problems:
            matched.update(lines)
            self.history.refitted += len(rows)
            self.history.worst_error = max(self.history.worst_error, report.worst)
        return report.problems

    def compare(self, scan: ScanHistory, inputs: Inputs, model: Model, rows: list[dict]) -> Report:
        data = Derived(inputs.data(), model, withdrawn=inputs.withdrawn)
        return analyses.refit(data, model, rows)

    def rows_match_the_pooled_fit_of_their_time(self) -> Iterator[str]:
        """So a withdrawal is obeyed, no stale null fit is reused, and no scan mixes two inputs."""
        for scan, (inputs, problems) in self.fits.items():
            if problems:
                yield f"{scan}, after {inputs.what}: {len(problems)} rows, such as {problems[0]}"

    def scans_of_the_same_inputs_agree(self) -> Iterator[str]:
        """This covers the rows that are not refitted: each estimate is within 1e-6 of one truth."""
        by_model: dict[tuple, dict[tuple, tuple[str, float, float]]] = {}
        for scan in (scan for scan in self.history.scans if scan.exports):
            export, inputs = scan.exports[-1][1], self.fits[scan.id][0]
            first = by_model.setdefault((inputs, replace(scan.analysis, case_freq=False)), {})
            for row in (export.row(line) for line in export.published if "\tOK\t" in line):
                key = (row["ID"], row["SITES"])
                beta, se = float(row["BETA"]), float(row["SE"])
                other, other_beta, other_se = first.setdefault(key, (scan.id, beta, se))
                if max(abs(beta - other_beta), abs(se - other_se)) > 2e-6:
                    yield f"{scan.id} and {other} differ at {row['ID']}"

    def tested_leads(self) -> Iterator[tuple[ScanHistory, list[dict]]]:
        """Each export that has tests of heterogeneity, as its significant and its tested rows."""
        for scan in (scan for scan in self.history.scans if "--heterogeneity" in scan.submit.words):
            for name in {call.export for call, _ in scan.exports}:
                export = Export(Record.export(self.record, name))
                if "HET_Q" in export.columns:
                    rows = (export.row(line) for line in export.lines if "\tOK\t" in line)
                    yield scan, [r for r in rows if r["HET_Q"] != "NA" or float(r["LOG10P"]) > 7]

    def wrong_tests(self, scan: ScanHistory, rows: list[dict]) -> Iterator[str]:
        inputs = self.fits[scan.id][0]
        data = Derived(inputs.data(), scan.analysis, withdrawn=inputs.withdrawn)
        return analyses.heterogeneity_problems(data, scan.analysis, rows)

    def leads_have_the_right_tests(self) -> Iterator[str]:
        for scan, rows in self.leads:
            yield from (f"{scan.id}: {problem}" for problem in self.wrong_tests(scan, rows))

    def a_request_gives_one_set_of_scans(self) -> Iterator[str]:
        for key, calls in self.attempts.items():
            if len(answers := {tuple(call.accepted) for call in calls if call.ok}) > 1:
                yield f"{key} gave {answers}"

    def look_ups(self) -> Iterator[tuple[Call, Export]]:
        for call in (call for call in self.history.calls if call.verb == "lookup" and call.ok):
            yield call, Export(self.record.export(call.export))

    def look_ups_give_the_published_rows(self) -> Iterator[str]:
        """Each row is one that the last export has, and none of an earlier export is missing,
        unless its scan may have been retired and the command has said that some are."""
        scans = {scan.id: scan for scan in self.history.scans if scan.exports}
        names: dict[Export, set[str]] = {}
        for call, table in self.look_ups():
            found, wanted = set(), set(call.option("--variants").split(","))
            for scan, _, _, line in (line.split("\t", 3) for line in table.published):
                found.add((scan, line.split("\t", 3)[2]))
                if scan not in scans:
                    continue
                last, row = scans[scan].exports[-1][1], table.row(f"\t\t\t{line}")
                if "\t".join(row[name] for name in last.columns) not in last.published:
                    yield f"the look-up at {call.start:.1f} has a row that {scan} lacks: {line}"
            for scan in scans.values():
                if retiring.is_retired(scan, call) is not False and "retired" in call.stderr:
                    continue
                for export in [e for c, e in scan.exports if c.end < call.start][-1:]:
                    if export not in names:
                        names[export] = {line.split("\t", 3)[2] for line in export.published}
                    if lost := [n for n in wanted & names[export] if (scan.id, n) not in found]:
                        yield f"the look-up at {call.start:.1f} lacks {lost} of {scan.id}"

    def tables_of_strata(self) -> Iterator[tuple[Call, Export, list[Export]]]:
        for call in (c for c in self.history.calls if c.verb in ("compare", "meta") and c.ok):
            name = call.option("--study")
            scans = [scan for scan in self.history.scans if scan.submit.option("--name") == name]
            exports = [scan.exports[-1][1] for scan in scans if scan.exports]
            yield call, Export(self.record.export(call.export)), exports

    def tables_of_strata_follow_from_their_rows(self) -> Iterator[str]:
        for call, table, exports in self.tables_of_strata():
            for problem in islice(strata.problems(call.verb, table, exports), 1):
                yield f"{' '.join(call.words[:3])}: {problem}"

    def _calls(self, *words: str) -> list[Call]:
        return [call for call in self.history.calls if call.words[: len(words)] == [*words]]

    def held_scans_wait_for_an_approver(self) -> Iterator[str]:
        """An earlier scan's approval also counts, if the status names it and no value has changed."""
        held = {scan.id: scan for scan in self.history.scans if scan.analysis.pheno == HELD_TRAIT}
        edits = [inputs.start for inputs in self.inputs if inputs.what == "corrected phenotypes"]

        def version(scan: str) -> int:
            return sum(start <= self.fits[scan][0].start for start in edits)

        for scan in held.values():
            for call, status in scan.statuses:
                named = re.findall(r"for scan (\w+)", " ".join(status["approvals"]))
                covers = [scan.id, *(it for it in named if version(it) == version(scan.id))]
                studies = [held[it].submit.option("--name") for it in covers]
                approvals = [c for name in studies for c in self._calls("study", "approve", name)]
                approvals += [c for it in covers for c in self._calls("scan", "approve", it)]
                if status["published"] and not any(c.start < call.end for c in approvals):
                    yield f"{scan.id} has rows that nobody had approved"

    def plain_approvals(self) -> Iterator[tuple[Call, list[dict]]]:
        """Each answered `study approve` without `--few-people`, with the held scans that its
        approver had just been shown."""
        for call in self._calls("study", "approve"):
            shown = [c for c in self._calls("study", "status", call.words[2]) if c.end < call.start]
            shown = [c for c in shown if c.stdout]
            if call.stdout and shown and "--few-people" not in call.words:
                scans = max(shown, key=lambda c: c.end).answer["scans"]
                yield call, [scan for scan in scans if scan["state"] == "held"]

    def wrong_approvals(self, call: Call, held: list[dict]) -> Iterator[str]:
        refused = call.stderr.partition("could expose under ten people")[2]
        for scan in held:
            if is_of_few_people(scan) and scan["id"] in call.answer["approved"]:
                yield f"{scan['id']} was approved at {call.start:.1f} without naming its few people"
            elif not is_of_few_people(scan) and scan["id"] in refused:
                yield f"{scan['id']} needed --few-people, which its hold did not say"

    def only_few_people_need_their_own_approval(self) -> Iterator[str]:
        """A study's plain approval leaves out exactly the holds that were shown as such."""
        approvals = list(self.plain_approvals())
        if not any(is_of_few_people(scan) for _, held in approvals for scan in held):
            yield "no plain approval met a hold of a few people"
        for call, held in approvals:
            yield from self.wrong_approvals(call, held)

    def confirmed_decisions_stay(self) -> Iterator[str]:
        """An approval that was shown stays, and a cancel does until somebody resumes the scan."""
        for scan in self.history.scans:
            resumes = self._calls("scan", "resume", scan.id)
            cancels = [call for call in self._calls("scan", "cancel", scan.id) if call.ok]
            for call, status in scan.statuses:
                earlier = (s for c, s in scan.statuses if c.end < call.start)
                if any(len(s["approvals"]) > len(status["approvals"]) for s in earlier):
                    yield f"{scan.id} has lost an approval at {call.start:.1f}"
                if any(resume.start < call.end for resume in resumes):
                    continue
                for cancel in (cancel for cancel in cancels if cancel.end < call.start):
                    if cancel.answer["state"] == "cancelled" != status["state"]:
                        yield f"{scan.id} was cancelled, but is {status['state']}"

    def confirmed_moves_to_and_from_archives_stay(self) -> Iterator[str]:
        if not any(call.ok for call in self._calls("ledger", "recall")):
            yield "no scan was recalled"
        for scan in self.history.scans:
            yield from retiring.wrong_places(scan)

    def every_row_outlives_the_last_fault(self) -> Iterator[str]:
        """The last fault empties the databases, and an export that then fails loses rows too."""
        calm = max(fault.end for fault in self.history.faults)
        for scan in self.history.scans:
            has_rows = scan.exports or any(status["published"] for _, status in scan.statuses)
            if has_rows and not any(call.start > calm for call, _ in scan.exports):
                failed = [call.stderr for call in scan.calls if call.verb == "results"][-1:]
                yield f"{scan.id} was not exported at the end: {failed}"

    def a_revoked_key_is_refused(self) -> Iterator[str]:
        (revocation,) = self._calls("charter", "revoke")
        calls = [call for calls in self.attempts.values() for call in calls if _is_bens(call)]
        late = [call for call in calls if call.start > revocation.end + AMENDMENT_DELAY_S]
        if not (revocation.ok and late):
            yield f"the revocation was not tried: {revocation.stderr}"
        yield from (f"{call.accepted} were accepted afterwards" for call in late if call.ok)

    def only_changes_end_scans(self) -> Iterator[str]:
        """Faults cost only time. A change ends the scans that are under way, or a revocation."""
        for scan in self.history.scans:
            last = scan.statuses[-1][1] if scan.statuses else {"state": "unknown"}
            ending = (last["state"], last.get("reason"))
            seen = (c.end for c, s in scan.statuses if (s["state"], s["reason"]) == ending)
            ended = min(seen, default=0)
            changed = any(scan.submit.start < i.end and i.start < ended for i in self.inputs[1:])
            stopped = _is_bens(scan.submit) or self._calls("scan", "cancel", scan.id)
            if last["state"] == "complete":
                if not scan.exports or len(scan.exports[-1][1].published) != last["variants"]:
                    yield f"{scan.id} was never exported whole"
            elif can_go_on(last) or not (stopped if last["state"] == "cancelled" else changed):
                yield f"{scan.id} ended as {last['state']}: {last.get('reason')}"


_forked: list = []


def _fit_scans_of(model: Model) -> tuple[list[tuple[str, int, list[str]]], int, float]:
    judge, history, fits = _forked[0], _forked[0].history, []
    history.refitted = 0
    for scan in (scan for scan in history.scans if scan.analysis == model):
        inputs, problems = judge.best_fit(scan)
        fits.append((scan.id, judge.inputs.index(inputs), problems))
    return fits, history.refitted, history.worst_error


def _is_bens(call: Call) -> bool:
    return call.option("--profile", "").endswith("ben.toml")
