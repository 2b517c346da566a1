"""Sites hold one kind of cohort in the usual output forms of plink2, plink1.9, bcftools, minimac4 and
Beagle. Other people's libraries read those files, and a scan must match the fit to what they read."""

import json
import os
import shutil
from pathlib import Path

import bgen
import cyvcf2
import numpy as np
import pgenlib
import pytest
from oracle import Data, Scan, compare

from .awkward_cohort import VARIANTS, People, needs_ref, trimmed, write_list, write_records
from .cluster import NO_ADMISSION, Cluster, cofit
from .cohorts import plink2, tool, write_sexes


def plink2_form(*output, dosages=True, info=""):
    def write(people, work, out):
        records = people.records_of(people.uncertain_dosages()) if dosages else people.calls()
        source = write_records(work / "in.vcf", people.ids, records)
        source.write_text(source.read_text().replace("#CHROM", f"{info}#CHROM"))
        write_sexes(work / "in.psam", people.ids, people.is_male)
        reading = ["--vcf", source, *["dosage=DS"] * dosages, "--psam", work / "in.psam"]
        plink2(*reading, "--make-pgen", "--out", work / "in")
        plink2("--pfile", work / "in", *output, "--out", out)

    return write


def plink1_form(*output):
    def write(people, work, out):
        plink2_form("--make-bed", "--hard-call-threshold", 0.4)(people, work, work / "two")
        tool("plink1.9", "--memory", 500, "--bfile", work / "two", *output, "--out", out)

    return write


def bcftools_form(command, kind, suffix):
    def write(people, work, out):
        source = write_records(work / "in.vcf", people.ids, people.calls())
        tool("bcftools", *command, kind, "-o", f"{out}{suffix}", source)

    return write


def imputation_inputs(people, work, chromosome, split):
    """A panel, and an array with every third SNP. The panel's X is that of females only."""
    panel = People("panel", 1000, count=200)
    panel.is_male[:] = False
    for name, whose, step in [("panel", panel, 1), ("array", people, 3)]:
        records = [r for r in whose.calls() if r.chromosome == chromosome]
        records = [r for r in records[::step] if step == 1 or len("".join(r.alleles)) == 2]
        source, path = write_records(work / "in.vcf", whose.ids, records), work / f"{name}.vcf.gz"
        tool("bcftools", *(["norm", "-m-"] if split else ["view"]), "-Oz", "-o", path, source)
        tool("bcftools", "index", "-f", path)
    return work / "panel.vcf.gz", work / "array.vcf.gz"


def minimac4_form(suffix, *options):
    def write(people, work, out):
        for chromosome in "1X":
            panel, array = imputation_inputs(people, work, chromosome, split=True)
            tool("minimac4", "--compress-reference", panel, "-o", work / "panel.msav")
            tool(
                "minimac4",
                work / "panel.msav",
                array,
                *options,
                "-o",
                f"{out}.{chromosome}{suffix}",
            )

    return write


def beagle_form(*options):
    def write(people, work, out):
        for chromosome in "1X":
            panel, array = imputation_inputs(people, work, chromosome, split=False)
            settings = [f"out={out}.{chromosome}", "nthreads=1", "ne=1000", *options]
            tool("beagle", f"ref={panel}", f"gt={array}", *settings)

    return write


FORMS = {
    "plink2_pgen": plink2_form("--make-pgen"),
    "plink2_multiallelic": plink2_form("--make-pgen", dosages=False),
    "plink2_bed": plink2_form("--make-bed"),
    "plink2_bgen_last": plink2_form("--export", "bgen-1.2"),
    "plink2_bgen_first": plink2_form("--export", "bgen-1.3", "ref-first", "bits=8"),
    "plink2_ds": plink2_form("--export", "vcf-4.2", "bgz", "vcf-dosage=DS"),
    "plink2_hds": plink2_form("--export", "vcf-4.2", "bgz", "vcf-dosage=HDS-force"),
    "plink2_gp": plink2_form("--export", "vcf", "bgz", "vcf-dosage=GP"),
    "plink2_bcf": plink2_form("--export", "bcf", "vcf-dosage=DS-force"),
    "plink1_kept": plink1_form("--make-bed", "--keep-allele-order"),
    "plink1_minor": plink1_form("--make-bed"),
    "plink1_vcf": plink1_form("--recode", "vcf-iid", "bgz", "--keep-allele-order"),
    "bcftools_unsplit": bcftools_form(["view"], "-Ob", ".bcf"),
    "bcftools_split": bcftools_form(["norm", "-m-"], "-Oz", ".vcf.gz"),
    "minimac4_default": minimac4_form(".bcf"),
    "minimac4_ds": minimac4_form(".vcf.gz", "-O", "vcf.gz", "-f", "GT,DS"),
    "minimac4_hds": minimac4_form(".vcf.gz", "-O", "vcf.gz", "-f", "GT,HDS"),
    "minimac4_gp": minimac4_form(".bcf", "-f", "GT,GP"),
    "beagle_default": beagle_form(),
    "beagle_gp": beagle_form("gp=true"),
    "plink2_called": plink2_form(
        "--make-pgen", dosages=False, info='##INFO=<ID=MQ,Number=1,Type=Float,Description="">\n'
    ),
}


