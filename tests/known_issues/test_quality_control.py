"""Quality control names the sites whose files are wrong, and no others."""

import numpy as np
from e2e.cohorts import declare, write_sexes

from .marker import known_issue, require
from .study import Study, snps
from .support import finish
from .test_disclosure import MODEL, STANDARD


def with_chromosome_x(folder):
    on_x = [it._replace(position=3_000_000 + 60_000 * k) for k, it in enumerate(snps(150, "X"))]
    study = Study(folder, snps(150) + on_x, people=500)
    is_male = np.arange(2500) % 2
    for variant in on_x:
        haploid = 2 * study.random.binomial(1, 0.3, 2500)
        study.dosages[variant] = np.where(is_male, haploid, study.dosages[variant])
    for site in study.sites:
        declare(study.data / "sites" / site, sex="sexes.tsv")
        write_sexes(study.file("sexes.tsv", site), study.ids(site), is_male[study.at(site)])
    return study, is_male


def notices(cluster, *words):
    return " ".join(cluster.scan_status(finish(cluster, *MODEL, *words))["notices"])


@known_issue("any column whose name has the word is taken for sex")
def test_an_unused_column_with_sex_in_its_name_accuses_no_site(start, tmp_path):
    study, is_male = with_chromosome_x(tmp_path)
    study.table["sex"] = is_male
    study.table["sex_hormone_use"] = study.random.binomial(1, 0.1, 2500)
    said = notices(start(study.write(), STANDARD), "--covar", "sex")
    require("sex" not in said, said)


@known_issue("a site's frequencies in all of its people are compared with those of the stratum")
def test_a_scan_of_one_ancestry_does_not_accuse_a_sound_site(start, tmp_path):
    study = Study(tmp_path, snps(400), people=[3400, *[330] * 4])
    place = study.table.groupby(study.home).cumcount().to_numpy()
    is_african = place < np.where(study.at("a"), 680, 30)
    study.table["ancestry"] = np.where(is_african, "AFR", "EUR")
    for marker in snps(400)[::10]:
        study.dosages[marker] = 1.0 * study.random.binomial(2, np.where(is_african, 0.3, 0.15))
    said = notices(start(study.write(), STANDARD), "--stratum", "ancestry=AFR")
    require("wrong sign" not in said, said)
