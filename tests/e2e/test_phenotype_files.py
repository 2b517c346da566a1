"""Phenotype files are read as PLINK, REGENIE and spreadsheets write them, and codes are caught."""

import gzip
import shutil

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Scan, compare

from .cluster import NO_ADMISSION, Cluster, synth
from .cohorts import edit_phenotypes, read_phenotypes, write_phenotypes

CODED = "site02"


def add_columns(site, table):
    """The true values. `with_codes` spoils them at one site."""
    random, people = np.random.default_rng(int(site[-2:])), len(table)
    table["score"] = random.normal(size=people)
    table["change"] = random.normal(0, 8, people).round()  # -9 is an ordinary value here
    table.loc[40, "change"] = np.nan  # as this shows
    table["bmi"] = random.normal(27, 4, people)
    table["one_two"] = table["asked"] = table["disease"]
    if site == CODED:
        table.loc[:29, ["score", "bmi", "asked"]] = np.nan
    return table


def with_codes(table):
    table = table.fillna({"score": -9, "bmi": -999, "asked": -1})
    table.loc[table.index[table["asked"] == -1][:10], "asked"] = 9
    return table.assign(one_two=table["one_two"] + 1)


def rename_samples(site, families, ids):
    path = site / "genotypes.psam"
    pd.DataFrame({"#FID": families, "IID": ids}).to_csv(path, sep="\t", index=False)


def in_genotype_order(site):
    ids = pd.read_csv(site / "genotypes.psam", sep="\t", dtype=str).rename(columns={"#IID": "IID"})
    return ids[["IID"]].merge(read_phenotypes(site), how="left")


def rewrite(site):
    """Gives each site another dialect, and another way to name its people."""
    table, path = in_genotype_order(site), site / "phenotypes.tsv"
    numbers = np.arange(len(table))
    text = lambda table, **how: table[::-1].to_csv(index=False, **{"na_rep": "NA", **how})
    if site.name == "site01":  # IIDs that repeat between families, and REGENIE's two files
        table = table.assign(IID=numbers % 3, FID=[f"family{n // 3}" for n in numbers])
        rename_samples(site, table["FID"], table["IID"])
        path.write_text(text(table.drop(columns=["age", "sex"]), sep=" "))
        (site / "covariates.tsv").write_text(text(table[["FID", "IID", "age", "sex"]], sep=" "))
    elif site.name == CODED:
        write_phenotypes(site, with_codes(table))
    elif site.name == "site03":  # samples named FID_IID, and a spreadsheet's "Unicode text"
        table.insert(0, "#FID", "fam")
        rename_samples(site, "0", "fam_" + table["IID"])
        path.write_bytes(text(table, sep="\t", lineterminator="\r\n").encode("utf-16"))
    elif site.name == "site04":
        path.unlink()
        csv = text(table.assign(note="Müller, A."), na_rep="").encode("latin-1")
        (site / "phenotypes.csv.gz").write_bytes(gzip.compress(csv))
    elif site.name == "site05":
        path.write_bytes(text(table, sep="\t", lineterminator="\r").encode("utf-8-sig"))
    else:  # ids whose zeros a spreadsheet will drop
        table["IID"] = [f"{n:05}" for n in numbers]
        rename_samples(site, "0", table["IID"])
        write_phenotypes(site, table)


@pytest.fixture(scope="module")
def truth(tmp_path_factory):
    folder = synth(tmp_path_factory.mktemp("truth"), sites=6, people=6000, variants=60)
    edit_phenotypes(folder, add_columns)
    return folder


@pytest.fixture(scope="module")
def cluster(truth, tmp_path_factory):
    folder = tmp_path_factory.mktemp("dialects")
    shutil.copytree(truth, folder / "data")
    for site in (folder / "data/sites").iterdir():
        rewrite(site)
    with Cluster(folder / "data", folder / "state", NO_ADMISSION) as cluster:
        yield cluster


def notices(cluster, scan, truth=None):
    """Runs the scan, checks it against the true data if they are given, and returns its notices."""
    scan_id = cluster.submit(*scan.arguments())
    cluster.wait(scan_id)
    if truth:
        compare(Data(truth), scan, cluster.results(scan_id), jobs=1).require()
    return [one for one in cluster.scan_status(scan_id)["notices"] if one.startswith("site ")]


def test_every_dialect_gives_the_pooled_fit_and_no_warning(cluster, truth):
    assert notices(cluster, Scan("disease", ["age", "sex", "change"]), truth) == []
    assert notices(cluster, Scan("change", ["age"]), truth) == []


def test_codes_stop_a_scan_until_they_are_declared(cluster, truth):
    remedies = {name: f"{name} CODE=NA" for name in ("score", "bmi", "asked")}
    for trait, remedy in {**remedies, "one_two": "one_two 1=0 2=1"}.items():
        done = cluster.wait(cluster.submit("--pheno", trait), check=False)
        assert done.returncode != 0 and CODED in done.stderr and remedy in done.stderr
        assert "site01" not in done.stderr

    findings = cluster.run("doctor", cluster.config(f"{CODED}-gateway"), check=False).stdout
    assert "`-999`" in findings and "`-999`" not in cluster.log(f"{CODED}-gateway")

    declared = "one_two 1=0 2=1 0=NA\nasked -1=NA 9=NA\nbmi -999=NA\nscore -9=NA\n"
    (cluster.data / "sites" / CODED / "recode.txt").write_text(declared)
    assert notices(cluster, Scan("one_two", ["bmi"]), truth) == []
    assert notices(cluster, Scan("asked", ["age"]), truth) == []
    assert notices(cluster, Scan("score", ["age"]), truth) == []


def test_ids_that_a_spreadsheet_changed_are_matched_and_reported(cluster, truth):
    site = cluster.data / "sites/site06"
    table = read_phenotypes(site)
    try:
        write_phenotypes(site, table.astype({"IID": int}))
        (notice,) = notices(cluster, Scan("height", ["age"]), truth)
        assert "site06" in notice and "leading zeros" in notice
    finally:
        write_phenotypes(site, table)


def test_files_that_were_never_whole_are_reported_to_operator_and_analyst(truth, tmp_path):
    data = shutil.copytree(truth, tmp_path / "data")
    cut, renamed = (read_phenotypes(data / "sites" / site) for site in ("site01", "site03"))
    write_phenotypes(data / "sites/site01", cut[: len(cut) * 3 // 4])
    write_phenotypes(data / "sites/site03", renamed.assign(IID=renamed["IID"].str.upper()))
    cluster = Cluster(data, tmp_path / "state", NO_ADMISSION)
    try:
        told = cluster.up().stderr
        first, second, third = notices(cluster, Scan("height"))
        assert "site03 analyses nobody" in third
        assert "site01" in first and "no line for many" in first and first in told
        assert "site03" in second and "do not match" in second and second in told
        assert f"{len(cut) - len(cut) * 3 // 4} without a line" in cluster.log("site01-gateway")
    finally:
        cluster.close()
