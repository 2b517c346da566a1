"""The scans of a Borealis week, and the other workloads of `week.py`."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import product
from typing import NamedTuple

from e2e.cohorts import COVARIATES
from oracle import Model, Scan
from week_data import OFFSETS, Cohort

LONE_TRAITS = {"10% cases": "disease", "0.2% cases": "rare_disease", "quantitative": "height"}
# With four others beside it, the rare trait shares their jobs, as in the week.
OPTION_TRAITS = (*LONE_TRAITS.values(), "common01", "common02")
QUANTITATIVE_TRAITS = ("height", "quant01", "quant02", "quant03", "quant04")
# These traits of `cofit synth --hard-traits` are of one sex.
TRAITS_OF_ONE_SEX = ("common03", "common08", "common13", "common16", "rare03", "quant02")
# The cohorts of the weeks, by their names in the workloads.
COHORTS = {
    "diverse": Cohort("diverse"),
    "borealis": Cohort("borealis"),
    "hard": Cohort("borealis", is_hard=True),
    "hard-diverse": Cohort("diverse", is_hard=True),
    "zeros": Cohort("diverse", has_exact_zeros=True),
    "hard-zeros": Cohort("diverse", is_hard=True, has_exact_zeros=True),
}
# So many carriers leave a trait with 0.2% cases few separated rows.
MANY_CARRIERS = 1000


class Workload(NamedTuple):
    """Scans that run together on a cluster of their own, which has these `settings`."""

    name: str
    cohort: Cohort
    scans: list[Scan]
    settings: dict[str, int | str] = {}


def scan_of(trait: str, *more_covariates: str) -> Scan:
    return Scan(trait, [*COVARIATES, *more_covariates], site_intercepts=True, needs_voters=True)


def week() -> list[Scan]:
    """Returns 18 scans of common traits, 6 of rare and 6 of quantitative ones."""

    def traits(common: range, others: list[int]) -> list[str]:
        numbered = [f"{kind}{n:02}" for kind in ("rare", "quant") for n in others]
        return [*(f"common{n:02}" for n in common), *numbered]

    return [
        *(scan_of(trait) for trait in [*LONE_TRAITS.values(), *traits(range(1, 12), [1, 2, 3])]),
        *(scan_of(trait, "PC10") for trait in traits(range(12, 15), [4])),
        *(scan_of(trait, "bmi") for trait in traits(range(15, 18), [5])),
    ]


def with_own_components(scan: Scan, preset: str) -> Scan:
    """Gives each site its own coefficients for the PCs, and on `diverse` its own PCs too."""
    components = [name for name in scan.covar if name.startswith("PC")]
    own = [f"site{name}" if preset == "diverse" else name for name in components]
    return replace(scan, covar=[c for c in scan.covar if c not in components], site_covar=own)


def without_constant_sex(scan: Scan) -> Scan:
    """Leaves sex out of the covariates of a hard trait that only one sex has."""
    if scan.pheno not in TRAITS_OF_ONE_SEX:
        return scan
    return replace(scan, covar=[name for name in scan.covar if name != "sex"])


def workloads() -> Iterator[Workload]:
    for (name, cohort), pcs in product(COHORTS.items(), ["own", "shared"]):
        setting, scans = f"{name} {pcs}", week()
        if cohort.is_hard:
            scans = [without_constant_sex(scan) for scan in scans]
        if pcs == "own":
            scans = [with_own_components(scan, cohort.preset) for scan in scans]
        yield Workload(f"week {setting}", cohort, scans)
        yield Workload(f"avx2 {setting}", cohort, scans, {"simd": "avx2"})
        yield Workload(f"small {setting}", cohort._replace(is_small=True), scans)
        yield Workload(f"memory {setting}", cohort, scans, {"threads": 1})
        for kind, scan in zip(LONE_TRAITS, scans):
            yield Workload(f"lone {setting} {kind}", cohort, [scan])
        yield Workload(f"pair {setting}", cohort, scans[:2])
        yield Workload(f"filtered {setting}", cohort, scans[1:2], {"min_carriers": MANY_CARRIERS})
    for size in ("large", "small"):
        for name, cohort, scans in _options(Cohort("diverse", is_small=size == "small")):
            yield Workload(f"option {size} {name}", cohort, scans)


def _options(cohort: Cohort) -> Iterator[tuple[str, Cohort, list[Scan]]]:
    """Each option changes one thing in five scans with own PCs."""
    usual = Model(**vars(with_own_components(scan_of(""), cohort.preset)))

    def scans(traits: tuple[str, ...] = OPTION_TRAITS, **changes: object) -> list[Scan]:
        return [replace(usual, pheno=trait, **changes) for trait in traits]

    on_x, pooled = cohort._replace(is_on_x=True), {"covar": COVARIATES, "site_covar": ()}
    yield "none", cohort, scans()
    yield "X", on_x, scans(males="sex=1")
    yield "BGEN", cohort._replace(format="bgen"), scans()
    yield "floats", cohort._replace(format="bcf"), scans()
    yield "linear floats", cohort._replace(format="bcf"), scans(QUANTITATIVE_TRAITS)
    yield "linear", cohort, scans(QUANTITATIVE_TRAITS)
    yield "hard calls", cohort._replace(format="bed"), scans()
    yield "offsets", on_x, scans(offsets=OFFSETS)
    # `week.py` puts a common variant in this one's place.
    yield "conditioning", cohort, scans(condition=["?"])
    yield "stratum", cohort, scans(covar=["age"], stratum="sex=0")
    yield "batches", cohort, scans(site_cat_covar=["batch"])
    yield "no PCs", cohort, scans(site_covar=())
    yield "no intercepts", cohort, scans(site_intercepts=False, **pooled)
    yield "lacking sites", cohort, scans(("rare02", "rare03"))
    yield "recessive", cohort, scans(coding="recessive")
    yield "dominant", cohort, scans(coding="dominant")
    yield "case freq", cohort, [replace(it, case_freq=it.pheno != "height") for it in scans()]
