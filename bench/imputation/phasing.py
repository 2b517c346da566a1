"""What phasing within a site costs, compared with the true phase that accuracy.py assumes.

    python bench/imputation/phasing.py FOLDER [SCENARIO]

Needs what accuracy.py needs, and shares its FOLDER.
"""

import sys
from pathlib import Path

from accuracy import METHODS, SCENARIOS, THREADS, run
from scoring import BINS, cells, score

UNPHASE = "zcat array.vcf.gz | sed 's/1|0/0|1/g; s/|/\\//g' > unphased.vcf"
BEAGLE = f"beagle gt=unphased.vcf out=phased nthreads={THREADS}"
PHASINGS = {
    "true phase": "cp array.vcf.gz phased.vcf.gz",
    "Beagle, map": f"{BEAGLE} map=plink.map",
    "Beagle, no map": BEAGLE,
}


def main(root, name="5000-a"):
    folder, (prepare, impute) = Path(root).resolve() / name, METHODS["k = 5"]
    if not (folder / "truth.npz").exists():
        SCENARIOS[name](folder)
    run(folder, f"{prepare} && {UNPHASE}")
    print(" " * 14, *(f"{bin:>8}" for bin in BINS))
    for phasing, command in PHASINGS.items():
        run(folder, f"{command} && {impute.replace('array.vcf.gz', 'phased.vcf.gz')}")
        print(f"{phasing:14}", cells(score(folder, folder / "out.vcf.gz"), "r2"), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
