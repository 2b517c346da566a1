"""The open bugs of pools, masks and scores."""

import numpy as np
import pandas as pd
from e2e.test_score_rules import register

from .marker import known_issue, require
from .sequenced import Sequenced, mask_rows, scan_rows
from .study import Study, snps, variant_id


@known_issue("a mask's sum of squares counts the people who carry two of its units")
def test_a_mask_does_not_show_the_stratum_of_its_only_double_carrier(start, tmp_path):
    study, person = Sequenced(tmp_path), 1200
    study.table["ill"] = 1 * (np.arange(study.count) % 5 < 4)
    units = [study.add("A", [*range(first, study.count, 67), person]) for first in (1, 2)]
    cluster = start(study.write_sequenced(units), rules=None)
    scan, rows = scan_rows(cluster, "--masks", "--keep-if", "ill=1")
    masks, y = mask_rows(cluster, scan), study.table.y[study.table.ill == 1]
    if "A" in masks.dropna().index:
        # The plan has the trait's sum of squares, and the units' rows have their alleles.
        row, alleles = (
            masks.loc["A"],
            (2 * rows.N * rows.ALT_FREQ)[map(variant_id, units)].round().sum(),
        )
        squares = ((y - y.mean()) ** 2).sum() / (row.SE**2 * (len(y) - 2) + row.BETA**2)
        both = (squares + alleles**2 / len(y) - alleles) / 2
        require(abs(both - 1) > 0.1, f"{both:.3f} of the people who are ill carry both units")


@known_issue("a variant that leaves a pool is recognised only within a gene of the same name")
def test_a_variant_that_leaves_a_renamed_pool_does_not_show_the_rest_of_it(start, tmp_path):
    study = Sequenced(tmp_path)
    leaving, _ = study.add("OLD", range(7, study.count, 60)), study.add("OLD", [2222])
    cluster = start(study.write_sequenced(), rules=None)
    old = scan_rows(cluster)[1].PRODUCT
    study.genes = {"NEW": study.genes["OLD"]}
    study.write_genes([leaving])
    cluster.up()
    found = old["OLD.lof"] - scan_rows(cluster)[1].PRODUCT[variant_id(leaving)]
    require(not abs(found - study.residual(2222)) < 1e-3, f"one person's residual is {found:.4f}")


@known_issue("the rule on a score's withheld variants looks at one score at a time")
def test_two_scores_do_not_differ_by_one_withheld_variant(start, tmp_path):
    study = Study(tmp_path, snps(40), people=600)
    variants, study.table["group"] = list(study.dosages), np.arange(len(study.home)) % 2
    inside = (study.table.group == 1).to_numpy()
    for number, variant in enumerate(variants[:11]):
        study.dosages[variant][inside] = 0
        study.dosages[variant][np.flatnonzero(inside)[number::150]] = 1
    cluster = start(study.write(), rules=None)
    register(cluster, {"A": variants, "B": variants[1:]})
    words, products = ("--pheno", "y", "--stratum", "group=1", "--no-site-intercepts"), []
    for name, of in ("A", variants), ("B", variants[1:]):
        done = cluster.run(
            "fit", *words, "--covar", name, "--out", tmp_path / "fit.tsv", check=False
        )
        if done.returncode:
            assert "held" in done.stderr or "refused" in done.stderr, done.stderr
            return
        score = sum(study.dosages[it][inside] for it in of)
        products.append(
            pd.read_csv(tmp_path / "fit.tsv", sep="\t").BETA[0] * score.var() * len(score)
        )
    y = study.table.y[inside]
    found = products[0] - products[1]
    true = (y - y.mean())[::150].sum()
    require(abs(found - true) > 0.01, f"the residuals of twelve carriers add up to {found:.4f}")
