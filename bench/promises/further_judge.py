"""Checks the record of the season with site PCs, offsets, Cox regression and stepwise searches."""

from collections import Counter
from collections.abc import Callable, Iterator

import analyses
import fits
import further_models
import offsets
import signals
from faults.history import Export, ScanHistory
from faults.record import Call
from judge import Judge
from oracle import Derived, Model, Report
from scans import Inputs


class FurtherJudge(Judge):
    LONG_SCAN_THINNING = 3

    def own_checks(self) -> list[Callable[[], Iterator[str]]]:
        return [
            self.a_scan_has_one_set_of_offsets,
            self.a_repeated_search_gives_the_same_table,
            self.searches_give_the_pooled_signals,
            self.a_search_runs_each_step_once,
            self.fits_with_a_score_are_the_pooled_fit_of_their_time,
        ]

    def compare(self, scan: ScanHistory, inputs: Inputs, model: Model, rows: list[dict]) -> Report:
        data = inputs.data()
        if model.site_pcs:
            data, model = further_models.with_site_pcs(data, model, inputs.withdrawn)
        data = Derived(data, model, withdrawn=inputs.withdrawn)
        if model.polygenic:
            kept = offsets.of_scan(self.record.folder, scan.id)
            return further_models.refit_polygenic(data, model, rows, kept)
        refit = further_models.refit_cox if model.model == "cox" else analyses.refit
        return refit(data, model, rows)

    def a_scan_has_one_set_of_offsets(self) -> Iterator[str]:
        """So a site that has lost its offsets fits the very same again. Only a change of the
        inputs before the scan's first row, which has it admitted again, may give it new ones."""
        for scan in (s for s in self.history.scans if s.analysis.polygenic and s.exports):
            used = self.fits[scan.id][0]
            possible = [it for it in self.inputs if it.may_be_those_of(scan)]
            first_row = min(call.end for call, status in scan.statuses if status["published"])
            for site, paths in offsets.versions(self.record.folder, scan.id).items():
                is_changed = 1 < len(paths) <= possible.index(used) + 1 and (
                    used.start < offsets.first_seen(paths[-1]) < first_row
                )
                if len(paths) != 1 and not is_changed:
                    yield f"{scan.id} had {len(paths)} sets of offsets at {site}"

    def a_repeated_search_gives_the_same_table(self) -> Iterator[str]:
        for scan in self.history.scans:
            if len({call.export for call in scan.calls if call.verb == "loci" and call.ok}) > 1:
                yield f"two searches of {scan.id} differ"

    def searches(self) -> Iterator[tuple[ScanHistory, list[dict]]]:
        """The tables of the searches whose steps must have analysed the inputs of their scan."""
        for scan in self.history.scans:
            for call in [call for call in scan.calls if call.verb == "loci" and call.ok][:1]:
                if not any(self.fits[scan.id][0].start < it.start < call.end for it in self.inputs):
                    table = Export(self.record.export(call.export))
                    yield scan, [table.row(line) for line in table.lines]

    def wrong_signals(self, scan: ScanHistory, rows: list[dict]) -> Iterator[str]:
        inputs, export = self.fits[scan.id][0], scan.exports[-1][1]
        data = Derived(inputs.data(), scan.analysis, withdrawn=inputs.withdrawn)
        estimates = [export.row(line) for line in export.lines if "\tOK\t" in line]
        wanted = list(signals.expected(data, scan.analysis, estimates))
        if not signals.agree(found := list(signals.reported(rows)), wanted):
            yield f"{scan.id} has the signals {found}, not {wanted}"

    def searches_give_the_pooled_signals(self) -> Iterator[str]:
        for scan, rows in self.searches():
            yield from self.wrong_signals(scan, rows)

    def a_search_runs_each_step_once(self) -> Iterator[str]:
        """A command that meets changed data may scan the loci once, to learn whether people have
        withdrawn. Only then do its steps run again, on fewer people."""
        last = [call for call in self._calls("scan", "list") if call.ok][-1]
        steps = (it for it in last.answer["steps"] if it["state"] not in ("failed", "refused"))
        counts = Counter((it["name"], it["model"], it["people"]) for it in steps)
        scans = {scan.id: scan for scan in self.history.scans}
        for (name, model, _), count in counts.items():
            scan = scans[name.split()[-1]]
            changes = [it.start for it in self.inputs if scan.submit.start < it.end]
            late = [c for c in scan.calls if c.verb == "loci" and changes and changes[0] < c.end]
            if count > (len(late) if name.startswith("loci") else 1):
                yield f"{name} ran {count} times: {model}"

    def fit_tables(self) -> Iterator[tuple[Call, Export, list[Inputs]]]:
        """Each comes with the inputs that were in force since its key was first used."""
        calls = self._calls("fit")
        for call in (call for call in calls if call.ok):
            key = call.option("--request-key")
            start = min(it.start for it in calls if it.option("--request-key") == key)
            possible = [it for it in self.inputs if start < it.replaced and it.start < call.end]
            yield call, Export(self.record.export(call.export)), possible

    def fits_with_a_score_are_the_pooled_fit_of_their_time(self) -> Iterator[str]:
        """So no site keeps a score beyond its genotypes."""
        for call, table, possible in self.fit_tables():
            if not any(fits.is_pooled_fit(table, call.option("--pheno"), it) for it in possible):
                yield f"the fit at {call.start:.1f} is {table.lines}"
