"""Input files that cofit had no part in: written by hand, by plink2 and by bcftools."""

import gzip
import json
import shutil
import subprocess
import tarfile
from pathlib import Path

import numpy as np
import pandas as pd

# The model of a typical scan of `cofit synth`'s cohorts: twelve columns with the intercept.
COVARIATES = ["age", "sex", *(f"PC{k}" for k in range(1, 10))]


def tool(*words):
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def plink2(*words):
    return tool("plink2", "--threads", 1, "--memory", 1000, *words)


def read_phenotypes(site: Path):
    return pd.read_csv(site / "phenotypes.tsv", sep="\t", dtype={"IID": str})


def write_phenotypes(site: Path, table):
    site.mkdir(parents=True, exist_ok=True)
    table.to_csv(site / "phenotypes.tsv", sep="\t", index=False, na_rep="NA", float_format="%.12g")


def declare_true_values(data: Path, names):
    """Writes a dictionary under which the named columns may hold any number, such as 9999."""
    entries = [f"{name}\tquantitative\t-1e60\t1e60\n" for name in names]
    (data / "dictionary.tsv").write_text("NAME\tTYPE\tMIN\tMAX\n" + "".join(entries))
    complete_dictionary(data)


def complete_dictionary(data: Path):
    """Gives each column that has no line in the dictionary one that sets no bound."""
    path = data / "dictionary.tsv"
    listed = {line.split("\t")[0] for line in path.read_text().splitlines()} | {"FID", "IID"}
    files = [*data.glob("sites/*/phenotypes.tsv"), *data.glob("sites/*/covariates.tsv")]
    table = pd.concat(pd.read_csv(file, sep="\t") for file in sorted(files))

    def kind(column):
        if not pd.api.types.is_numeric_dtype(column):
            return "categorical"
        return "binary" if column.dropna().isin([0, 1]).all() else "quantitative"

    with path.open("a") as file:
        file.writelines(f"{name}\t{kind(table[name])}\n" for name in table if name not in listed)


def declare_true_minus_nines(site: Path, table):
    """Declares that -9, which no bound in a dictionary settles, is not PLINK's code."""
    if names := list(table.columns[(table == -9).any()]):
        (site / "recode.txt").write_text("".join(f"{name} -9=-9\n" for name in names))


def edit_phenotypes(data: Path, edit):
    """Replaces each site's table by `edit(site's name, table)`."""
    for site in sorted((data / "sites").iterdir()):
        write_phenotypes(site, edit(site.name, read_phenotypes(site)))


