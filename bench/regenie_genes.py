#!/usr/bin/env python3
"""Compares cofit's pools, masks and genes with REGENIE's, which gets everybody's genotypes in one file.

bench/regenie_genes.py --regenie PROGRAM [--people 100000] [--genes 400]

Every fourth gene affects a quantitative and a binary trait. cofit runs under its default policy.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from scipy import special, stats

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth
from e2e.cohorts import edit_phenotypes, read_phenotypes
from genes import VARIANTS_PER_GENE
from oracle import Data, Variant

GENE_WIDE = -np.log10(2.5e-6)
# The effects of a lof and a missense allele, in turn for the genes that have any. They are for 100,000 people.
EFFECTS = [(0.2, 0.0), (0.1, 0.1), (0.3, 0.05)]
TRAITS = {"quantity": [], "illness": ["--bt", "--firth", "--pThresh", "0.999"]}


def pool_genotypes(data: Path, annotations: pd.DataFrame, out: Path) -> pd.DataFrame:
    """Writes the genes' variants as one BED file. Returns its people, with the sum of their effects."""
    truth = Data(data)
    tables = [pd.DataFrame({"IID": it.people, "site": name}) for name, it in truth.sites.items()]
    people = pd.concat(tables, ignore_index=True)
    burden, bim = np.zeros(len(people)), []
    with open(out.with_suffix(".bed"), "wb") as bed:
        bed.write(bytes([0x6C, 0x1B, 1]))
        for name, gene, kind in annotations.itertuples(index=False):
            chromosome, position, ref, alt = name.split(":")
            found = truth.dosages(Variant.of(chromosome, int(position), ref, alt))
            dosages = np.concatenate(
                [
                    np.broadcast_to(found.get(site, 0), len(it.people))
                    for site, it in truth.sites.items()
                ]
            )
            codes = np.array([3, 2, 0, 1], np.uint8)[np.nan_to_num(dosages, nan=3).astype(int)]
            codes = np.pad(codes, (0, -len(codes) % 4)).reshape(-1, 4) << np.array(
                [0, 2, 4, 6], np.uint8
            )
            bed.write(codes.sum(axis=1, dtype=np.uint8).tobytes())
            bim.append(f"{chromosome} {name} 0 {position} {alt} {ref}\n")
            if (number := int(gene.removeprefix("GENE"))) % 4 == 0 and kind != "synonymous":
                burden += EFFECTS[number % 3][kind == "missense"] * np.nan_to_num(dosages)
    out.with_suffix(".bim").write_text("".join(bim))
    people["ID"] = people.site + "_" + people.IID
    out.with_suffix(".fam").write_text("".join(f"{it} {it} 0 0 0 -9\n" for it in people.ID))
    return people.assign(burden=(burden - burden.mean()) * (100_000 / len(people)) ** 0.5)


def regenie(program: Path, folder: Path, trait: str, *options: str | Path) -> pd.DataFrame:
    files = ["--bed", "pooled", "--phenoFile", "people.tsv", "--covarFile", "people.tsv"]
    model = [
        "--phenoCol",
        trait,
        "--covarColList",
        "age",
        "--catCovarList",
        "site",
        "--maxCatLevels",
        "20",
    ]
    words = [
        "--step",
        "2",
        "--ignore-pred",
        "--bsize",
        "200",
        "--threads",
        "3",
        "--minMAC",
        "1",
        "--out",
        "out",
    ]
    sets = ["--set-list", folder / "data/genes/sets.txt", *TRAITS[trait], *options]
    subprocess.run(
        [program, *files, *model, *words, *sets],
        cwd=folder,
        check=True,
        stdout=subprocess.DEVNULL,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
    )
    return pd.read_csv(folder / f"out_{trait}.regenie", sep=" ", comment="#")


def signed(rows: pd.DataFrame) -> pd.Series:
    return np.sign(rows.BETA) * stats.norm.isf(10.0**-rows.LOG10P / 2)


def agreement(what: str, ours: pd.DataFrame, theirs: pd.DataFrame) -> None:
    shared = ours.dropna(subset="BETA").index.intersection(theirs.dropna(subset="BETA").index)
    ours, theirs = ours.loc[shared], theirs.loc[shared]
    differences = (ours.BETA - theirs.BETA).abs()
    print(
        f"{what}: {len(shared)} in both; BETA differs by {differences.median():.2g} at the median and",
        f"{differences.max():.2g} at most; SE by {(ours.SE - theirs.SE).abs().max():.2g} at most;",
        f"z correlates by {signed(ours).corr(signed(theirs)):.6f};",
        f"{(differences > 1e-5).sum()} differ by over 1e-5, of which REGENIE gives",
        f"{((differences > 1e-5) & (theirs.N < theirs.N.max())).sum()} fewer people",
        flush=True,
    )