SEX_LINE = 'sex = "sex.tsv"\n'
# The one line that a form needs, besides `SEX_LINE` for a VCF or BCF. The others need none.
LINES = {
    "plink2_bed": 'ref = "last"',
    "plink2_bgen_last": 'ref = "last"',
    "plink2_bgen_first": 'ref = "first"',
    "plink2_ds": 'haploid_ds = "0-1"',
    "plink2_hds": 'haploid_ds = "0-1"',
    "plink2_gp": 'accept = ["haploid-gp"]',
    "plink2_bcf": 'haploid_ds = "0-1"',
    "plink1_kept": 'ref = "last"',
    "plink1_minor": 'strand = "forward"',
    # Its source has no INFO field, so it looks like an array whose REF plink2 has forced.
    "plink2_multiallelic": 'strand = "forward"',
    "plink1_vcf": 'ref = "first"',
    "minimac4_gp": 'accept = ["haploid-gp"]',
}


def read_plink(path, people):
    is_bed = path.suffix == ".bed"
    lines = path.with_suffix(".bim" if is_bed else ".pvar").read_text().splitlines()
    rows = [line.split() for line in lines if not line.startswith("#")]
    pvar = None if is_bed else pgenlib.PvarReader(os.fsencode(path.with_suffix(".pvar")))
    reader = pgenlib.PgenReader(os.fsencode(path), raw_sample_ct=len(people.ids), pvar=pvar)
    for number, row in enumerate(rows):
        chromosome, position, ref, alts = (
            row[k] for k in ([0, 3, 5, 4] if is_bed else [0, 1, 3, 4])
        )
        for allele, alt in enumerate(alts.split(","), 1):
            values = np.empty(len(people.ids), np.int32 if "," in alts else float)
            (reader.read if "," in alts else reader.read_dosages)(number, values, allele)
            yield chromosome, position, ref, alt, np.where(values < 0, np.nan, values)


def read_bgen(path, _):
    with bgen.BgenReader(str(path)) as file:
        for variant in file:
            p = np.nan_to_num(variant.probabilities.astype(float))
            values = np.where(variant.ploidy == 1, 2 * p[:, 1], p[:, 1] + 2 * p[:, -1])
            yield variant.chrom, variant.pos, *variant.alleles, values


def read_htslib(path, people):
    """It takes males for haploid on X, and so does not infer ploidy as cofit does."""
    for record in cyvcf2.VCF(str(path)):
        is_haploid = people.ploidies(record.CHROM.replace("23", "X")) == 1
        with np.errstate(invalid="ignore"):  # A missing value is a signalling NaN.
            held = [key for key in ("GP", "HDS", "DS") if key in record.FORMAT]
            fields = {key: record.format(key).astype(float) for key in held}
        for allele, alt in enumerate(record.ALT, 1):
            values = np.full(len(is_haploid), np.nan)
            if "GT" in record.FORMAT:
                calls = [np.array(call[:-1]) for call in record.genotypes]
                values[:] = [2 * np.mean(c == allele) if c.min() >= 0 else np.nan for c in calls]
            for key, x in fields.items():
                if key == "GP" and "DS" not in fields:
                    given = np.where(is_haploid, 2 * x[:, 1], x[:, 1] + 2 * x[:, -1])
                elif key == "HDS":
                    given = np.where(is_haploid, 2 * x[:, 0], x[:, 0] + x[:, -1])
                elif key == "DS":
                    given = np.where(is_haploid, 2, 1) * x[:, allele - 1]
                else:
                    continue
                values = np.where(np.isnan(given), values, given)
            yield record.CHROM, record.POS, record.REF, alt, values


READERS = {
    ".pgen": read_plink,
    ".bed": read_plink,
    ".bgen": read_bgen,
    ".gz": read_htslib,
    ".bcf": read_htslib,
}


