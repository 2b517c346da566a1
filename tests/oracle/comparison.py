"""Compares every column of a results file with the pooled fit."""

import csv
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import groupby

from .data import Variant
from .design import Design
from .rows import expected_rows

TOLERANCE = 1e-6
# As a share of 1 + LOG10P.
LOG10P_TOLERANCE = 1e-4
# The columns that are NA in a withheld row.
FITTED_COLUMNS = "N_CALLED ALT_FREQ BETA SE Z CHISQ P LOG10P METHOD".split()
COLUMNS = [*"CHROM POS ID REF ALT N N_CASES".split(), *FITTED_COLUMNS, "STATUS", "SITES"]


@dataclass
class Report:
    problems: list = field(default_factory=list)
    # How many of the checked rows have each method, or each status other than OK.
    kinds: Counter = field(default_factory=Counter)
    # The largest error in any BETA or SE.
    worst: float = 0.0
    # The largest error in any LOG10P, as a share of 1 + LOG10P.
    worst_log10p: float = 0.0
    # The sums of the signed errors in BETA and in SE.
    beta_error: float = 0.0
    se_error: float = 0.0

    def add(self, other):
        """Takes in the report on some more rows."""
        self.problems += other.problems
        self.kinds += other.kinds
        self.worst = max(self.worst, other.worst)
        self.worst_log10p = max(self.worst_log10p, other.worst_log10p)
        self.beta_error += other.beta_error
        self.se_error += other.se_error

    def require(self):
        assert not self.problems, str(self)
        return self

    def __str__(self):
        kinds = ", ".join(f"{count} {kind}" for kind, count in self.kinds.most_common())
        summary = f"{self.kinds.total()} rows checked ({kinds}), worst error {self.worst:.1e}"
        summary += f" ({self.worst_log10p:.1e} in LOG10P)"
        return "\n".join([f"{summary}, {len(self.problems)} problems", *self.problems[:20]])


def read_results(path):
    """The rows, each a dict of strings."""
    with open(path, newline="") as file:
        reader = csv.DictReader(file, delimiter="\t")
        if missing := [name for name in COLUMNS if name not in (reader.fieldnames or [])]:
            raise ValueError(f"{path} lacks the columns {missing}")
        return list(reader)


def compare(
    data, scan, results, *, engine="fast", site_sets=(), partial=False, sample=None, jobs=None
):
    """Checks `results`, a path or rows from `read_results`, and returns a `Report`.

    engine     "fast" or "reference"
    site_sets  reduced site sets that rows may be on, besides the scan's own; or "any"
    partial    the scan is not complete, so rows may be absent or REFUSED
    sample     refit only about this many rows: the most extreme, and an even spread of the rest
    """
    rows = results if isinstance(results, list) else read_results(results)
    report = Report(problems=list(_list_problems(data, rows, partial)))
    by_sites = defaultdict(list)
    for row in _sample(rows, sample) if sample else rows:
        if row["STATUS"] != "REFUSED":
            by_sites[row["SITES"]].append(row)
            continue
        report.kinds["REFUSED"] += 1
        if not partial or any(row[name] != "NA" for name in FITTED_COLUMNS):
            report.problems.append(f"{_name(row)}: REFUSED in a complete scan, or with numbers")

    full = scan.sites or list(data.sites)
    for sites, group in by_sites.items():
        named = sorted(sites.split(","))
        allowed = [full, *([set(named) & set(full)] if site_sets == "any" else site_sets)]
        designs = (Design(data, scan, choice) for choice in allowed if set(named) <= set(choice))
        design = next((design for design in designs if list(design.counted) == named), None)
        if design is None:
            report.problems.append(
                f"{_name(group[0])}: SITES {sites} is not who should be analysed"
            )
            continue
        variants = [_variant(row) for row in group]
        wanted = expected_rows(data, design, variants, scan.min_carriers, engine, jobs, scan.groups)
        # A variant that is closed to a site set waits for lost sites, but not for uninvited ones.
        closed = "WITHHELD" if design.sites == sorted(full) else "REFUSED"
        for row, expected in zip(group, wanted):
            if expected.status == "CLOSED":
                expected = expected._replace(status=closed)
            _check_row(row, expected, design, report)
    return report


def _variant(row):
    return Variant.of(row["CHROM"], row["POS"], row["REF"], row["ALT"])


def _name(row):
    return "{ID} at {CHROM}:{POS}".format(**row)


