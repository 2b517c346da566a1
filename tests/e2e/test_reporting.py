"""A scan's status, exports and report say what a paper needs, and warn of what would mislead."""

import gzip
import json
import math
import shutil
from decimal import Decimal
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from oracle.comparison import COLUMNS, read_results

from .cluster import NO_ADMISSION, Cluster, synth
from .cohorts import declare

PEOPLE, VARIANTS = 600, 400
PARTS_OF_X = [name for name in ("PAR1", "X", "PAR2") for _ in range(10)]
CHROMOSOMES = ["1"] * (VARIANTS - len(PARTS_OF_X)) + PARTS_OF_X


def write_site(folder, site, rng):
    """Frequencies differ between the sites, and so does the trait `drifted`. The last site lacks
    the first variant, and the second variant has no carriers."""
    frequencies = rng.uniform(0.1, 0.5, (VARIANTS, 1))
    frequencies[1] = 0
    dosages = rng.binomial(2, frequencies, (VARIANTS, PEOPLE))
    ids = [f"{site}_{person}" for person in range(PEOPLE)]
    lines = ["##fileformat=VCFv4.2", '##FORMAT=<ID=GT,Number=1,Type=String,Description="">']
    lines.append("\t".join([*"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT".split(), *ids]))
    for index in range(site == 3, VARIANTS):
        calls = np.array(["0/0", "0/1", "1/1"])[dosages[index]]
        variant = f"{CHROMOSOMES[index]} {1000 * index + 1} v{index} A G . . . GT".split()
        lines.append("\t".join([*variant, *calls]))
    declare(folder, sex="ploidy")
    (folder / "genotypes.vcf.gz").write_bytes(gzip.compress("\n".join([*lines, ""]).encode()))
    noise = rng.normal(size=PEOPLE)
    traits = {"disease": rng.binomial(1, 0.3, PEOPLE), "drifted": site + noise}
    traits |= {"tiny": 1e-6 * (dosages[2] + 0.2 * noise), "few": np.arange(PEOPLE) < 20}
    table = pd.DataFrame({"IID": ids, **traits}).astype({"few": int})
    table.to_csv(folder / "phenotypes.tsv", sep="\t", index=False)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder, rng = tmp_path_factory.mktemp("reporting"), np.random.default_rng(1)
    for site in range(4):
        write_site(folder / f"data/sites/s{site}", site, rng)
    rules = NO_ADMISSION | {"min_carriers": 150}
    with Cluster(folder / "data", folder / "state", rules=rules) as cluster:
        yield cluster


def finish(cluster, *words):
    scan_id = cluster.submit(*words)
    cluster.wait(scan_id)
    return scan_id, cluster.scan_status(scan_id)


def report(cluster, scan_id, tmp_path):
    cluster.run("scan", "report", scan_id, "--out", tmp_path / "report.html")
    return (tmp_path / "report.html").read_text()


def test_a_pseudoautosomal_name_selects_only_that_part_of_x(cluster):
    def scanned(name):
        rows = read_results(cluster.scan("--pheno", "disease", "--chr", name))
        return [row["CHROM"] for row in rows]

    assert scanned("PAR1") == ["PAR1"] * 10 and scanned("chrPAR2") == ["PAR2"] * 10
    assert scanned("XY") == scanned("25") == ["PAR1"] * 10 + ["PAR2"] * 10
    assert scanned("X") == PARTS_OF_X
    for name in ("PAR2:1-375000", "25-26"):
        assert cluster.run(
            "scan", "submit", "--pheno", "few", "--chr", name, check=False
        ).returncode


def test_ssf_metadata_states_the_whole_model(cluster, tmp_path):
    model = "--cat-covar few --site-covar tiny --condition v6 --keep-if disease=1 --chr X"
    scan_id, _ = finish(cluster, "--pheno", "drifted", *model.split())
    cluster.run("scan", "results", scan_id, "--format", "ssf", "--out", tmp_path / "x.tsv.gz")
    metadata = (tmp_path / "x.tsv.gz-meta.yaml").read_text()
    assert 'covariates: ["few","tiny (within each site)","1:6001:A:G","site"]' in metadata
    assert "keep_if: disease=1" in metadata and "state: complete" in metadata


def test_ssf_has_the_imputation_quality_and_the_sex_of_a_stratum(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=3000, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "height", "--stratum", "sex=0", "--info"))
        rows, ssf = pd.read_csv(cluster.results(scan), sep="\t"), tmp_path / "x.tsv.gz"
        for options, sex in ([], "F"), (["--male-code", "0"], "M"):
            done = cluster.run("scan", "results", scan, "--format", "ssf", "--out", ssf, *options)
            assert f'\nsex: "{sex}"\n' in Path(f"{ssf}-meta.yaml").read_text()
            assert ("take sex=1 for male" in done.stderr) == (not options)
        cluster.run("verify", ssf)
    expected = rows.INFO[rows.STATUS == "OK"].clip(0, 1)
    assert list(pd.read_csv(ssf, sep="\t")["info"]) == list(expected) and expected.min() < 0.99


