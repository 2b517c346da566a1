"""Which earlier variants and covariates a conditioning variant is compared with."""

from contextlib import contextmanager

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import Cluster
from known_issues.study import Study, snps, variant_id, write_records

ADDED, *VARIANTS = snps(31)
ONE, COPY, THIRD = VARIANTS[:3]
ROW = np.arange(1500)


@contextmanager
def running(data, tmp_path):
    with Cluster(data, tmp_path / "state", {}) as cluster:

        def outcome(variant, *words):
            scan = cluster.submit("--pheno", "y", "--condition", variant_id(variant), *words)
            status = cluster.outcome(scan)
            return (
                "a copy" if "on that one instead" in (status["reason"] or "") else status["state"]
            )

        yield cluster, outcome


def with_copy(study, one, copy):
    study.dosages[one][::300] = 0
    study.dosages[copy] = study.dosages[one] + (ROW % 300 == 0)
    return study


def test_a_near_copy_of_a_conditioning_variant_is_still_refused_after_a_new_list(tmp_path):
    study = with_copy(Study(tmp_path, VARIANTS), ONE, COPY)
    with running(study.write(), tmp_path) as (cluster, outcome):
        assert [outcome(ONE), outcome(COPY)] == ["complete", "a copy"]
        cluster.down()
        study.dosages[ADDED] = study.random.binomial(2, 0.3, len(ROW)) * 1.0
        study.write()
        cluster.up()
        cluster.rebuild()
        assert [outcome(it) for it in (COPY, ONE, THIRD)] == ["a copy", "complete", "complete"]


def test_a_near_copy_is_refused_however_far_away_it_is(tmp_path):
    copy, unlinked = snps(2, "3")
    study = with_copy(Study(tmp_path, [*VARIANTS, copy, unlinked]), ONE, copy)
    study.dosages[copy] = 2 - study.dosages[copy]
    study.dosages |= dict.fromkeys(snps(20_001, "2"), np.full(len(ROW), np.nan))
    with running(study.write(), tmp_path) as (_, outcome):
        outcomes = [outcome(it, "--region", "1") for it in (ONE, unlinked, copy, ONE)]
        assert outcomes == ["complete", "complete", "a copy", "complete"]


@pytest.mark.parametrize("order", [1, -1])
def test_a_covariate_may_not_differ_from_a_conditioning_variant_in_a_few(order, tmp_path):
    study = with_copy(Study(tmp_path, VARIANTS), ONE, COPY)
    study.table["typed"] = study.dosages[COPY]
    with running(study.write(), tmp_path) as (cluster, outcome):
        first, second = [("--covar", "typed"), ("--condition", variant_id(ONE))][::order]
        cluster.scan("--pheno", "y", *first)
        assert cluster.outcome(cluster.submit("--pheno", "y", *second))["state"] == "held"
        assert outcome(THIRD, "--covar", "age") == "complete"


def test_variants_whose_males_are_halved_must_differ_in_enough_of_each_sex(tmp_path):
    one, copy, unlinked = variants = snps(3, "X", 50_000_000)
    study, is_male = Study(tmp_path, VARIANTS + variants), ROW % 2 == 1
    study.table["sex"] = 2 - is_male
    with_copy(study, one, copy)
    for variant in variants:
        study.dosages[variant][is_male] = 2 * study.random.binomial(1, 0.3, is_male.sum())
    study.write(own_genotypes=study.sites)
    for site in study.sites:
        write_records(study.file("genotypes.vcf.gz", site), study.ids(site), study.calls(site))
        sexes = pd.DataFrame({"IID": study.ids(site), "SEX": study.table.sex[study.at(site)]})
        sexes.to_csv(study.file("sex.tsv", site), sep="\t", index=False)
        study.file("declarations.toml", site).write_text('sex = "sex.tsv"\n')
    with running(study.data, tmp_path) as (_, outcome):
        outcomes = [
            outcome(it, *"--x-males 0/1 --males sex=1 --build b38".split())
            for it in (one, unlinked, copy)
        ]
        assert outcomes == ["complete", "complete", "a copy"]


def test_a_variant_that_was_refused_for_its_sites_does_not_block_its_neighbour(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6, people=250)
    study.table["centre"] = np.where(study.at("abc"), 7, 5)
    study.dosages[ONE] = 1.0 * (~study.at("a") & (ROW % 20 == 1))
    with running(with_copy(study, ONE, COPY).write(), tmp_path) as (_, outcome):
        assert outcome(ONE, "--covar", "centre") == "refused"
        assert outcome(COPY, "--covar", "centre") == "complete"
        assert [outcome(ONE), outcome(COPY)] == ["a copy", "complete"]


def test_a_new_variant_beside_an_unlisted_one_runs_after_an_approval(tmp_path):
    (distant,), (elsewhere,) = snps(1, "1", 9_000_000), snps(1, "2")
    study = Study(tmp_path, [*VARIANTS, distant, elsewhere])
    with running(study.write(), tmp_path) as (cluster, outcome):
        assert [outcome(ONE), outcome(THIRD)] == ["complete"] * 2
        cluster.down()
        del study.dosages[ONE]
        study.write()
        cluster.up()
        assert [outcome(it) for it in (THIRD, distant, elsewhere)] == ["complete"] * 3
        held = cluster.submit("--pheno", "y", "--condition", variant_id(COPY))
        status = cluster.outcome(held)
        assert status["state"] == "held" and variant_id(ONE) in status["reason"], status
        cluster.approve(held)
        cluster.wait(held)
        assert outcome(COPY, "--covar", "age") == "complete"
