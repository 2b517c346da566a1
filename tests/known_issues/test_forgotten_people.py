"""The history remembers whom a scan analysed, even if its recipe can no longer be computed."""

import numpy as np

from .marker import require
from .study import Study, snps, variant_id, write_records
from .support import finish
from .test_disclosure import MODEL, STANDARD

*VARIANTS, ADDED = snps(31)
CONDITION = ("--condition", variant_id(VARIANTS[8]))
MEN, WOMEN = ((*MODEL, "--stratum", f"sex={code}") for code in (1, 2))


def one_without_sex(folder):
    study = Study(folder, VARIANTS, people=600)
    study.table["sex"], study.table["bmi"] = study.table.index % 2 + 1.0, 25 + study.normal()
    study.table.loc[10, "sex"] = np.nan
    return study


def scan_all_but_men(cluster, *options_of_women):
    finish(cluster, *MODEL)
    finish(cluster, *WOMEN, *options_of_women)
    assert "distance" in cluster.run("scan", "submit", *MEN, "--dry-run", check=False).stderr


def require_men_held(cluster):
    status = cluster.outcome(cluster.submit(*MEN))
    assert status["state"] in ("held", "complete"), status
    require(status["state"] == "held", "everyone less women and men is one person")


def lengthen_list(cluster, study):
    cluster.down()
    study.dosages[ADDED] = study.random.binomial(2, 0.3, len(study.home)) * 1.0
    study.write()
    cluster.up()
    cluster.rebuild()


def test_a_new_list_does_not_erase_the_people_of_a_conditional_scan(start, tmp_path):
    study = one_without_sex(tmp_path)
    scan_all_but_men(cluster := start(study.write(), STANDARD), *CONDITION)
    lengthen_list(cluster, study)
    require_men_held(cluster)


def test_a_renamed_covariate_does_not_erase_the_people_of_a_scan(start, tmp_path):
    study = one_without_sex(tmp_path)
    scan_all_but_men(cluster := start(study.write(), STANDARD), "--covar", "bmi")
    study.table = study.table.rename(columns={"bmi": "bmi_baseline"})
    study.write(own_genotypes=study.sites)
    cluster.rebuild()
    require_men_held(cluster)


def test_reordered_samples_do_not_erase_the_people_of_a_conditional_scan(start, tmp_path):
    study = one_without_sex(tmp_path)
    scan_all_but_men(cluster := start(study.write(), STANDARD), *CONDITION)
    cluster.down()
    for site in study.sites:
        backwards = {variant: calls[::-1] for variant, calls in study.calls(site).items()}
        write_records(study.file("genotypes.vcf.gz", site), study.ids(site)[::-1], backwards)
    cluster.up()
    require_men_held(cluster)


def test_a_rebuild_settles_a_withdrawal_despite_a_conditional_scan_of_an_old_list(start, tmp_path):
    study = Study(tmp_path, VARIANTS)
    finish(cluster := start(study.write(), STANDARD), *MODEL, *CONDITION)
    lengthen_list(cluster, study)
    study.file("withdrawn.txt").write_text("a5\n")
    cluster.rebuild()
    status = cluster.outcome(cluster.submit(*MODEL))
    assert status["state"] in ("held", "complete"), status
    require(status["state"] == "complete", status["reason"])


def test_a_near_copy_is_refused_after_the_list_has_lost_the_earlier_variant(start, tmp_path):
    study, (first, copy) = Study(tmp_path, VARIANTS), VARIANTS[8:10]
    study.dosages[first][::300] = 0
    study.dosages[copy] = study.dosages[first] + (study.table.index % 300 == 0)
    finish(cluster := start(study.write(), STANDARD), *MODEL, *CONDITION)
    del study.dosages[first]
    lengthen_list(cluster, study)
    state = cluster.outcome(cluster.submit(*MODEL, "--condition", variant_id(copy)))["state"]
    require(state != "complete", "two conditioning variants differ in five people")
