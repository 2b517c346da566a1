"""A stratum has the people whom its label names, and a deposit says who they are."""

import json
import re

import numpy as np

from .marker import known_issue, require
from .study import Study


@known_issue("--by reads a level as a number")
def test_a_stratum_has_the_level_as_it_is_spelt(start, tmp_path):
    study = Study(tmp_path, sites=3, people=600)
    levels = np.array(["2019.1", "2019.10", "2019.10", "2019.11", "2019.11", "2019.11"])
    study.table["wave"] = levels[study.table.index % 6]
    lines = "NAME TYPE LEVELS\ny quantitative NA\nwave categorical 2019.1,2019.10,2019.11\n"
    (study.write() / "dictionary.tsv").write_text(lines.replace(" ", "\t"))
    cluster = start(study.data)
    cluster.run("scan", "submit", "--pheno", "y", "--by", "wave=2019.10,2019.11", "--name", "two")
    scans = json.loads(cluster.run("study", "wait", "two", "--json").stdout)["scans"]
    people = sorted(scan["people"] for scan in scans)
    require(people == [600, 900], f"the strata have {people} people")


@known_issue("any filter on a column whose name has the word `sex` names the scan's sex")
def test_a_deposit_of_both_sexes_names_neither(start, tmp_path):
    study = Study(tmp_path, sites=3)
    study.table["sex_mismatch"] = 1 * (study.table.index % 10 == 0)
    listed = study.write() / "variants.tsv"
    listed.write_text(f"##reference=GRCh38\n{listed.read_text()}")
    cluster = start(study.data)
    cluster.wait(scan := cluster.submit("--pheno", "y", "--keep-if", "sex_mismatch=0"))
    out = tmp_path / "deposit.tsv.gz"
    cluster.run("scan", "results", scan, "--format", "ssf", "--male-code", "1", "--out", out)
    named = re.findall(r'(?m)^sex: "?([MF])\b', (tmp_path / f"{out.name}-meta.yaml").read_text())
    require(not named, f"the deposit names the sex {named}")
