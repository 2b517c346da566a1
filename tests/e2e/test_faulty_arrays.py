"""Each ordinary fault of an array is corrected, stopped or reported, and clean arrays raise nothing."""

import json
import shutil
import subprocess
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from cyvcf2 import VCF

from . import faulty_arrays as arrays
from .cluster import NO_ADMISSION, Cluster, cofit, flags
from .cohorts import tool
from .faulty_arrays import FAULTS, PEOPLE, Population, Record, edited, write_vcf

SCAN = ("--pheno", "level")


class Imputation:
    """The population, with a model of its panel."""

    def __init__(self, folder):
        self.folder, self.population = folder, Population()
        self.population.write_panel(folder / "panel")
        self.model, self.clean = folder / "model", self.population.array(seed=1)
        self.digest = self.build(self.model)

    def build(self, out, *options, panel="haplotypes.vcf"):
        words = ("panel", "build", panel, "--map", "genetic.map", "--out", out, "--json", *options)
        return json.loads(cofit(*words, cwd=self.folder / "panel").stdout)["model"]

    def run(self, array, out=None, model=None, check=True, prefix="p", ref=None):
        target = write_vcf(self.folder / "array.vcf", array, prefix)
        files = flags(
            model=model or self.model, target=target, out=out or self.folder / "out.vcf.gz"
        )
        declared = ("--sex", target.with_name("sexes.txt"), "--forward-strand")
        declared += ("--ref", ref) if ref else ()
        return cofit("impute", *files, *declared, "--threads", 2, check=check)

    def warnings(self, array):
        return [line for line in self.run(array).stderr.splitlines() if line.startswith("warning")]

    def dosages(self, array, ref=None):
        self.run(array, ref=ref)
        return np.array([v.format("DS")[:, 0] for v in VCF(self.folder / "out.vcf.gz")])


@pytest.fixture(scope="module")
def imputation(tmp_path_factory):
    return Imputation(tmp_path_factory.mktemp("arrays"))


CLEAN = {
    "mosaics": lambda i: i.clean,
    "real people": lambda i: i.population.real,
    "distant ancestry": lambda i: i.population.array(seed=2, founders=5),
    "minor allele as ALT": lambda i: edited(
        i.population.array(seed=3, founders=5),
        Record.swapped,
        lambda _, r: r.haplotypes.mean() > 0.5,
    ),
    "a few missing calls": lambda i: arrays.missing_at_random(i.clean),
    "homozygous males": lambda i: arrays.males_on_x(i.clean, lambda first: first),
    "one chromosome": lambda i: [record for record in i.clean if record.chromosome == "20"],
}


@pytest.mark.parametrize("name", CLEAN)
def test_a_clean_array_raises_no_warning(imputation, name):
    assert imputation.warnings(CLEAN[name](imputation)) == []


@pytest.mark.parametrize("fault", FAULTS)
def test_each_fault_raises_its_own_warning(imputation, fault):
    (warning,) = imputation.warnings(fault(imputation.clean))
    assert FAULTS[fault][0] in warning and "should" in warning


# Without `ref`, the stretch's indel markers are imputed from nothing, and their covariance is noise.
@pytest.mark.parametrize(
    "fault, ref",
    [(arrays.stretch_on_other_strand, "listed"), (arrays.written_over_major_and_minor, None)],
)
def test_no_variant_gets_reversed_dosages(imputation, fault, ref):
    clean = imputation.dosages(imputation.clean)
    faulty = imputation.dosages(fault(imputation.clean), ref)
    covariance = (clean * faulty).mean(axis=1) - clean.mean(axis=1) * faulty.mean(axis=1)
    assert (covariance > -0.05 * clean.var(axis=1) - 1e-3).all()


def test_a_long_stretch_on_the_other_strand_stops(imputation):
    array = edited(imputation.clean, Record.flipped, lambda index, _: 200 <= index < 400)
    assert "strand flip" in imputation.run(array, check=False).stderr


@pytest.mark.parametrize("fault", [arrays.sparser_cases, arrays.small_batch, arrays.failed_markers])
def test_everyone_is_imputed_from_the_same_markers(imputation, fault):
    array = fault(imputation.clean)
    complete = [record for record in array if record.haplotypes.min() >= 0]
    assert (imputation.dosages(array) == imputation.dosages(complete)).all()


def test_an_indel_marker_is_not_taken_for_its_mirror(imputation):
    def is_indel(_, record):
        return record.ref[0] == record.alt[0] and 1 in (len(record.ref), len(record.alt))

    array = edited(imputation.clean, lambda r: replace(r, ref=r.alt, alt=r.ref), is_indel)
    others = [record for record in array if not is_indel(None, record)]
    assert len(others) < len(array)
    assert (imputation.dosages(array) == imputation.dosages(others)).all()
    # In a file that is declared to have every REF last, the same alleles are the panel's indel.
    reversed_file = edited(imputation.clean, Record.swapped)
    assert (imputation.dosages(reversed_file, "last") == imputation.dosages(imputation.clean)).all()