def read_site(site, people):
    dosages = {}
    for path in sorted(path for path in site.iterdir() if path.suffix in READERS):
        for chromosome, position, ref, alt, values in READERS[path.suffix](path, people):
            place = (chromosome.replace("23", "X"), int(position))
            ref, alt = trimmed(ref, alt)
            if site.name == "plink2_bgen_last" or (*place, ref, alt) not in VARIANTS:
                ref, alt, values = alt, ref, 2 - values
            dosages[(*place, ref, alt)] = values
    assert set(dosages) <= set(VARIANTS)
    if site.name == "plink1_minor":  # Ordering by frequency has lost which allele is REF.
        return {variant: dosages[variant] for variant in VARIANTS if not needs_ref(variant)}
    return {variant: dosages[variant] for variant in VARIANTS}


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    """The folder of the tools' files, and that of the dosages which they hold."""
    data, expected = tmp_path_factory.mktemp("tools"), tmp_path_factory.mktemp("expected")
    write_list(expected)
    for seed, (name, write) in enumerate(FORMS.items()):
        people, site = People(name, seed), data / "sites" / name
        people.write_phenotypes(site)
        shutil.copytree(site, expected / "sites" / name)
        write(people, tmp_path_factory.mktemp(name), site / "genotypes")
        needs_sex = any(READERS.get(path.suffix) is read_htslib for path in site.iterdir())
        write_sexes(site / "sex.tsv", people.ids, people.is_male)
        (site / "declarations.toml").write_text(SEX_LINE * needs_sex + LINES.get(name, ""))
        people.write_expected(expected / "sites" / name, read_site(site, people))
    return data, expected


@pytest.mark.parametrize("name", FORMS)
def test_the_check_drafts_the_sexes_and_at_most_one_more_line(written, name, tmp_path):
    site = written[0] / "sites" / name
    (suffix,) = {path.suffix for path in site.iterdir()} & READERS.keys()
    words = [site / f"genotypes*{suffix}", "--phenotypes", site / "phenotypes.tsv"]
    cofit("site", "init", "--allow-all", *words, cwd=tmp_path)
    write_list(tmp_path)
    if READERS[suffix] is read_htslib:
        assert SEX_LINE in cofit("site", "check", check=False, cwd=tmp_path).stdout
        shutil.copy(site / "sex.tsv", tmp_path)
        with open(tmp_path / "gateway.toml", "a") as settings:
            settings.write(SEX_LINE)
    draft = cofit("site", "check", check=False, cwd=tmp_path).stdout.partition("\n\n")[2]
    assert "".join(line for line in draft.splitlines() if line[0] != "#") == LINES.get(name, "")
    with open(tmp_path / "gateway.toml", "a") as settings:
        settings.write(draft)
    found = json.loads(cofit("site", "check", "--json", cwd=tmp_path).stdout)
    lost = sum(map(needs_ref, VARIANTS)) if name == "plink1_minor" else 0
    assert (found["report"]["absent"], found["drafts"]) == (lost, [])


@pytest.mark.parametrize("has_list", [False, True], ids=["union", "given list"])
def test_sites_with_different_forms_give_the_pooled_fit(written, has_list, tmp_path):
    data, expected = (shutil.copytree(folder, tmp_path / folder.name) for folder in written)
    if has_list:
        write_list(data)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        scan = Scan("level", ["male"])
        scan_id = cluster.submit(*scan.arguments())
        cluster.wait(scan_id)
        results, notices = cluster.results(scan_id), cluster.scan_status(scan_id)["notices"]
    if not has_list:
        rows = [line.split("\t")[:5] for line in results.read_text().splitlines()[1:]]
        assert sorted((c, int(at), ref, alt) for c, at, _, ref, alt in rows) == sorted(VARIANTS)
        (expected / "variants.tsv").write_text("".join("\t".join(row) + "\n" for row in rows))
    report = compare(Data(expected), scan, results, jobs=1)
    report.require()
    assert report.kinds["OLS"] == len(VARIANTS)
    waivers = [notice for notice in notices if "waived the import's test `haploid-gp`" in notice]
    assert [notice.split(":")[0] for notice in waivers] == ["site minimac4_gp", "site plink2_gp"]
    assert set(waivers) < set(json.loads(Path(f"{results}.provenance.json").read_text())["notices"])
    mirrored, uncalled = [n for n in notices if n.startswith("site ") and n not in waivers]
    assert mirrored.startswith("site plink1_minor: mirrored indels")
    # A .bed has no call wherever the dosage was uncertain.
    assert uncalled.startswith("site plink2_bed: many of its variants have missing calls")
