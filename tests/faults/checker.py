"""Checks a record against the promises. It reads the record and the input data, and nothing else.

    cd tests && python -m faults.checker DATA RECORD

Each check yields what is wrong. A command that failed or timed out promised nothing, but whatever
a command did answer must hold from then on. The data are those of `cofit synth`, in which every
site analyses somebody, so that a row's SITES is its site set.
"""

import re
import sys
from collections import Counter, defaultdict
from itertools import islice

from oracle import Data, Variant, compare
from oracle.comparison import FITTED_COLUMNS

from .history import History, variant_of
from .record import Record

# Promise 1: published results are never lost or changed.


def published_rows_never_change(history, data):
    for scan in history.scans:
        lines = set().union(*(export.published for _, export in scan.exports))
        for variant, count in Counter(map(variant_of, lines)).items():
            if count > 1:
                yield f"{scan.id}: {variant} was published in {count} forms"


def published_rows_are_never_lost(history, data):
    for scan in history.scans:
        for call, export in scan.exports:
            for earlier in {e for c, e in scan.exports if c.end < call.start}:
                if lost := earlier.published - export.published:
                    yield f"{scan.id}: the export at {call.start:.1f} has lost {len(lost)} rows"


def accepted_scans_are_kept_once(history, data):
    submits = [call for call in history.calls if call.verb == "submit"]
    for call in (call for call in history.calls if call.verb == "list" and call.ok):
        listed = [scan["id"] for scan in call.answer["scans"]]
        for scan in history.scans:
            if scan.submit.end < call.start and scan.id not in listed:
                yield f"{scan.id} was accepted, but is not listed at {call.start:.1f}"
        if len(listed) > sum(len(submit.traits) for submit in submits if submit.start < call.end):
            yield f"{len(listed)} scans are listed at {call.start:.1f}, more than were submitted"


def exports_are_signed(history, data):
    """`verify` needs a coordinator, so only its last result for each export counts."""
    for scan in history.scans:
        verdicts = {call.export: call for call in scan.calls if call.verb == "verify"}
        for name in {call.export for call, _ in scan.exports}:
            if name not in verdicts or not verdicts[name].ok:
                why = verdicts[name].stderr if name in verdicts else "it was never tried"
                yield f"{scan.id}: export {name} does not verify: {why}"


# Promise 2: every estimate matches the pooled fit on its site set.


# Rows that have matched before, for each data folder and analysis. Many tests share their data.
_matched = defaultdict(set)


def rows_match_the_pooled_fit(history, data):
    """Every distinct row of every export, on the sites that the row itself declares."""
    rows = defaultdict(dict)
    # A freeze may have set other variants of the same files aside.
    inputs = data.folder, tuple(hash(frozenset(site.places)) for site in data.sites.values())
    for scan in history.scans:
        known, matched = rows[scan.analysis], _matched[inputs, scan.analysis]
        for export in {export for _, export in scan.exports}:
            new = export.published - known.keys() - matched
            rows_of = ((line, export.row(line)) for line in new)
            known.update((line, row) for line, row in rows_of if not _shut_out(history, data, row))
    place = {name: number for number, name in enumerate(data.listed.values())}
    for analysis, known in rows.items():
        # The oracle takes each variant once, in genome order, so other forms go in further layers.
        layers, seen = defaultdict(dict), Counter()
        for line, row in sorted(known.items(), key=lambda item: place.get(item[1]["ID"], -1)):
            layers[seen[row["ID"]]][line] = row
            seen[row["ID"]] += 1
        for layer in layers.values():
            report = compare(
                data, analysis, [*layer.values()], site_sets="any", partial=True, jobs=4
            )
            history.refitted += report.kinds.total()
            history.worst_error = max(history.worst_error, report.worst)
            _matched[inputs, analysis].update([] if report.problems else layer)
            yield from (f"{analysis.pheno}: {problem}" for problem in report.problems)