def compare(
    cluster: Cluster, program: Path, folder: Path, trait: str, annotations: pd.DataFrame
) -> None:
    model = ["--covar", "age", "--site-intercepts", *(["--firth", "all"] if TRAITS[trait] else [])]
    cluster.wait(scan := cluster.submit("--pheno", trait, "--masks", *model))
    cluster.run("scan", "genes", scan, "--out", folder / "g.tsv", "--masks-out", folder / "m.tsv")
    rows, genes, masks = (
        pd.read_csv(it, sep="\t")
        for it in (cluster.results(scan), folder / "g.tsv", folder / "m.tsv")
    )
    print(trait, cluster.scan_status(scan)["notices"])

    # With only the unlisted variants, and a mask for each class, REGENIE's masks are cofit's pools.
    listed = rows[["CHROM", "POS", "REF", "ALT"]].astype(str).agg(":".join, axis=1)
    annotations[~annotations.variant.isin(listed)].to_csv(
        folder / "unlisted.txt", sep=" ", header=False, index=False
    )
    (folder / "classes.txt").write_text("lof lof\nmissense missense\n")
    classes = "--anno-file unlisted.txt --mask-def classes.txt --aaf-bins 0.1".split()
    theirs = regenie(program, folder, trait, *classes)
    theirs = theirs[theirs.ID.str.endswith(".0.1")]
    agreement("pools", rows.set_index("ID"), theirs.set_index(theirs.ID.str.removesuffix(".0.1")))

    files = "--anno-file data/genes/annotations.txt --mask-def data/genes/masks.txt".split()
    files += ["--aaf-bins", "0.01,0.001,0.0001"]
    masks = masks.set_index(masks.GENE + "." + masks.MASK)
    sums = regenie(program, folder, trait, *files, "--build-mask", "sum").set_index("ID")
    agreement("masks, as sums", masks, sums)
    is_whole = masks.GENE.isin(genes.GENE[genes.N_WITHHELD == 0]) & masks.MASK.str.endswith(".0.01")
    agreement("those of 1% with no unit withheld", masks[is_whole], sums)
    theirs = regenie(
        program, folder, trait, *files, "--vc-tests", "acatv,skato-acat", "--rgc-gene-p"
    )
    agreement("masks, as maxima", masks, theirs[theirs.TEST == "ADD"].set_index("ID"))
    theirs = theirs[theirs.TEST == "GENE_P"].set_index("ID").LOG10P
    both = pd.DataFrame({"cofit": genes.set_index("GENE").LOG10P_GENE, "REGENIE": theirs}).fillna(0)
    has_effect = both.index.str.removeprefix("GENE").astype(int) % 4 == 0
    found = both[has_effect] > GENE_WIDE
    print(
        f"of {has_effect.sum()} genes with an effect, found:",
        found.sum().to_dict(),
        "by both:",
        found.all(axis=1).sum(),
    )
    print(
        f"of {(~has_effect).sum()} others, below 0.05:",
        (both[~has_effect] > -np.log10(0.05)).sum().to_dict(),
    )
    print(f"-log10 p correlates by {both.cofit.corr(both.REGENIE):.3f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--regenie", type=Path, required=True)
    parser.add_argument("--cofit", type=Path, default=COFIT)
    parser.add_argument("--people", type=int, default=100_000)
    parser.add_argument("--genes", type=int, default=400)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder, random = Path(name), np.random.default_rng(1)
        size = {"sites": 8, "people": args.people, "variants": VARIANTS_PER_GENE * args.genes}
        data = synth(folder / "data", args.cofit, "--genes", format="bed", **size)
        annotations = pd.read_csv(
            data / "genes/annotations.txt", sep=" ", names=["variant", "gene", "kind"]
        )
        annotations = annotations[annotations.variant.str.match(r"\d")]
        people = pool_genotypes(data, annotations, folder / "pooled")
        people["quantity"] = (people.burden + random.normal(size=len(people))).round(4)
        people["illness"] = 1 * (
            random.random(len(people)) < special.expit(3 * people.burden - 2.4)
        )
        edit_phenotypes(
            data,
            lambda site, it: it.merge(
                people[people.site == Path(site).name][["IID", *TRAITS]], how="left"
            ),
        )
        ages = pd.concat(
            read_phenotypes(it)[["IID", "age"]].assign(site=it.name) for it in data.glob("sites/*")
        )
        table = people.merge(ages).dropna().assign(FID=lambda it: it.ID, IID=lambda it: it.ID)
        table[["FID", "IID", "age", "site", *TRAITS]].to_csv(
            folder / "people.tsv", sep="\t", index=False
        )
        with Cluster(data, folder / "state", {}, args.cofit, None) as cluster:
            for trait in TRAITS:
                compare(cluster, args.regenie, folder, trait, annotations)


if __name__ == "__main__":
    main()
