"""Differences of scans that every rule passes. Sites e and f carry none of the first ten variants."""

import numpy as np

from .marker import known_issue, require
from .study import Study, snps, variant_id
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


@known_issue("the test of one site's difference draws new noise for each model")
def test_a_further_covariate_does_not_change_whether_one_site_dominates(start, tmp_path):
    study, row = Study(tmp_path, snps(100), sites=8, people=600), np.arange(4800) % 600
    out = study.at("abcd") & (row < 100)
    # Among those who are left out, site a has all carriers of one variant, and about 90% of another's variance.
    for variant, elsewhere in zip(snps(2), [0, 1]):
        study.dosages[variant][out] = (row < np.where(study.at("a"), 40, elsewhere))[out]
    study.table["kept"], covariates = 1 * ~out, [f"x{number}" for number in range(30)]
    for name in covariates:
        study.table[name] = study.normal()
    cluster = start(study.write(), STANDARD)
    model = ["--pheno", "y", "--site-intercepts"]
    cluster.scan(*model)
    trial = ["scan", "submit", *model, "--keep-if", "kept=1", "--dry-run"]
    verdicts = [cluster.run(*trial, "--covar", name, check=False) for name in covariates]
    held = [it for it in verdicts if it.returncode]
    assert all("mostly at one site" in it.stdout + it.stderr for it in held)
    require(len(held) in (0, len(covariates)), f"{len(held)} of the same people's scans are held")


@known_issue("a rebuild lets a repeat lack nobody but the person who withdrew")
def test_two_scans_do_not_show_somebody_who_withdrew_between_them(start, tmp_path):
    study = Study(tmp_path, VARIANTS)
    study.write()
    (withdrawn := study.file("withdrawn.txt")).touch()
    cluster = start(study.data, STANDARD)
    before = counts(cluster)
    withdrawn.write_text("a20\n")
    cluster.rebuild()
    found = before - counts(cluster)
    require(not shows(study, found, 20), "two rows differ by that person's genotype")