def write_vcf(site: Path, people, variants):
    """`variants` has (position, ref, alt, dosages) for each variant of chromosome 1."""
    site.mkdir(parents=True, exist_ok=True)
    lines = [
        "##fileformat=VCFv4.2",
        "##contig=<ID=1>",
        '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">',
        "\t".join(["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *people]),
    ]
    for position, ref, alt, dosages in variants:
        cells = "\t".join("." if np.isnan(d) else f"{d:g}" for d in dosages)
        lines.append(f"1\t{position}\tv{position}\t{ref}\t{alt}\t.\t.\t.\tDS\t{cells}")
    text = "\n".join(lines).encode() + b"\n"
    with open(site / "genotypes.vcf.gz", "wb") as out:
        subprocess.run(["bgzip"], input=text, stdout=out, check=True)


def declare(site: Path, **settings):
    """Writes the `declarations.toml` of a site's folder."""
    site.mkdir(parents=True, exist_ok=True)
    lines = [f"{name} = {json.dumps(value)}\n" for name, value in settings.items()]
    (site / "declarations.toml").write_text("".join(lines))


def write_sexes(path: Path, people, is_male):
    lines = [f"{person}\t{2 - male}\n" for person, male in zip(people, is_male)]
    path.write_text("#IID\tSEX\n" + "".join(lines))
    return path


def export(source, site: Path, format_):
    """Has plink2 write a site's genotypes, from its own input options `source`."""
    site.mkdir(parents=True, exist_ok=True)
    out = site / "genotypes"
    how = {
        "pgen": ["--make-pgen"],
        "bed": ["--make-bed"],
        "bgen-1.2": ["--export", "bgen-1.2", "ref-first", "bits=8"],
        "bgen-1.3": ["--export", "bgen-1.3", "ref-first", "bits=16"],
        "vcf": ["--export", "vcf-4.2", "bgz", "vcf-dosage=DS-force", "id-paste=iid"],
        "bcf": ["--export", "vcf-4.2", "bgz", "id-paste=iid"],
    }
    plink2(*source, *how[format_], "--out", out)
    (site / "genotypes.log").unlink()
    if format_ == "bed" or format_.startswith("bgen"):
        declare(site, strand="forward")
    if format_ == "bcf":
        tool("bcftools", "view", "-Ob", "-o", f"{out}.bcf", f"{out}.vcf.gz")
        Path(f"{out}.vcf.gz").unlink()


FORMATS = ["pgen", "bed", "bgen-1.2", "bgen-1.3", "vcf", "bcf"]


def european_genomes(folder: Path):
    """Debian's copy of 379 people of the 1000 Genomes Project: plink2's options to read it."""
    with tarfile.open("/usr/share/doc/bolt-lmm/examples/examples.tar.xz") as archive:
        for end in ("bed", "bim", "fam"):
            (folder / f"real.{end}").write_bytes(archive.extractfile(f"EUR_subset.{end}").read())
    return folder / "real"


def liver_cohort(folder: Path):
    """Debian's copy of the 427 people of the Human Liver Cohort, with their missing calls."""
    for end in ("bed", "bim", "fam"):
        with gzip.open(f"/usr/share/doc/gemma/example/HLC.{end}.gz") as packed:
            with open(folder / f"real.{end}", "wb") as plain:
                shutil.copyfileobj(packed, plain)
    return folder / "real"


def split_into_sites(bed: Path, data: Path, variants):
    """Uneven sites, one for each format, with traits that depend on a real genotype."""
    bim = pd.read_csv(f"{bed}.bim", sep=r"\s+", header=None, dtype=str)
    bim = bim[bim[0].isin(map(str, range(1, 23))) & (bim[4] != "0") & (bim[5] != "0")]
    bim = bim[~bim.duplicated([0, 3]) & ~bim.duplicated(1)]
    chosen = bim[1].iloc[:: len(bim) // variants]
    chosen.to_csv(f"{bed}.chosen", header=False, index=False)
    plink2("--bfile", bed, "--extract", f"{bed}.chosen", "--make-pgen", "--out", bed)
    plink2("--pfile", bed, "--export", "A", "--out", bed)
    raw = pd.read_csv(f"{bed}.raw", sep="\t", dtype={"FID": str, "IID": str})

    random = np.random.default_rng(1)
    genotypes = raw.iloc[:, 6:]
    causal = genotypes[genotypes.std().idxmax()].fillna(1)
    table = pd.DataFrame({"IID": raw["IID"], "age": random.integers(20, 80, len(raw))})
    table["sex"] = random.integers(0, 2, len(raw))
    table["level"] = 300 + 25 * causal + 0.5 * table["age"] + 30 * random.normal(size=len(raw))
    table["high"] = (table["level"] > table["level"].quantile(0.85)).astype(int)
    homes = random.choice(FORMATS, len(raw), p=[0.3, 0.2, 0.15, 0.15, 0.1, 0.1])
    for number, format_ in enumerate(FORMATS):
        site, here = data / "sites" / f"site{number}", homes == format_
        raw.loc[here, ["FID", "IID"]].to_csv(f"{bed}.keep", sep="\t", header=False, index=False)
        export(["--pfile", bed, "--keep", f"{bed}.keep"], site, format_)
        # Every REF that plink2 takes from a BED is provisional.
        declare(site, strand="forward")
        write_phenotypes(site, table[here])
    return data


def restore_ref(stem, variants):
    """Gives a synthetic site with swapped alleles the true REF, so that it declares nothing."""
    rows = [line.split("\t") for line in variants.read_text().splitlines()[1:]]
    stem.with_name("ref.txt").write_text("".join(f"{r[0]}:{r[1]} {r[3]}\n" for r in rows))
    how = ["--ref-allele", "force", stem.with_name("ref.txt"), 2, 1]
    # A PGEN would show that its REF was forced, and need a declaration of its strand.
    vcf, psam = stem.with_name("restored.vcf"), stem.with_suffix(".psam")
    how += ["--export", "vcf", "vcf-dosage=DS", "--out", vcf.with_suffix("")]
    plink2("--pfile", stem, *how)
    people = psam.read_bytes()
    plink2("--vcf", vcf, "dosage=DS", "--make-pgen", "--out", stem)
    psam.write_bytes(people)
    vcf.unlink()
