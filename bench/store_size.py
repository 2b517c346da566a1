"""The store's size and the cost of importing, on PGEN files that plink2 wrote from linked genotypes.

    cargo build --release -p cofit-genotypes --example import
    python bench/store_size.py FOLDER

`cofit synth` draws each variant by itself, but PGEN can store one as its difference from a neighbour.
So these are Debian's real genotypes, and a coalescent simulation as sequenced, typed and imputed.
Needs bench/imputation/requirements.txt, and Debian's plink2, tabix, minimac4, beagle, gemma-doc,
bolt-lmm-example and shapeit4-example. The files are made once, in FOLDER.
"""

import argparse
import resource
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np

SOURCE = Path(__file__).resolve().parents[1]
sys.path.insert(1, str(SOURCE / "bench/imputation"))

from datasets import EXAMPLES, ancestry, write, write_vcf  # noqa: E402

IMPORT = SOURCE / "target/release/examples/import"
PANEL, LENGTH = 2500, 1_000_000

UNPACK = """
    tar -xf /usr/share/doc/bolt-lmm/examples/examples.tar.xz --wildcards 'EUR_subset.???'
    for file in /usr/share/doc/gemma/example/{HLC,mouse_hs1940}.{bed,bim,fam}.gz; do
        zcat $file > $(basename $file .gz)
    done
"""
IMPUTE = """
    minimac4 --compress-reference panel.vcf.gz > panel.msav
    minimac4 panel.msav array.vcf.gz -m minimac.map -f GT,DS,HDS -O vcf.gz -o minimac.vcf.gz -t 4
    beagle ref=panel.vcf.gz gt=array.vcf.gz map=plink.map out=beagle nthreads=4
"""
# What plink2 reads. Phase, which cofit does not keep, is erased so that it cannot flatter the ratio.
FILES = {
    "imputed by minimac4, DS": "--vcf minimac.vcf.gz dosage=DS",
    "imputed by Beagle, DS": "--vcf beagle.vcf.gz dosage=DS",
    "minimac4's best guesses": "--vcf minimac.vcf.gz",
    "sequenced, all variants": "--vcf sequenced.vcf.gz",
    "sequenced, 20 alleles or more": "--vcf sequenced.vcf.gz --mac 20",
    "array": "--vcf array.vcf.gz",
    "real: mice, array": "--bfile mouse_hs1940 --chr 1-19",
    "real: liver cohort, array": "--bfile HLC --autosome",
    "real: Europeans, array": "--bfile EUR_subset",
    "real: Europeans, sequenced": f"--vcf {EXAMPLES}/reference.vcf.gz",
}


def shell(folder, script):
    done = subprocess.run(["bash", "-ec", script], cwd=folder, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def simulate(folder, people, seed):
    trees = ancestry(seed, 10_000_000, LENGTH, {"EUR": PANEL + people})
    sites, rows = [], []
    for variant in trees.variants(copy=False):
        if len(variant.alleles) == 2:
            sites.append((10_000_000 + int(variant.site.position), *variant.alleles))
            rows.append(variant.genotypes.astype(np.uint8))
    panel, cohort = np.hsplit(np.array(rows), [2 * PANEL])
    seen, imputable = np.flatnonzero(cohort.any(axis=1)), np.flatnonzero(panel.sum(axis=1) >= 3)
    write_vcf(folder / "sequenced.vcf.gz", "target", [sites[i] for i in seen], cohort[seen])
    random = np.random.default_rng(seed)
    write(folder, [sites[i] for i in imputable], panel[imputable], cohort[imputable], random)


def make_files(folder, people, seed):
    folder.mkdir(parents=True, exist_ok=True)
    simulate(folder, people, seed)
    shell(folder, UNPACK + IMPUTE)
    for number, source in enumerate(FILES.values()):
        plink2 = "plink2 --threads 4 --memory 4000"
        shell(folder, f"{plink2} {source} --make-pgen --sort-vars --out phased; mkdir -p {number}")
        shell(folder, f"{plink2} --pfile phased --make-pgen erase-phase --out {number}/genotypes")
    (folder / "made").touch()


def import_seconds(site, store):
    shutil.rmtree(store, ignore_errors=True)
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    subprocess.run([IMPORT, site, store, "1"], check=True, capture_output=True)
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before


def records(path):
    return sum(not line.startswith("#") for line in path.read_text().splitlines())


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--people", type=int, default=20_000, help="simulated; default: 20000")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if not (options.folder / "made").exists():
        make_files(options.folder, options.people, options.seed)

    print("| data | people | variants | PGEN, bytes a dosage | store | ratio | import, ns |")
    for number, name in enumerate(FILES):
        site, store = options.folder / str(number), options.folder / "store"
        people, variants = (records(site / f"genotypes.{end}") for end in ("psam", "pvar"))
        dosages = people * variants
        ns = ", ".join(f"{1e9 * import_seconds(site, store) / dosages:.1f}" for _ in range(3))
        # The store lists its people too, which counts where the variants are few.
        given = sum((site / f"genotypes.{e}").stat().st_size for e in ("pgen", "psam")) / dosages
        kept = sum(path.stat().st_size for path in store.iterdir()) / dosages
        sizes = f"{given:.4f} | {kept:.4f} | {kept / given:.2f}"
        print(f"| {name} | {people:,} | {variants:,} | {sizes} | {ns} |", flush=True)


if __name__ == "__main__":
    main()
