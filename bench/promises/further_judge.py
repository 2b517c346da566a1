"""Checks the record of the season with the further models, gene tests, scores and fine-mapping."""

from collections import Counter
from collections.abc import Callable, Iterator

import analyses
import fits
import further_models
import masks
import offsets
import signals
from faults.history import Export, ScanHistory
from faults.record import Call
from judge import Judge
from oracle import Derived, Model, Report
from scans import Inputs
from season import SHARDED


class FurtherJudge(Judge):
    LONG_SCAN_THINNING = 3

    def own_checks(self) -> list[Callable[[], Iterator[str]]]:
        return [
            self.a_scan_has_one_set_of_offsets,
            self.a_repeated_search_gives_the_same_table,
            self.searches_give_the_pooled_signals,
            self.colocalisations_follow_from_the_pooled_signals,
            self.a_search_runs_each_step_once,
            self.changed_pools_have_no_row,
            self.masks_are_the_pooled_fit_of_their_rows_inputs,
            self.masks_are_whole_and_outlive_the_last_fault,
            self.fits_with_a_score_are_the_pooled_fit_of_their_time,
        ]

    def compare(self, scan: ScanHistory, inputs: Inputs, model: Model, rows: list[dict]) -> Report:
        data, unpublished = inputs.data(), self._changed_pools(inputs)
        if unpublished and self._may_have_lost_its_pools(inputs):
            pools = [line for line in scan.exports[-1][1].lines if "<POOL" in line]
            if all("\tWITHHELD\t" in line for line in pools):
                unpublished = {line.split("\t")[2] for line in pools}
        rows = [row for row in rows if row["ID"] not in unpublished]
        if model.site_pcs:
            data, model = further_models.with_site_pcs(data, model, inputs.withdrawn)
        data = Derived(data, model, withdrawn=inputs.withdrawn)
        if model.polygenic:
            kept = offsets.of_scan(self.record.folder, scan.id)
            return further_models.refit_polygenic(data, model, rows, kept)
        refit = further_models.refit_cox if model.model == "cox" else analyses.refit
        return refit(data, model, rows)

    def _changed_pools(self, inputs: Inputs) -> set[str]:
        """No site consents to rows of these."""
        return masks.changed_pools(self.inputs[0].data(), inputs.data())

    def _may_have_lost_its_pools(self, inputs: Inputs) -> bool:
        """A site that has lost its earlier pools counts all of them as changed."""
        is_loss = lambda it: "old disk" in it.what or "empty disk" in it.what
        return any(
            is_loss(it) and SHARDED in it.sites and it.start < inputs.end
            for it in self.history.faults
        )

    def rows_of_changed_pools(self, scan: ScanHistory, inputs: Inputs) -> Iterator[str]:
        changed = self._changed_pools(inputs)
        for line in (line for line in scan.exports[-1][1].published if "<POOL" in line):
            if (name := line.split("\t")[2]) in changed and "\tWITHHELD\t" not in line:
                yield f"{scan.id} has a row of {name}"

    def changed_pools_have_no_row(self) -> Iterator[str]:
        for scan in (scan for scan in self.history.scans if scan.exports):
            yield from self.rows_of_changed_pools(scan, self.fits[scan.id][0])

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
            for verb in ("loci", "coloc"):
                if len({call.export for call in scan.calls if call.verb == verb and call.ok}) > 1:
                    yield f"two tables of `scan {verb} {scan.id}` differ"

    def _rows(self, call: Call) -> list[dict]:
        table = Export(self.record.export(call.export))
        return [table.row(line) for line in table.lines]

    def _data(self, scan: ScanHistory) -> Derived:
        inputs = self.fits[scan.id][0]
        return Derived(inputs.data(), scan.analysis, withdrawn=inputs.withdrawn)

    def _is_before_a_change(self, call: Call, scan: ScanHistory) -> bool:
        return not any(self.fits[scan.id][0].start < it.start < call.end for it in self.inputs)

    def searches(self) -> Iterator[tuple[ScanHistory, list[dict]]]:
        """The tables of the searches whose steps must have analysed the inputs of their scan."""
        for scan in self.history.scans:
            for call in [call for call in scan.calls if call.verb == "loci" and call.ok][:1]:
                if self._is_before_a_change(call, scan):
                    yield scan, self._rows(call)

    def pooled_signals(self, scan: ScanHistory) -> list[signals.Evidence]:
        export = scan.exports[-1][1]
        estimates = [export.row(line) for line in export.lines if "\tOK\t" in line]
        return list(signals.expected(self._data(scan), scan.analysis, estimates))

    def wrong_signals(self, scan: ScanHistory, rows: list[dict]) -> Iterator[str]:
        wanted = [it.signal() for it in self.pooled_signals(scan)]
        if not signals.agree(found := list(signals.reported(rows)), wanted):
            yield f"{scan.id} has the signals {found}, not {wanted}"

    def searches_give_the_pooled_signals(self) -> Iterator[str]:
        for scan, rows in self.searches():
            yield from self.wrong_signals(scan, rows)

    def colocalisations(self) -> Iterator[tuple[list[ScanHistory], list[dict]]]:
        """The tables whose steps must have analysed the inputs of both scans."""
        scans = {scan.id: scan for scan in self.history.scans}
        calls = [call for call in self._calls("scan", "coloc") if call.ok]
        for call in {call.words[2]: call for call in reversed(calls)}.values():
            both = [scans[it] for it in call.words[2:4]]
            if all(self._is_before_a_change(call, scan) for scan in both):
                yield both, self._rows(call)

    def colocalisations_follow_from_the_pooled_signals(self) -> Iterator[str]:
        for both, rows in self.colocalisations():
            for problem in signals.wrong_pairs(rows, *map(self.pooled_signals, both)):
                yield f"{both[0].id} and {both[1].id}: {problem}"

    def mask_tables(self) -> Iterator[tuple[ScanHistory, list[dict]]]:
        for scan in self.history.scans:
            for call in [call for call in scan.calls if call.verb == "genes" and call.ok][:1]:
                yield scan, self._rows(call)

    def wrong_masks(self, scan: ScanHistory, rows: list[dict]) -> Iterator[str]:
        return masks.problems(self._data(scan), scan.analysis, rows, scan.exports[-1][1])

    def masks_are_the_pooled_fit_of_their_rows_inputs(self) -> Iterator[str]:
        """So an edit or a lost disk between a scan's rows and its masks changes no mask."""
        for scan, rows in self.mask_tables():
            yield from (f"{scan.id}: {problem}" for problem in self.wrong_masks(scan, rows))

    def masks_are_whole_and_outlive_the_last_fault(self) -> Iterator[str]:
        """Every table of a scan is the same, and so is that of any scan of the same inputs."""
        calm, names = max(fault.end for fault in self.history.faults), {}
        for scan, rows in self.mask_tables():
            fitted = [(row["GENE"], row["UNITS"]) for row in rows if row["BETA"] != "NA"]
            if names.setdefault((self.fits[scan.id][0], scan.analysis), fitted) != fitted:
                yield f"{scan.id} has other masks than an earlier scan of the same inputs"
        for scan in (scan for scan in self.history.scans if "--masks" in scan.submit.words):
            tables = [call for call in scan.calls if call.verb == "genes" and call.ok]
            if len({call.export for call in tables}) > 1:
                yield f"two tables of the masks of {scan.id} differ"
            is_due = tables or any(status["state"] == "complete" for _, status in scan.statuses)
            if is_due and not any(call.start > calm for call in tables):
                yield f"the masks of {scan.id} were not read at the end"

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
            searches = (call for call in scan.calls if call.verb in ("loci", "coloc"))
            late = [call for call in searches if changes and changes[0] < call.end]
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
