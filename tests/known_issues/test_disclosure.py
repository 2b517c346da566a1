"""No result or verdict is one person's or one site's own. Holding a scan is a right answer."""

import sqlite3
import struct
from contextlib import closing

import numpy as np

from .marker import known_issue, require
from .study import FIELDS, Study, variant_id, write_records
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


@known_issue("a variant's calls are weighed for one site, and not for two together")
def test_a_row_is_not_two_sites_own_where_the_other_large_sites_lack_it(start, tmp_path):
    study = Study(tmp_path, sites=6, people=1000)
    row = study.table.groupby(study.home).cumcount()
    study.table.loc[(row >= 950) | study.at("f") & (row >= 9), "y"] = np.nan
    lacking = list(study.dosages)[:10]
    for variant in lacking:
        study.dosages[variant][study.at("abc")] = np.nan
    fitted = allele_counts(start(study.write(), STANDARD), *MODEL)
    shown = fitted.keys() & set(map(variant_id, lacking))
    assert fitted.keys() - shown
    require(not shown, f"sites d and e have over 99.5% of the people of {len(shown)} rows")


@known_issue("a variant's calls are weighed, and not its holders' cases")
def test_a_row_is_not_one_sites_own_where_its_other_holders_have_few_cases(start, tmp_path):
    study = Study(tmp_path, sites=6, people=2000)
    row = study.table.groupby(study.home).cumcount()
    study.table["y"] = np.where(study.at("ef"), row % 400 == 0, study.normal() > 0.25) * 1
    lacking = list(study.dosages)[:10]
    for variant in lacking:
        study.dosages[variant][study.at("abc")] = np.nan
    fitted = allele_counts(start(study.write(), STANDARD), *MODEL)
    shown = fitted.keys() & set(map(variant_id, lacking))
    assert fitted.keys() - shown
    require(not shown, f"site d has over 98% of the cases of {len(shown)} rows")


@known_issue("a variant's calls are weighed in the whole scan, and not in each privacy group")
def test_a_dominated_row_is_not_the_difference_of_two_published_ones(start, tmp_path):
    study = Study(tmp_path, sites=10, people=[1200] * 5 + [1000, 800, 20, 20, 20])
    lacking = list(study.dosages)[:10]
    for variant in lacking:
        study.dosages[variant][study.at("g")] = np.nan
    cluster = start(study.write(), STANDARD)
    assert cluster.status()["groups"] == [list("abcde"), list("fghij")]
    whole = allele_counts(cluster, *MODEL)
    first = allele_counts(cluster, *MODEL, "--sites", "a,b,c,d,e")
    assert whole
    shown = whole.keys() & first.keys() & set(map(variant_id, lacking))
    require(not shown, f"site f has 94% of the people by whom {len(shown)} pairs of rows differ")


@known_issue("no scan counts the carriers among the people by whom two scans differ")
def test_a_stratum_does_not_show_the_other_carriers_at_one_site(start, tmp_path):
    study = Study(tmp_path)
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


@known_issue("each variant's carrying sites are counted only for single columns")
def test_a_variant_needs_three_carrying_sites_for_a_combination_of_covariates(start, tmp_path):
    study = Study(tmp_path, sites=6)
    derived = 2 * study.table.age + 1
    study.table["derived"] = np.where(study.at("abc"), 110 + 17 * study.normal(), derived)
    variant = next(iter(study.dosages))
    study.dosages[variant][study.at("bc")] = 0
    fitted = allele_counts(start(study.write(), STANDARD), *MODEL, "--covar", "age,derived")
    assert fitted.keys() - {variant_id(variant)}
    require(variant_id(variant) not in fitted, "the sum with derived - 2 age - 1 is site a's own")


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


@known_issue("sites are weighed by their sums of dosages, to which non-carriers' noise adds")
def test_imputation_noise_does_not_hide_a_founder_variant(start, tmp_path):
    """Two variants have the same carriers, of whom all but 14 are at site a."""
    study = Study(tmp_path, people=1000)
    clean, noisy = list(study.dosages)[:2]
    others = study.at("bc") & (study.table.index % 1000 < 7)
    calls = study.dosages[clean] = np.where(study.at("a"), study.dosages[clean], others)
    noise = study.random.exponential(0.02, len(calls))
    study.dosages[noisy] = np.where(calls == 0, noise, calls)
    data = study.write(own_genotypes=study.sites)
    for site in study.sites:
        cells = {v: [f"{d:.3f}" for d in ds[study.at(site)]] for v, ds in study.dosages.items()}
        path = study.file("genotypes.vcf.gz", site)
        write_records(path, study.ids(site), cells, {"DS": FIELDS["DS"]})
    fitted = allele_counts(start(data, STANDARD), *MODEL)
    variances = [study.dosages[noisy][study.at(site)].var() for site in study.sites]
    assert fitted and variant_id(clean) not in fitted and variances[0] > 0.95 * sum(variances)
    require(variant_id(noisy) not in fitted, "site a has over 95% of a published row's variation")
