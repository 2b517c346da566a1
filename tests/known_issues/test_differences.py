"""Differences of scans that every rule passes. Sites e and f carry none of the first ten variants."""

import numpy as np

from .marker import known_issue, require
from .study import Study, snps, variant_id
from .support import estimates
from .test_disclosure import STANDARD, allele_counts

VARIANTS = snps(60)
SPECIFIC = VARIANTS[:10]


def draw(folder):
    study = Study(folder, VARIANTS, sites=8, people=600)
    for variant in SPECIFIC:
        study.dosages[variant][study.at("ef")] = 0
    return study, study.table.index % 600


def counts(cluster, *words, trait="y"):
    found = allele_counts(cluster, "--pheno", trait, "--site-intercepts", *words)
    return np.array([found.get(variant_id(variant), np.nan) for variant in SPECIFIC])


def shows(study, found, person):
    return np.allclose(found, [study.dosages[variant][person] for variant in SPECIFIC], atol=0.05)


@known_issue("people count as hiding another whether or not they could carry the variant")
def test_people_of_another_ancestry_do_not_hide_one_person(start, tmp_path):
    study, row = draw(tmp_path)
    others = study.at("abc") & (row < 20)
    for variant in SPECIFIC:
        study.dosages[variant][others] = 0
    study.table["kept"] = 1 * ~(others | (study.table.index == 20))
    cluster = start(study.write(), STANDARD)
    found = counts(cluster) - counts(cluster, "--keep-if", "kept=1")
    require(not shows(study, found, 20), "two rows differ by one person's genotype")


@known_issue("what several scans leave is counted at the sites that hold a variant, not carry it")
def test_four_scans_do_not_leave_one_person_among_the_carrying_sites(start, tmp_path):
    study, row = draw(tmp_path)
    one, other = (study.at("abc") & (row // 12 == k) for k in (0, 1))
    for k, out in enumerate([one | other | (study.table.index == 30), one, other]):
        study.table[f"kept{k}"] = 1 * ~(out | study.at("ef") & (row // 40 == k))
        study.table[f"trait{k}"] = study.normal()
    cluster = start(study.write(), STANDARD)
    everyone = counts(cluster)
    neither, *each = (
        counts(cluster, "--keep-if", f"kept{k}=1", trait=f"trait{k}") for k in range(3)
    )
    found = sum(each) - neither - everyone
    require(not shows(study, found, 30), "four rows leave one person's genotype")


@known_issue("traits are correlated in pairs, and a site that lacks a trait is not asked")
def test_a_sum_of_two_traits_does_not_disguise_one(start, tmp_path):
    study, _ = draw(tmp_path)
    table, here = study.table, study.at("a")
    table["w"] = np.where(study.at("aef"), np.nan, study.normal())
    table["total"] = table.y + 3 * table.w
    cluster = start(study.write(), STANDARD)

    def scores(trait):
        rows = {row["ID"]: row for row in estimates(cluster, "--pheno", trait, "--site-intercepts")}
        rows = [rows.get(variant_id(it), {"BETA": "nan", "SE": "nan"}) for it in SPECIFIC]
        return table[trait].var() * np.array(
            [float(it["BETA"]) / float(it["SE"]) ** 2 for it in rows]
        )

    found = scores("y") + 3 * scores("w") - scores("total")
    own = [study.dosages[it][here] @ (table.y[here] - table.y[here].mean()) for it in SPECIFIC]
    require(not np.corrcoef(found, own)[0, 1] > 0.9, "three scans give site a's own scores")
