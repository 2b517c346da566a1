"""Errors planted in a true record. A check that misses its error shows nothing."""

import copy
import json
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import fits
import retiring
import signals
import strata
from analysts import FEW_PEOPLE, is_of_few_people
from faults import checker
from faults.history import Export, ScanHistory
from further_judge import FurtherJudge
from judge import Judge


def caught(judge: Judge) -> dict[str, bool]:
    """Each error is planted in the first scan that was exported twice and has right rows."""
    scan = next(
        scan
        for scan in judge.history.scans
        if len(scan.exports) > 1 and scan.submit.option("--region") and not judge.fits[scan.id][1]
    )
    earlier = scan.exports[0][1]
    estimate = next(
        line
        for line in earlier.lines
        if "\tOK\t" in line and int(earlier.row(line)["ID"].removeprefix("syn")) % judge.stride == 0
    )
    row = earlier.row(estimate)
    beta = float(row["BETA"]) + 3e-6
    wrong = "\t".join({**row, "BETA": repr(beta), "Z": repr(beta / float(row["SE"]))}.values())
    lost, changed = (
        _with_last_export(scan, estimate, None),
        _with_last_export(scan, estimate, wrong),
    )

    def is_seen(check: Callable, planted: ScanHistory) -> bool:
        history = copy.copy(judge.history)
        history.scans = [planted]
        return any(check(history, None))

    def moved(after: str) -> bool:
        """The scan's rows, as if it had been submitted after a later change."""
        start = next(inputs.end for inputs in judge.inputs if inputs.what == after) + 0.001
        late = replace(scan, submit=replace(scan.submit, start=start), statuses=[])
        return bool(judge.best_fit(late)[1])

    tests = ((one, row) for one, rows in judge.leads for row in rows if row["HET_Q"] != "NA")
    raised = ((one, {**row, "HET_Q": str(float(row["HET_Q"]) + 1)}) for one, row in tests)

    is_refuted = partial(_is_refuted, judge)
    return {
        **_caught_in_approvals(judge),
        "a forgotten retirement": any(map(_is_caught_without_archives, judge.history.scans)),
        "one stratum for the other": is_refuted("--by", _with_model(stratum="sex=0")),
        "exchanged strata in a comparison": any(
            any(strata.problems(call.verb, table, exports[::-1]))
            for call, table, exports in judge.tables_of_strata()
        ),
        "a HET_Q that is 1 off": any(any(judge.wrong_tests(one, [row])) for one, row in raised),
        "recessive rows for dominant ones": is_refuted("recessive", _with_model(coding="dominant")),
        "the frequency of controls for that of cases": is_refuted("--case-freq", _swap_frequencies),
        "a lost row": is_seen(checker.published_rows_are_never_lost, lost),
        "a changed row": is_seen(checker.published_rows_never_change, changed),
        "a lost scan": is_seen(checker.accepted_scans_are_kept_once, replace(scan, id="lost")),
        "a BETA that is 3e-6 off": bool(judge.best_fit(changed)[1]),
        "rows of the inputs before new genotypes": moved("new genotypes"),
    }


def caught_in_further_models(judge: FurtherJudge) -> dict[str, bool]:
    is_refuted, searches = partial(_is_refuted, judge), judge.searches()
    *_, (call, table, _) = judge.fit_tables()
    old = next(it for it in judge.inputs if it.what == "corrected phenotypes")
    exchanged = (
        signals.wrong_pairs(
            [{**row, "PP_H3": row["PP_H4"]} for row in rows], *map(judge.pooled_signals, both)
        )
        for both, rows in judge.colocalisations()
    )
    shortened = (
        judge.wrong_masks(scan, [{**row, "UNITS": row["UNITS"].split(",", 1)[-1]} for row in rows])
        for scan, rows in judge.mask_tables()
    )
    return {
        "a row of a changed pool": any(
            any(judge.rows_of_changed_pools(scan, judge.inputs[-1]))
            for scan, _ in judge.mask_tables()
        ),
        "PP_H4 for PP_H3": any(map(any, exchanged)),
        "a mask with a further unit": any(map(any, shortened)),
        "a fit of the earlier genotypes": not fits.is_pooled_fit(
            table, call.option("--pheno"), old
        ),
        "a lost signal": any(any(judge.wrong_signals(one, rows[:-1])) for one, rows in searches),
        "rows with PCs for plain ones": is_refuted("--site-pcs", _with_model(site_pcs=False)),
        "rows with offsets for plain ones": is_refuted("--polygenic", _with_model(polygenic=False)),
        "a Cox fit with a further covariate": is_refuted("cox", _with_model(covar=("age",))),
    }


def _caught_in_approvals(judge: Judge) -> dict[str, bool]:
    few = [(c, it) for c, held in judge.plain_approvals() for it in held if is_of_few_people(it)]
    signed = ((replace(c, stdout=json.dumps({"approved": [it["id"]]})), it) for c, it in few)
    unsaid = ((c, {**it, "reason": it["reason"].replace(FEW_PEOPLE, "")}) for c, it in few)
    return {
        name: any(any(judge.wrong_approvals(call, [scan])) for call, scan in planted)
        for name, planted in [
            ("a plain approval of a few people", signed),
            ("a hold that does not say that it concerns a few people", unsaid),
        ]
    }


def _is_caught_without_archives(scan: ScanHistory) -> bool:
    statuses = [(call, {**status, "archives": []}) for call, status in scan.statuses]
    return any(retiring.wrong_places(replace(scan, statuses=statuses)))


def _is_refuted(judge: Judge, option: str, change: Callable[[ScanHistory], ScanHistory]) -> bool:
    scans = (one for one in judge.history.scans if option in one.submit.words and one.exports)
    return any(judge.best_fit(change(one))[1] for one in scans if not judge.fits[one.id][1])


def _with_model(**options: object) -> Callable[[ScanHistory], ScanHistory]:
    return lambda scan: replace(scan, analysis=replace(scan.analysis, **options))


def _swap_frequencies(scan: ScanHistory) -> ScanHistory:
    call, export = scan.exports[-1]
    lines = ("{0}\t{2}\t{1}".format(*line.rsplit("\t", 2)) for line in export.lines)
    edited = Export("\n".join(["\t".join(export.columns), *lines]).encode())
    return replace(scan, exports=[(call, edited)])


def _with_last_export(scan: ScanHistory, line: str, instead: str | None) -> ScanHistory:
    call, export = scan.exports[-1]
    lines = filter(None, (instead if other == line else other for other in export.lines))
    edited = Export("\n".join(["\t".join(export.columns), *lines]).encode())
    return replace(scan, exports=[*scan.exports[:-1], (call, edited)])
