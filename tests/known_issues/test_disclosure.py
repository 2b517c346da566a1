"""No result or verdict is one person's or one site's own. Holding a scan is a right answer."""

import sqlite3
import struct
from contextlib import closing

import numpy as np

from .marker import known_issue, require
from .study import FIELDS, Study, snps, variant_id, write_records
from .support import estimates

MODEL = ("--pheno", "y", "--site-intercepts")
STANDARD = {}  # The rules of `local up`: the standard policy, and groups of five.


def allele_counts(cluster, *words):
    rows = estimates(cluster, *words)
    return {row["ID"]: 2 * float(row["ALT_FREQ"]) * int(row["N_CALLED"]) for row in rows}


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


@known_issue("a site may dominate the difference of two scans at 1% of the variants")
def test_a_dominated_row_is_not_everyone_less_one_stratum(start, tmp_path):
    study = Study(tmp_path, snps(200), people=1000)
    is_male = study.table.index % 1000 < np.where(study.at("ab"), 500, 10)
    study.table["sex"], variant = 2 - is_male, next(iter(study.dosages))
    study.dosages[variant][study.at("b") & is_male] = 0
    cluster = start(study.write(), STANDARD)
    everyone, women = (allele_counts(cluster, *MODEL, *it) for it in ([], ["--stratum", "sex=2"]))
    shown = everyone.keys() & women.keys()
    assert shown - {variant_id(variant)}
    require(variant_id(variant) not in shown, "site a has 94% of the men's information")


@known_issue("only a sample of variants is counted among the people by whom two scans differ")
def test_a_stratum_does_not_show_the_other_carriers_at_one_site(start, tmp_path):
    study = Study(tmp_path, snps(200))
    study.table["sex"] = study.table.index % 2 + 1
    men = (study.table.sex == 1).to_numpy()
    variant = next(iter(study.dosages))
    study.dosages[variant][men & ~study.at("a")] = 0
    cluster = start(study.write(), STANDARD)
    everyone = allele_counts(cluster, *MODEL)
    women = allele_counts(cluster, *MODEL, "--stratum", "sex=2")
    name = variant_id(variant)
    assert everyone.keys() - {name} and women.keys() - {name}
    rest = everyone.get(name, np.nan) - women.get(name, np.nan)
    is_shown = abs(rest - study.dosages[variant][men].sum()) < 0.01
    require(not is_shown, "two rows differ by the alleles of site a's men")


@known_issue("the null fit's total weight is exact, and each site's part follows from two counts")
def test_the_plan_does_not_show_each_sites_number_of_cases(start, tmp_path):
    sizes, cases = [1511, 1423, 1607, 1381, 1559, 1447], [21, 17, 24, 15, 19, 22]
    study = Study(tmp_path, sites=6, people=sizes)
    study.table["y"] = np.concatenate([np.arange(n) < k for n, k in zip(sizes, cases)]) * 1
    cluster = start(study.write(), STANDARD)
    assert estimates(cluster, *MODEL)
    with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite")) as ledger:
        (stored,) = ledger.execute("SELECT body FROM entries WHERE name LIKE 'plan/%'").fetchone()
    numbers = (struct.unpack_from("<d", stored, at)[0] for at in range(len(stored) - 7))
    # Whoever knows the sites' sizes tries every way to divide the cases, whose total is public.
    counts = np.meshgrid(*[np.arange(10, 30)] * 5, indexing="ij", sparse=True)
    counts = np.broadcast_arrays(*counts, sum(cases) - sum(counts))
    weights = sum(k * (n - k) / n for n, k in zip(sizes, counts))
    best = [abs(weights - x).argmin() for x in numbers if 0.9 * sum(cases) < x < sum(cases)]
    guesses = [[k.flat[at] for k in counts] for at in best]
    require(cases not in guesses, "a number in the plan gives every site's cases")
