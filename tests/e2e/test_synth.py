"""`cofit synth` writes what outside tools read, and cohorts as awkward as it promises."""

import hashlib
import shutil

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Design, Scan, expected_rows

from .cluster import cofit, synth
from .cohorts import COVARIATES, plink2, read_phenotypes, tool

SMALL = {"sites": 4, "people": 1500, "variants": 300, "seed": 3}


def matrix(data, variants):
    return np.array([np.concatenate(list(data.dosages(v).values())) for v in variants])


def contents(folder):
    return {p.relative_to(folder): p.read_bytes() for p in folder.rglob("*") if p.is_file()}


@pytest.fixture(scope="module")
def small(tmp_path_factory):
    return Data(synth(tmp_path_factory.mktemp("small"), **SMALL))


@pytest.fixture(scope="module")
def borealis(tmp_path_factory):
    folder = tmp_path_factory.mktemp("borealis")
    return Data(synth(folder, preset="borealis", people=31_000, variants=4000))


@pytest.mark.parametrize("format_, grid", [("bgen", 1 / 255), ("vcf", 1e-3), ("bcf", 1e-3)])
def test_each_format_holds_the_same_dosages(small, tmp_path, format_, grid):
    other = Data(synth(tmp_path, format=format_, **SMALL))
    expected = matrix(small, small.listed)
    np.testing.assert_allclose(matrix(other, small.listed), expected, rtol=0, atol=0.501 * grid)


def test_bed_holds_the_confident_calls(small, tmp_path):
    dosages = matrix(small, small.listed)
    calls = np.where(abs(dosages - dosages.round()) <= 0.4, dosages.round(), np.nan)
    np.testing.assert_array_equal(
        matrix(Data(synth(tmp_path, format="bed", **SMALL)), small.listed), calls
    )


def test_plink2_and_bcftools_read_every_format(tmp_path):
    data = synth(tmp_path / "data", sites=8, people=3000, variants=200, format="mixed")
    prefix = {n: data / f"sites/site0{n}/genotypes" for n in range(1, 9)}
    out = ["--out", tmp_path / "plink"]
    plink2("--pfile", prefix[1], "--validate", *out)
    plink2("--bfile", prefix[4], "--validate", *out)
    for n in (3, 8):
        bgen = ["--bgen", f"{prefix[n]}.bgen", "ref-first", "--sample", f"{prefix[n]}.sample"]
        plink2(*bgen, "--make-pgen", *out)
    for option, path in (("--vcf", f"{prefix[2]}.vcf.gz"), ("--bcf", f"{prefix[5]}.bcf")):
        plink2(option, path, "dosage=DS", "--make-pgen", *out)
        tool("bcftools", "index", path)
        assert tool("bcftools", "view", "-H", "-r", "chr22", path).startswith("chr22\t")


def test_the_seed_decides_everything(small, tmp_path, monkeypatch):
    monkeypatch.setenv("RAYON_NUM_THREADS", "1")
    assert contents(synth(tmp_path / "same", **SMALL)) == contents(small.folder)
    assert contents(synth(tmp_path / "other", **SMALL | {"seed": 4})) != contents(small.folder)


def test_chosen_variants_are_drawn_as_the_whole_has_them(small, tmp_path):
    (tmp_path / "ids").write_text("syn299\nsyn0\nsyn17\n")
    part = Data(synth(tmp_path / "part", only=tmp_path / "ids", **SMALL))
    assert list(part.listed.values()) == ["syn0", "syn17", "syn299"]
    np.testing.assert_array_equal(matrix(part, part.listed), matrix(small, part.listed))
    site = "sites/site02"
    assert read_phenotypes(part.folder / site).equals(read_phenotypes(small.folder / site))


def test_existing_data_are_not_overwritten(small, tmp_path):
    shutil.copytree(small.folder, tmp_path / "data")
    assert "not empty" in cofit("synth", "--out", tmp_path / "data", check=False).stderr
    assert contents(tmp_path / "data") == contents(small.folder)


def test_borealis_is_mostly_common_and_does_not_compress_away(borealis, tmp_path):
    frequency = np.nanmean(matrix(borealis, list(borealis.listed)[::4]), axis=1) / 2
    assert (np.minimum(frequency, 1 - frequency) > 0.05).mean() >= 0.6
    largest = borealis.sites["site01"]
    plink2("--pfile", largest.folder / "genotypes", "--make-pgen", "--out", tmp_path / "again")
    assert (tmp_path / "again.pgen").stat().st_size / len(largest.people) / 4000 >= 0.4
    assert {variant.chromosome for variant in borealis.listed} == set(map(str, range(1, 23)))


