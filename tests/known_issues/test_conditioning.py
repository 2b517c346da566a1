"""What the rules for conditioning variants miss, and what they refuse without need."""

import numpy as np
import pandas as pd

from .marker import known_issue, require
from .study import Study, snps, variant_id
from .test_disclosure import STANDARD

VARIANTS = snps(30)
ONE, OTHER, THIRD = VARIANTS[:3]
ROW, PERSON = np.arange(1500), 10


def products_with(cluster, variant, traits, *words):
    """Returns each variant's sum of products with `variant`. It uses only the published rows, and
    the variance of the analysed people's `traits`, which the null model has."""
    plain, conditioned = (
        pd.read_csv(cluster.scan("--pheno", "y", *words, *more), sep="\t", index_col="ID")
        for more in ([], ["--condition", variant_id(variant)])
    )

    def score(rows, squares, columns):
        return rows.BETA * squares / ((rows.N - columns) * rows.SE**2 + rows.BETA**2)

    lead, squares = plain.loc[variant_id(variant)], traits.var() * (len(traits) - 1)
    left = squares - lead.BETA * score(lead, squares, 2)
    centred = (score(plain, squares, 2) - score(conditioned, left, 3)) / lead.BETA
    return (centred + 4 * lead.N * lead.ALT_FREQ * plain.ALT_FREQ).to_numpy()


def require_hidden(study, guesses, people):
    truth = [study.dosages[variant][people].sum() for variant in VARIANTS]
    shown = (abs(guesses - truth) < 0.05).sum()
    require(shown < 25, f"{shown} of 30 genotypes are shown")


def state(cluster, variant, *words, trait="y"):
    scan = cluster.submit("--pheno", trait, "--condition", variant_id(variant), *words)
    return cluster.outcome(scan)["state"]


def test_a_stratum_does_not_show_the_genotypes_of_three_other_carriers(start, tmp_path):
    study = Study(tmp_path, VARIANTS)
    study.table["sex"] = ROW % 2 + 1
    study.dosages[ONE] = 1.0 * ((ROW % 50 == 1) | (ROW % 600 == 0))
    study.table["y"] += study.dosages[ONE]
    cluster = start(study.write(), STANDARD)
    assert state(cluster, ONE, "--stratum", "sex=2") == "complete"
    assert state(cluster, ONE) == "held"
    assert [state(cluster, OTHER, *who) for who in (["--stratum", "sex=2"], [])] == ["complete"] * 2


@known_issue("tested variants are not compared with each other")
def test_two_conditioned_rows_do_not_show_one_persons_genotype_at_the_lead(start, tmp_path):
    study = Study(tmp_path, VARIANTS)
    dosages, leads = study.dosages, VARIANTS[2:8]
    dosages[ONE][PERSON] = 0
    dosages[OTHER] = dosages[ONE] + (ROW == PERSON)
    study.table["y"] += sum(dosages[lead] for lead in leads) / 2
    cluster = start(study.write(), STANDARD)
    guesses = [np.diff(products_with(cluster, lead, study.table.y))[0] for lead in leads]
    truth = [dosages[lead][PERSON] for lead in leads]
    require(not np.allclose(guesses, truth, atol=0.05), "six genotypes of one person are shown")


@known_issue("a conditioning variant is compared with covariates only singly")
def test_a_conditioning_variant_is_compared_with_a_sum_of_covariates(start, tmp_path):
    study = Study(tmp_path, VARIANTS)
    study.dosages[ONE][::300] = 0
    typed = study.dosages[ONE] + (ROW % 300 == 0)
    study.table["carrier"], study.table["homozygote"] = 1 * (typed >= 1), 1 * (typed == 2)
    study.table["score"] = study.table.carrier + study.table.age
    cluster = start(study.write(), STANDARD)
    cluster.scan("--pheno", "y", "--covar", "score,age,homozygote")
    require(state(cluster, ONE) != "complete", "the variant and the sum differ in five people")