def _list_problems(data, rows, partial):
    variants = [_variant(row) for row in rows]
    runs = [list(run) for _, run in groupby(variants, lambda variant: variant.chromosome)]
    numbers = [int(run[0].chromosome) for run in runs if run[0].chromosome.isdigit()]
    if (
        len(runs) != len({run[0].chromosome for run in runs})
        or numbers != sorted(numbers)
        or any(a.position > b.position for run in runs for a, b in zip(run, run[1:]))
    ):
        yield "the rows are not in genome order"
    counts = Counter(variants)
    yield from (f"{variant} has {count} rows" for variant, count in counts.items() if count > 1)

    if data.listed is None:
        held = {variant for site in data.sites.values() for variant in site.places}
        yield from (f"{v} is at no site" for v in counts if v not in held)
        absent = [v for v in held if v not in counts and v.swapped() not in counts]
    else:
        unlisted = (row for row, v in zip(rows, variants) if data.listed.get(v) != row["ID"])
        yield from (f"{_name(row)} is not as variants.tsv lists it" for row in unlisted)
        absent = [variant for variant in data.listed if variant not in counts]
    if absent and not partial:
        yield f"{len(absent)} variants have no row, {absent[0]} among them"


def _sample(rows, count):
    fitted = [i for i, row in enumerate(rows) if row["STATUS"] == "OK"]
    odd = [i for i, row in enumerate(rows) if row["METHOD"] not in ("ML", "OLS")]
    chosen = set()
    for name in ("LOG10P", "BETA", "SE"):
        chosen.update(sorted(fitted, key=lambda i: -abs(float(rows[i][name])))[: count // 8])
    for places, share in ((odd, count // 8), (range(len(rows)), count - len(chosen) - count // 8)):
        chosen.update(places[len(places) * k // share] for k in range(share) if places)
    return [rows[i] for i in sorted(chosen)] if count < len(rows) else rows


def _check_row(row, expected, design, report):
    wanted = dict.fromkeys(FITTED_COLUMNS, "NA")
    wanted.update(N=str(len(design.counted_y)), STATUS=expected.status)
    wanted.update(N_CASES=str(round(design.counted_y.sum())) if design.logistic else "NA")
    if expected.called is not None:
        wanted.update(N_CALLED=str(expected.called))
        wanted.update(ALT_FREQ=expected.frequency if expected.called else "NA")
    if fit := expected.fit:
        wanted.update(METHOD=fit.method, BETA=fit.beta, SE=fit.se)
    if fit and _number(row["SE"]) > 0:
        # Z magnifies the errors that BETA and SE are allowed, so it must follow from those.
        beta, se = _number(row["BETA"]), _number(row["SE"])
        wanted.update(Z=beta / se, LOG10P=_wanted_log10p(row, fit, design, report))
        del wanted["CHISQ"]  # LOG10P must follow from it.
        wanted.update(P=_wanted_p(row))
        report.worst = max(report.worst, abs(beta - fit.beta), abs(se - fit.se))
        report.beta_error += beta - fit.beta
        report.se_error += se - fit.se

    report.kinds[fit.method if fit else expected.status] += 1
    wrong = [name for name, value in wanted.items() if not _agrees(row[name], value)]
    if wrong:
        details = "; ".join(f"{name} is {row[name]}, not {wanted[name]}" for name in wrong)
        report.problems.append(f"{_name(row)}: {details}")


def _wanted_log10p(row, fit, design, report):
    """The pooled fit's LOG10P if the row's is too far from it, and otherwise what CHISQ implies."""
    published, pooled = _number(row["LOG10P"]), design.log10p(design.chisq(fit))
    error = abs(published - pooled) / (1 + pooled)
    report.worst_log10p = max(report.worst_log10p, error)
    if not error <= LOG10P_TOLERANCE:
        return pooled
    return design.log10p(_number(row["CHISQ"]))


def _wanted_p(row):
    """The row's own P if it follows from LOG10P. It may be far below the smallest float."""
    mantissa, _, exponent = row["P"].partition("e")
    log10p = -math.log10(_number(mantissa) or math.nan) - int(exponent or 0)
    agrees = math.isclose(log10p, _number(row["LOG10P"]), rel_tol=1e-9, abs_tol=1e-9)
    return row["P"] if agrees else f"10^-{row['LOG10P']}"


def _number(text):
    return float("nan" if text == "NA" else text)


def _agrees(text, value):
    return text == value if isinstance(value, str) else abs(_number(text) - value) <= TOLERANCE
