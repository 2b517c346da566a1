"""No result or verdict is one person's or one site's own. Holding a scan is a right answer."""

import json
import math

import numpy as np
from e2e.cluster import SMALL_GROUPS

from .marker import known_issue, require
from .study import FIELDS, Study, snps, variant_id, write_records
from .support import estimates

MODEL = ("--pheno", "y", "--site-intercepts")
STANDARD = {}  # The rules of `local up`: the standard policy, and groups of five.


def allele_counts(cluster, *words):
    rows = estimates(cluster, *words)
    return {row["ID"]: 2 * float(row["ALT_FREQ"]) * int(row["N_CALLED"]) for row in rows}


def require_hidden(study, people, whole, *parts):
    """Subtracting the counts of `parts` from `whole` does not give these people's genotypes."""
    assert whole
    truth = {variant_id(v): np.nansum(dosages[people]) for v, dosages in study.dosages.items()}
    carried = [name for name in whole if truth[name] and all(name in part for part in parts)]
    rests = {name: whole[name] - sum(part[name] for part in parts) for name in carried}
    found = [name for name, rest in rests.items() if abs(rest - truth[name]) < 0.01]
    require(not found, f"a difference of scans gives their alleles at {len(found)} variants")


def require_no_estimates(cluster, *words):
    rows = estimates(cluster, *words)
    require(not rows, f"{len(rows)} estimates are published with no approval")


# One person


@known_issue("the pair check compares only two scans at a time")
def test_everyone_less_men_and_women_is_not_the_person_of_unknown_sex(start, tmp_path):
    study = Study(tmp_path, sites=6)
    study.table["sex"] = study.random.integers(1, 3, len(study.table))
    study.table.loc[17, "sex"] = 0
    cluster = start(study.write(), STANDARD, register="age,sex")
    everyone = allele_counts(cluster, *MODEL)
    strata = [allele_counts(cluster, *MODEL, "--stratum", f"sex={sex}") for sex in (1, 2)]
    require_hidden(study, [17], everyone, *strata)


@known_issue("the pair check counts the sites that differ, and not the people")
def test_a_filter_that_omits_three_people_does_not_show_their_genotypes(start, tmp_path):
    study, omitted = Study(tmp_path, sites=6), [4, 304, 604]
    study.table.loc[omitted, "age"] = 75
    cluster = start(study.write(), STANDARD)
    everyone = allele_counts(cluster, *MODEL)
    require_hidden(study, omitted, everyone, allele_counts(cluster, *MODEL, "--keep-if", "age<75"))


@known_issue("the outlier check skips a column that has two values at each site")
def test_a_trait_that_is_nearly_all_one_persons_is_held(start, tmp_path):
    study = Study(tmp_path, sites=6)
    study.table["y"] = 0.0
    study.table.loc[[7, 307, 607], "y"] = [0.8, 0.3, 0.2]
    require_no_estimates(start(study.write(), STANDARD), *MODEL, "--model", "linear")


@known_issue("--keep-if takes a column that names people")
def test_a_filter_on_a_record_number_does_not_give_a_diagnosis(start, tmp_path):
    study = Study(tmp_path, sites=6)
    study.table["record"] = 100_000 + study.table.index
    study.table["disease"] = study.table.index % 2
    cluster, cases = start(study.write(), STANDARD), (*MODEL, "--keep-if", "disease=1")
    assert estimates(cluster, *cases)

    def verdict(record):
        words = ("scan", "submit", "--dry-run", *cases, "--keep-if", f"record!={record}")
        return cluster.run(*words, check=False).returncode

    require(verdict(100_010) == verdict(100_011), "a dry run tells a case from a control")


@known_issue("a notice names each site at which a power overflows")
def test_a_notice_does_not_give_the_largest_value_at_a_site(start, tmp_path):
    study = Study(tmp_path, sites=6)
    study.table["height"] = (170 + 8 * study.normal()).round(2)
    cluster = start(study.write(), {"min_carriers": 20}, policy="strict", register="age")

    def notices(bound):  # The power is over 1e60, and so undefined, for heights beyond `bound`.
        trait = f"rint((height^6)^{math.log(1e60) / math.log(bound) / 6!r})"
        words = ("--dry-run", "--json", "--pheno", trait, "--keep-if", "height<175")
        done = cluster.run("scan", "submit", *words, check=False)
        return [] if done.returncode else json.loads(done.stdout)["notices"]

    tallest = study.table.height.max()
    require(notices(tallest - 0.01) == notices(tallest + 0.01), "notices show the tallest person")


# What follows from exact results, where no fix is known


@known_issue("sums of dosages are exact, and the other sites' sums are whole numbers")
def test_a_row_does_not_show_the_fractional_part_of_one_sites_sum(start, tmp_path):
    study = Study(tmp_path)
    data, here = study.write(own_genotypes="a"), study.at("a")
    own = {v: d[here] * 0.75 + 1 / 64 for v, d in study.dosages.items()}
    cells = {variant: [f"{dosage:.6f}" for dosage in dosages] for variant, dosages in own.items()}
    write_records(study.file("genotypes.vcf.gz"), study.ids(), cells, {"DS": FIELDS["DS"]})
    counts = allele_counts(start(data, STANDARD), *MODEL)
    rests = [counts[variant_id(v)] - d.sum() for v, d in own.items() if variant_id(v) in counts]
    shown = sum(abs(rest - round(rest)) < 0.01 for rest in rests)
    require(shown < len(own) / 2, f"{shown} rows give the fractional part of site a's sum")


@known_issue("exact rows on all sites and on fewer differ by the absent group's sum")
def test_a_scan_without_a_group_does_not_show_that_groups_allele_counts(start, tmp_path):
    study = Study(tmp_path, sites=6)
    cluster = start(study.write(), SMALL_GROUPS)
    present, absent = cluster.status()["groups"]
    everyone = allele_counts(cluster, *MODEL)
    fewer = allele_counts(cluster, *MODEL, "--sites", ",".join(present))
    require_hidden(study, study.at(absent), everyone, fewer)


@known_issue("exact rows before and after a withdrawal differ by that person")
def test_a_withdrawal_does_not_show_the_persons_genotypes(start, tmp_path):
    study = Study(tmp_path, sites=6)
    cluster = start(study.write(), STANDARD)
    before = allele_counts(cluster, *MODEL)
    study.file("withdrawn.txt").write_text("a17\n")
    cluster.rebuild()
    require_hidden(study, [17], before, allele_counts(cluster, *MODEL))