def test_borealis_has_a_week_of_traits(borealis):
    tables = [read_phenotypes(site.folder) for site in borealis.sites.values()]
    means = pd.concat(tables).iloc[:, 1:31].mean()
    assert means["disease"] == pytest.approx(0.1, rel=0.05)
    assert means["rare_disease"] == pytest.approx(0.002, rel=0.1)
    assert (means.between(0.045, 0.51).sum(), means.between(0.0015, 0.011).sum()) == (18, 6)
    by_site = [table["disease"].mean() for table in tables]
    assert max(by_site) > 1.3 * min(by_site)


def test_true_loci_are_found(borealis):
    loci = pd.read_csv(borealis.folder / "true_loci.tsv", sep="\t").query("TRAIT == 'disease'")
    by_id = {id_: variant for variant, id_ in borealis.listed.items()}
    design = Design(borealis, Scan("disease", COVARIATES), borealis.sites)
    rows = expected_rows(borealis, design, [by_id[id_] for id_ in loci["ID"]], 20, jobs=1)
    assert max(abs(row.fit.beta / row.fit.se) for row in rows) > 6
    assert all(abs(row.fit.beta - true) < 5 * row.fit.se for row, true in zip(rows, loci["EFFECT"]))


def test_borealis_is_byte_for_byte_what_release_0_1_0_wrote(borealis):
    files = contents(borealis.folder)
    files = {path: data for path, data in files.items() if path.suffix not in (".toml", ".gtf")}
    digest = hashlib.sha256(b"".join(files[path] for path in sorted(files))).hexdigest()
    assert digest.startswith("42cfaf108c3cc9587494ae1efe83d255")


@pytest.fixture(scope="module")
def diverse(tmp_path_factory):
    folder = tmp_path_factory.mktemp("diverse")
    return Data(synth(folder, preset="diverse", sites=4, people=12_000, variants=600))


@pytest.mark.filterwarnings("ignore:Mean of empty slice")
def test_diverse_has_distant_sites_and_wholly_fractional_dosages(diverse):
    dosages = [diverse.dosages(variant) for variant in diverse.listed]
    first, second = (np.array([d[site] for d in dosages]) for site in ("site01", "site02"))
    p, q = np.nanmean(first, axis=1) / 2, np.nanmean(second, axis=1) / 2
    hudson_fst = np.nansum((p - q) ** 2) / np.nansum(p * (1 - q) + q * (1 - p))
    assert hudson_fst > 0.1
    assert (first != first.round()).all(axis=1).mean() > 0.85


def test_exact_zeros_change_only_the_residues_of_rare_variants(diverse, tmp_path):
    size = {"sites": 4, "people": 12_000, "variants": 600}
    zeros = Data(synth(tmp_path, None, "--exact-zeros", preset="diverse", **size))
    old, new = (
        np.nan_to_num([data.dosages(variant)["site01"] for variant in diverse.listed])
        for data in (diverse, zeros)
    )
    changed = old != new
    assert 0.2 < changed.any(axis=1).mean() < 0.6
    np.testing.assert_array_equal(new[changed], old[changed].round())
    assert abs(new - old).max() < 0.002


def test_diverse_has_each_site_s_own_components_and_batches(diverse):
    for site in diverse.sites.values():
        table = read_phenotypes(site.folder)
        own = table[[f"sitePC{k}" for k in range(1, 11)]].to_numpy()
        np.testing.assert_allclose(own.mean(axis=0), 0, atol=1e-7)
        np.testing.assert_allclose(own[:, 0] @ own, np.eye(10)[0], atol=0.02)
        assert table["batch"].nunique() >= 2


@pytest.mark.parametrize("preset", ["borealis", "diverse"])
def test_each_trait_of_the_week_has_its_own_missing_people(preset, request):
    table = read_phenotypes(request.getfixturevalue(preset).sites["site01"].folder)
    missing = pd.concat([table.iloc[:, 1:31], table["bmi"]], axis=1).isna()
    assert missing.any().all() and len(missing.T.drop_duplicates()) == 31


def test_diverse_has_rare_traits_that_every_third_site_lacks(diverse):
    tables = {name: read_phenotypes(site.folder) for name, site in diverse.sites.items()}
    lacking = {name: list(table.columns[table.isna().all()]) for name, table in tables.items()}
    assert lacking == {"site01": [], "site02": [], "site03": ["rare02", "rare03"], "site04": []}
