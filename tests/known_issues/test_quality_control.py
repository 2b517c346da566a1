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