def _shut_out(history, data, row):
    """Once `--sites` has left a group out, a variant that just one or two of that group's sites hold
    may be withheld (docs/disclosure.md), and the oracle knows no history. Nothing else is excused."""
    if row["STATUS"] != "WITHHELD" or any(row[name] != "NA" for name in FITTED_COLUMNS):
        return False
    variant = Variant.of(row["CHROM"], row["POS"], row["REF"], row["ALT"])
    places = (data.sites[site].places for site in history.uninvited)
    return sum(variant in held or variant.swapped() in held for held in places) in (1, 2)


# Promise 3, as far as it shows outside: no difference of results isolates a site, and nothing that
# is kept outside the sites names a person. The pooled fit above includes the carrier filter.


def only_whole_groups_are_revealed(history, data):
    for scan in history.scans:
        for sites in set().union(*(export.site_sets for _, export in scan.exports)):
            named = set(sites.split(","))
            if named != {site for group in history.groups if named & set(group) for site in group}:
                yield f"{scan.id}: {sites} is no union of privacy groups"


def nobody_is_named_outside_their_site(history, data):
    people = {person.encode() for site in data.sites.values() for person in site.people}
    # Short ids turn up in megabytes of signatures and doubles by chance.
    people = {person for person in people if len(person) >= 6}
    for path in [history.folder / "calls.jsonl", *(history.folder / "outside").rglob("*")]:
        if path.is_file():
            for person in people.intersection(re.findall(rb"\w{6,}", path.read_bytes())):
                yield f"{path.name} names {person.decode()}"


# Promise 4: restarts resume from the last committed batch, and nothing is counted twice. A sum
# that mixed rounds or site sets, or held a site twice, would also fail the pooled fit.


def progress_never_goes_back(history, data):
    for scan in history.scans:
        counts = [(call, status["published"]) for call, status in scan.statuses]
        counts += [(call, len(export.published)) for call, export in scan.exports]
        for call, count in counts:
            before = max((n for earlier, n in counts if earlier.end < call.start), default=0)
            if count < before:
                yield f"{scan.id}: {call.verb} at {call.start:.1f} has {count} rows after {before}"


def each_variant_has_one_row(history, data):
    for scan in history.scans:
        for export in {export for _, export in scan.exports}:
            if len(set(map(variant_of, export.lines))) != len(export.lines):
                yield f"{scan.id}: an export holds a variant twice"
        for call, status in scan.statuses:
            if status["published"] + status["refused"] > len(data.listed):
                yield f"{scan.id}: the status at {call.start:.1f} counts more rows than variants"


def complete_means_complete(history, data):
    for scan in history.scans:
        said = [
            call for call, s in scan.statuses if s["state"] == "complete" or call.verb == "wait"
        ]
        since = min((call.end for call in said), default=float("inf"))
        for call, status in scan.statuses:
            whole = (status["state"], status["published"]) == ("complete", len(data.listed))
            if (call in said or call.start > since) and not whole:
                yield f"{scan.id} was complete, but at {call.start:.1f} its status is {status}"
        for call, export in scan.exports:
            if call.start > since and len(export.published) != len(data.listed):
                yield f"{scan.id} was complete, but exports {len(export.published)} rows"


# Promise 5: a lost site's batches are refused or rerun on a declared set, never silently altered.


def only_scans_that_asked_are_reduced(history, data):
    for scan in history.scans:
        if not scan.may_reduce and any(_left_out(history, scan, e) for _, e in scan.exports):
            yield f"{scan.id} has rows on a reduced set, which its analyst did not ask for"


