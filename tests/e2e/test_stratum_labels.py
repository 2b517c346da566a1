"""A stratum has the people whom its label names, and a deposit says who they are."""

import json
import re

import numpy as np
import pytest
from known_issues.study import Study

from .cluster import NO_ADMISSION, Cluster, Failed

DICTIONARY = """NAME TYPE LEVELS
y quantitative NA
wave categorical 2019.1,2019.10,2019.11
dose categorical 0.50,1.00
sex* binary NA
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    study = Study(folder := tmp_path_factory.mktemp("labels"), sites=3, people=600)
    table, row = study.table, study.table.index
    levels = np.array(["2019.1", "2019.10", "2019.10", "2019.11", "2019.11", "2019.11"])
    table["wave"], table["dose"] = levels[row % 6], np.where(row % 5 < 2, "0.50", "1.00")
    table["sex"], table["sex_mismatch"] = row % 2, 1 * (row % 7 == 0)
    (study.write() / "dictionary.tsv").write_text(DICTIONARY.replace(" ", "\t"))
    listed = study.data / "variants.tsv"
    listed.write_text(f"##reference=GRCh38\n{listed.read_text()}")
    with Cluster(study.data, folder / "state", NO_ADMISSION) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "by, people",
    [
        ("wave=2019.10,2019.11", {"2019.10": 600, "2019.11": 900}),
        ("wave", {"2019.1": 300, "2019.10": 600, "2019.11": 900}),
        ("dose=0.50,1.00", {"0.5": 720, "1": 1080}),
    ],
)
def test_a_stratum_has_the_level_as_it_is_spelt(cluster, tmp_path, by, people):
    name, out = re.sub(r"\W", "_", by), tmp_path / "compared.tsv"
    cluster.run("scan", "submit", "--pheno", "y", "--by", by, "--name", name)
    scans = json.loads(cluster.run("study", "wait", name, "--json").stdout)["scans"]
    assert sorted(scan["people"] for scan in scans) == list(people.values())
    cluster.run("compare", "--study", name, "--out", out)
    row = dict(zip(*(line.split("\t") for line in out.read_text().splitlines()[:2])))
    assert {level: int(row[f"N_{level}"]) for level in people} == people


def test_two_spellings_of_one_level_are_not_combined(cluster, tmp_path):
    with pytest.raises(Failed, match="named twice"):
        cluster.run("scan", "submit", "--pheno", "y", "--by", "dose=0.5,0.50", "--name", "twice")
    scans = [cluster.submit("--pheno", "y", "--stratum", f"dose={it}") for it in ("0.5", "0.50")]
    for scan in scans:
        cluster.wait(scan)
    with pytest.raises(Failed, match="may overlap"):
        cluster.run("meta", *scans, "--out", tmp_path / "meta.tsv")


@pytest.mark.parametrize("further, sexes", [([], []), (["--keep-if", "sex=1"], ["M"])])
def test_a_deposit_names_a_sex_only_if_the_scan_has_no_other(cluster, tmp_path, further, sexes):
    cluster.wait(scan := cluster.submit("--pheno", "y", "--keep-if", "sex_mismatch=0", *further))
    out = tmp_path / "deposit.tsv.gz"
    cluster.run("scan", "results", scan, "--format", "ssf", "--male-code", "1", "--out", out)
    metadata = (tmp_path / f"{out.name}-meta.yaml").read_text()
    assert re.findall(r'(?m)^sex: "?([MF])\b', metadata) == sexes
