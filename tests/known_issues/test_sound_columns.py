"""Sound data are scanned without a confirmation."""

import numpy as np
import pytest
from e2e.cluster import NO_ADMISSION, Cluster
from e2e.cohorts import export, write_sexes

from .marker import known_issue, require
from .study import Study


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


@known_issue("levels are compared as numbers, and a column's name can make it one of sexes")
@pytest.mark.parametrize(
    "words", ["--cat-covar batch", "--cat-covar ancestry", "--keep-if sex_aneuploidy=0"]
)
def test_a_sound_column_is_not_outvoted(cluster, words):
    status = cluster.outcome(cluster.submit("--pheno", "y", "--site-intercepts", *words.split()))
    assert status["state"] == "complete" or "columns differ" in status["reason"], status
    require(status["state"] == "complete", status["reason"])


@known_issue("--same-people asks for each trait's column, and not for its expression")
def test_the_same_people_have_the_logarithm_of_every_trait(start, tmp_path):
    study = Study(tmp_path, sites=3)
    for k in (1, 2):
        study.table[f"assay{k}"] = np.exp(study.normal()).round(4) * (study.table.index % 300 != k)
    cluster = start(study.write())
    (plan := tmp_path / "plan.csv").write_text(
        "name,pheno\nfirst,log(assay1)\nsecond,log(assay2)\n"
    )
    cluster.run("study", "submit", plan, "--name", "panel", "--same-people")
    cluster.run("study", "wait", "panel")
    people = cluster.scan_status("first")["people"]
    require(people == 894, f"{people} people are analysed, and 894 have both logarithms")