def only_lost_sites_are_given_up(history, data):
    """A group is left out, or a batch refused, only after a fault at a site, and the timeout."""
    for scan in history.scans:
        for call, export in scan.exports:
            overdue = call.end - scan.submit.start >= scan.timeout_s
            faults = (f for f in history.faults if f.start < call.end and f.end > scan.submit.start)
            lost = {site for fault in faults for site in fault.sites} if overdue else set()
            if export.refused and not lost:
                yield f"{scan.id} has refused rows at {call.end:.1f}, though no site was lost"
            left_out = _left_out(history, scan, export)
            for group in history.groups:
                if left_out & set(group) and not lost & set(group):
                    yield f"{scan.id} left out {group} by {call.end:.1f}, though none was lost"


def _left_out(history, scan, export):
    full = set(scan.analysis.sites or history.sites)
    return {site for sites in export.site_sets for site in full - set(sites.split(","))}


# Faults may cost time, and nothing else.


def every_scan_completes(history, data):
    if not history.scans:
        yield "no scan was accepted"
    for scan in history.scans:
        last = scan.statuses[-1][1] if scan.statuses else {}
        if last.get("state") != "complete":
            yield f"{scan.id} ended as {last}"
        elif not scan.exports or len(scan.exports[-1][1].published) != len(data.listed):
            yield f"{scan.id} was never exported whole"


def doubt_is_never_silent(history, data):
    """A status that the sites have not confirmed fails its command. A complete scan needs none."""
    for scan in history.scans:
        for call, status in scan.statuses:
            if status.get("unconfirmed") and (call.ok or status["state"] == "complete"):
                yield f"{scan.id} was {status['state']} and unconfirmed, with exit {call.exit}"


def waiting_rides_out_faults(history, data):
    """Within its timeout no site is lost, so `scan wait` has no reason to fail."""
    for scan in history.scans:
        for call in scan.calls:
            gave_up = call.verb == "wait" and call.exit not in (0, None)
            if gave_up and call.end - scan.submit.start < scan.timeout_s:
                yield f"{scan.id}: wait exited with {call.exit}: {call.stderr[-300:]}"


def nothing_panics(history, data):
    for path in [history.folder / "calls.jsonl", *history.folder.rglob("*.log")]:
        for found in re.findall(rb"panicked at.{0,200}", path.read_bytes(), re.DOTALL):
            yield f"{path.name}: {found.decode(errors='replace')}"


CHECKS = [
    published_rows_never_change,
    published_rows_are_never_lost,
    accepted_scans_are_kept_once,
    exports_are_signed,
    rows_match_the_pooled_fit,
    only_whole_groups_are_revealed,
    nobody_is_named_outside_their_site,
    progress_never_goes_back,
    each_variant_has_one_row,
    complete_means_complete,
    only_scans_that_asked_are_reduced,
    only_lost_sites_are_given_up,
    every_scan_completes,
    doubt_is_never_silent,
    waiting_rides_out_faults,
    nothing_panics,
]


def frozen_data(folder, record):
    """The sites' files, without the few variants that the freeze declared missing at a site.

    All files here are sound, so the vote on alleles may cost a site under 0.2% of its variants.
    """
    data = Data(folder)
    for name, names in record.reversed().items():
        places = data.sites[name].places
        assert len(names) < 0.002 * len(places), f"{name} lost {len(names)} sound variants"
        for variant in (Variant.of(*it.split(":")) for it in names):
            del places[variant if variant in places else variant.swapped()]
    return data


class Verdict:
    def __init__(self, data_folder, record, checks=CHECKS):
        self.history, data = History(record), frozen_data(data_folder, record)
        self.problems = {c.__name__: list(islice(c(self.history, data), 10)) for c in checks}

    @property
    def broken(self):
        return [name for name, problems in self.problems.items() if problems]

    def require(self):
        assert not self.broken, str(self)
        return self

    def __str__(self):
        lines = [self.history.summary()]
        for name, problems in self.problems.items():
            lines += [f"{'FAILED' if problems else 'held':6} {name}"]
            lines += [f"         {problem}" for problem in problems]
        return "\n".join(lines)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    verdict = Verdict(sys.argv[1], Record(sys.argv[2]))
    print(verdict)
    sys.exit(bool(verdict.broken))
