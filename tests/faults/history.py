"""A record, sorted by scan."""

import sys
from dataclasses import dataclass, field
from functools import cached_property

from oracle import Scan

from .record import Call

SECONDS = {"s": 1, "m": 60, "h": 3600}


class Export:
    """One results file. Rows stay lines of text, so equal means equal to the last digit."""

    def __init__(self, content: bytes):
        header, *lines = content.decode().splitlines()
        self.columns = header.split("\t")
        self.lines = [sys.intern(line) for line in lines]
        self.refused = frozenset(line for line in self.lines if "\tREFUSED\t" in line)
        self.published = frozenset(self.lines) - self.refused

    def row(self, line):
        return dict(zip(self.columns, line.split("\t")))

    @cached_property
    def site_sets(self):
        column = self.columns.index("SITES")
        return {line.split("\t")[column] for line in self.published}


def variant_of(line):
    return ":".join(line.split("\t", 5)[:5])


@dataclass
class ScanHistory:
    id: str
    submit: Call
    analysis: Scan
    # The later commands that named it, in the order in which they ended.
    calls: list = field(default_factory=list)
    exports: list = field(default_factory=list)  # (call, Export)
    statuses: list = field(default_factory=list)  # (call, answer)

    @property
    def may_reduce(self):
        return self.submit.option("--on-site-loss") == "reduce"

    @property
    def timeout_s(self):
        text = self.submit.option("--site-timeout", "6h")
        return float(text[:-1]) * SECONDS[text[-1]]


class History:
    def __init__(self, record):
        self.folder, self.faults = record.folder, record.faults()
        self.calls = sorted(record.calls(), key=lambda call: call.end)
        setup = record.setup()
        self.groups, self.min_carriers = setup["groups"], setup["min_carriers"]
        self.sites = {site for group in self.groups for site in group}
        # What the pooled fit has found so far.
        self.refitted, self.worst_error = 0, 0.0

        submits = (call for call in self.calls if call.verb == "submit" and call.ok)
        self.scans = [
            ScanHistory(scan, submit, self._analysis(submit, trait))
            for submit in submits
            for scan, trait in zip(submit.accepted, submit.traits, strict=True)
        ]
        invited = [set(scan.analysis.sites) for scan in self.scans if scan.analysis.sites]
        self.uninvited = {site for sites in invited for site in self.sites - sites}
        exports = {name: Export(record.export(name)) for name in self._export_names()}
        for scan in self.scans:
            scan.calls = [call for call in self.calls if scan.id in call.words]
            for call in scan.calls:
                if call.verb == "results" and call.ok:
                    scan.exports.append((call, exports[call.export]))
                elif call.verb in ("status", "wait") and call.shows_status:
                    scan.statuses.append((call, call.answer))

    def summary(self):
        exports = [(scan, export) for scan in self.scans for _, export in scan.exports]
        reduced = {s.id for s, e in exports if e.site_sets - {",".join(sorted(self.sites))}}
        refused = {scan.id for scan, export in exports if export.refused}
        return (
            f"{self.folder}: {len(self.faults)} faults; {len(self.calls)} commands, of which "
            f"{sum(not call.ok for call in self.calls)} failed; {len(self.scans)} scans, of which "
            f"{len(reduced)} had reduced rows and {len(refused)} refused rows; {len(exports)} "
            f"exports of {sum(len(export.lines) for _, export in exports)} rows; "
            f"{self.refitted} distinct rows refitted, worst error {self.worst_error:.1e}"
        )

    def _export_names(self):
        return {call.export for call in self.calls if call.export}

    def _analysis(self, submit, trait):
        covariates, sites = submit.option("--covar"), submit.option("--sites")
        return Scan(
            trait,
            tuple(covariates.split(",")) if covariates else (),
            submit.option("--model"),
            "--site-intercepts" in submit.words,
            tuple(sites.split(",")) if sites else None,
            self.min_carriers,
            tuple(map(tuple, self.groups)),
            needs_voters=True,
        )
