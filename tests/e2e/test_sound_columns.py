"""Sound columns that differ between the sites are scanned without a confirmation."""

import numpy as np
import pytest
from known_issues.study import Study

from .cluster import NO_ADMISSION, Cluster
from .cohorts import export, write_sexes


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    study = Study(folder := tmp_path_factory.mktemp("sound"), people=600)
    table, row, at_a = study.table, study.table.index, study.at("a")
    table["batch"] = 1 + row % np.where(at_a, 16, 3)
    ancestries = np.array(["EUR", "SAS", "AFR", "EAS"])
    table["ancestry"] = ancestries[row % 2 + 2 * (at_a | study.at("e") & (row % 4 < 2))]
    table["sex_aneuploidy"] = 1 * (row % 300 == 7)
    study.write()
    for site, men_in_ten in zip(study.sites, [9, 0, 0, 5, 5]):
        is_male = np.arange(600) % 10 < men_in_ten
        sexes = write_sexes(folder / "sexes.tsv", study.ids(site), is_male)
        vcf = study.file("genotypes.vcf.gz", site).rename(folder / "source.vcf.gz")
        export(["--vcf", vcf, "--update-sex", sexes], study.file("", site), "pgen")
    with Cluster(study.data, folder / "state", NO_ADMISSION) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "words",
    [
        "--cat-covar batch",
        "--keep-if batch=1",
        "--keep-if ancestry!=AFR",
        "--cat-covar ancestry",
        "--keep-if sex_aneuploidy=0",
    ],
)
def test_a_sound_column_is_not_outvoted(cluster, words):
    status = cluster.outcome(cluster.submit("--pheno", "y", "--site-intercepts", *words.split()))
    assert status["state"] == "complete", status