def test_cases_controls_and_withheld_rows_are_counted_everywhere(cluster, tmp_path):
    scan_id, status = finish(cluster, "--pheno", "disease")
    tables = [pd.read_csv(path, sep="\t") for path in cluster.data.glob("sites/*/phenotypes.tsv")]
    cases = int(pd.concat(tables).disease.sum())
    controls = 4 * PEOPLE - cases
    counts = {"people": 4 * PEOPLE, "cases": cases, "estimates": VARIANTS - 1, "withheld": 1}
    assert counts.items() <= status.items()
    assert not any("inflation" in notice for notice in status["notices"])
    text = cluster.run("scan", "status", scan_id).stdout
    assert f"{cases} cases and {controls} controls" in text and "for too few" in text
    assert f" {cases} " in cluster.run("scan", "list").stdout
    assert f"<b>{controls:,}</b>controls" in report(cluster, scan_id, tmp_path)

    rows = read_results(cluster.results(scan_id))
    assert list(rows[0]) == COLUMNS and {row["N_CASES"] for row in rows} == {str(cases)}
    assert [row["CHROM"] for row in rows] == CHROMOSOMES

    ssf = tmp_path / "ssf.tsv.gz"
    cluster.run("scan", "results", scan_id, "--format", "ssf", "--out", ssf)
    first = pd.read_csv(ssf, sep="\t", keep_default_na=False).iloc[0]
    assert (first.n, first.ref_allele) == (3 * PEOPLE, "#NA")
    (samples,) = (line for line in Path(f"{ssf}-meta.yaml").open() if line.startswith("samples"))
    (sample,) = json.loads(samples.partition(":")[2])
    assert (sample["case_count"], sample["control_count"]) == (cases, controls)
    cluster.run("verify", ssf)


def test_ssf_names_the_reference_allele_only_for_a_list_that_is_declared_aligned(cluster, tmp_path):
    data = shutil.copytree(cluster.data, tmp_path / "data")
    variants = (cluster.state / "variants.tsv").read_text()
    (data / "variants.tsv").write_text("##reference=GRCh38\n" + variants)
    ssf = tmp_path / "ssf.tsv.gz"
    with Cluster(data, tmp_path / "state", rules=cluster.rules) as aligned:
        scan_id, _ = finish(aligned, "--pheno", "disease")
        aligned.run("scan", "results", scan_id, "--format", "ssf", "--out", ssf)
        aligned.run("verify", ssf)
    assert set(pd.read_csv(ssf, sep="\t").ref_allele) == {"OA"}


def test_rows_show_only_the_published_digits_and_p_never_underflows(cluster):
    for trait in ("disease", "tiny"):
        export = cluster.results(finish(cluster, "--pheno", trait)[0])
        rows = [row for row in read_results(export) if row["STATUS"] == "OK"]
        for row in rows:
            beta, se, frequency, chisq = (
                Decimal(row[name]).normalize() for name in ("BETA", "SE", "ALT_FREQ", "CHISQ")
            )
            step = Decimal(10) ** min(-7, se.adjusted() - 4)
            assert beta % step == se % step == frequency % Decimal("1e-6") == 0
            digits = len(chisq.as_tuple().digits)
            assert digits <= 6 or (digits <= 9 and chisq % Decimal("0.01") == 0)
            assert math.isclose(-Decimal(row["P"]).log10(), float(row["LOG10P"]), abs_tol=1e-9)
        cluster.run("verify", export)
    assert max(float(row["LOG10P"]) for row in rows) > 400 and rows[0]["N_CASES"] == "NA"


def test_extreme_inflation_gets_a_notice(cluster, tmp_path):
    for options, is_confounded in (([], True), (["--site-intercepts"], False)):
        scan_id, status = finish(cluster, "--pheno", "drifted", *options)
        for text in (" ".join(status["notices"]), report(cluster, scan_id, tmp_path)):
            assert ("inflation is extreme" in text) == is_confounded


def test_a_scan_with_only_withheld_rows_says_so(cluster, tmp_path):
    scan_id, status = finish(cluster, "--pheno", "drifted", "--keep-if", "few=1")
    assert (status["estimates"], status["withheld"]) == (0, VARIANTS)
    assert any("has no estimate" in notice for notice in status["notices"])
    html = report(cluster, scan_id, tmp_path)
    assert "has no estimate" in html and "reaches genome-wide" not in html


def test_a_scan_that_never_ran_cannot_be_exported(cluster, tmp_path):
    scan_id = cluster.submit("--pheno", "absent")
    cluster.wait(scan_id, check=False)
    for verb, name in (("results", "none.tsv"), ("report", "none.html")):
        done = cluster.run("scan", verb, scan_id, "--out", tmp_path / name, check=False)
        assert done.returncode != 0 and "never ran" in done.stderr
    assert not list(tmp_path.iterdir())