def test_a_second_release_is_recognised_under_another_contig_name(imputation, tmp_path):
    panel = [record for record in imputation.population.panel if record.chromosome == "20"]
    (tmp_path / "map").write_text("pos chr cM\n1 NC_000020.10 0\n20000001 NC_000020.10 20\n")

    def build(records):
        renamed = [replace(record, chromosome="NC_000020.10") for record in records]
        log = imputation.folder / "panel/.cofit-custody"
        options = ("--map", tmp_path / "map", "--out", tmp_path / "model", "--release-log", log)
        return cofit(
            "panel", "build", write_vcf(tmp_path / "a.vcf", renamed), *options, check=False
        )

    assert "refusing a second release" in build(panel).stderr
    others = [record for record in imputation.population.real if record.chromosome == "20"]
    assert build(others).returncode == 0


def write_site(data, name):
    """Writes a site's phenotypes, and returns its folder."""
    folder = data / "sites" / name
    folder.mkdir(parents=True)
    levels = np.random.default_rng(list(name.encode())).normal(size=PEOPLE)
    rows = "".join(f"{name}{person}\t{level:.3f}\n" for person, level in enumerate(levels))
    (folder / "phenotypes.tsv").write_text(f"IID\tlevel\n{rows}")
    return folder


def notices_by_site(cluster, *options):
    scan_id = cluster.submit(*SCAN, *options)
    cluster.wait(scan_id)
    notices = [n for n in cluster.scan_status(scan_id)["notices"] if n.startswith("site ")]
    return sorted(tuple(notice.removeprefix("site ").split(": ", 1)) for notice in notices)


def models_in_provenance(cluster):
    provenance = Path(f"{cluster.scan(*SCAN, '--chr', '20:1-1200000')}.provenance.json")
    return set(dict(json.loads(provenance.read_text())["fields"])["panel_model"].split(","))


def test_warnings_and_models_reach_the_operator_and_the_scans(imputation, tmp_path):
    data, population = tmp_path / "data", imputation.population
    shutil.copytree(imputation.folder / "panel", data / "panel")
    other = imputation.build(tmp_path / "other", "--min-pool", 6, "--release-log", tmp_path / "log")

    def impute(name, array, model=None):
        out = write_site(data, name) / "genotypes.vcf.gz"
        imputation.run(array, out, model, prefix=name)
        return out

    for name, fault in [("clean", list), ("males", arrays.halved_males)]:
        write_vcf(write_site(data, name) / "array.vcf", fault(population.array(len(name))), name)
    on_20 = [record for record in population.array(6) if record.chromosome == "20"]
    write_vcf(write_site(data, "nox") / "array.vcf", on_20, "nox")
    impute("file", population.array(7))
    impute("other", population.array(8), tmp_path / "other")
    vcf = impute("stretch", arrays.stretch_on_other_strand(population.array(9)))
    subprocess.run(["bcftools", "view", "-Ob", "-o", vcf.parent / "genotypes.bcf", vcf], check=True)
    vcf.unlink()

    on_x = {"males": "heterozygous", "nox": "adds nothing", "other": "another panel model"}
    expected = {"20": {"other": on_x["other"], "stretch": "on the other strand"}, "X": on_x}
    cluster = Cluster(data, tmp_path / "state", NO_ADMISSION)
    try:
        said = cluster.up().stderr
        assert said.count("warning: site") == 4
        for chromosome, words in expected.items():
            notices = notices_by_site(cluster, "--chr", chromosome)
            assert [site for site, _ in notices] == sorted(words)
            for site, notice in notices:
                doctor = cluster.run("doctor", cluster.config(f"{site}-gateway"), check=False)
                assert words[site] in notice and "the first at" not in notice
                assert notice in said and notice in doctor.stdout
                assert notice in cluster.log(f"{site}-gateway")
        assert models_in_provenance(cluster) == {imputation.digest, other}
    finally:
        cluster.close()


def test_without_a_custodian_the_provenance_names_the_files_model(imputation, tmp_path):
    for seed, name in enumerate(["a", "b", "c"]):
        out = write_site(tmp_path / "data", name) / "genotypes.vcf.gz"
        array = [
            record for record in imputation.population.array(seed) if record.chromosome == "20"
        ]
        imputation.run(array, out, prefix=name)
        convert = ["--vcf", out, "dosage=DS", "--make-pgen", "--out", out.parent / "genotypes"]
        subprocess.run(["plink2", "--threads", "1", *convert], check=True, capture_output=True)
        out.unlink()
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION) as cluster:
        assert notices_by_site(cluster) == []
        assert models_in_provenance(cluster) == {imputation.digest}


@pytest.mark.parametrize("name", ["joined.bcf", "joined.vcf.gz"])
def test_joined_files_keep_the_warnings_and_the_model_of_each(imputation, tmp_path, name):
    def impute(chromosome, change, model=None):
        array = [record for record in imputation.clean if record.chromosome == chromosome]
        out = tmp_path / f"{chromosome}.vcf.gz"
        imputation.run(edited(array, change, lambda number, _: number % 50 == 0), out, model)
        return out

    def lines(path):
        header = tool("bcftools", "view", "--header-only", path)
        return {
            it for it in header.splitlines() if it.startswith(("##cofit_warn", "##cofit_model"))
        }

    imputation.build(other := tmp_path / "other", "--min-pool", 6, "--allow-second-release")
    parts = impute("20", Record.flipped), impute("X", Record.reversed, other)
    assert len(lines(parts[1]) - lines(parts[0])) >= 2
    tool("bcftools", "concat", *parts, "--output", joined := tmp_path / name)
    assert lines(joined) == lines(parts[0]) | lines(parts[1])
