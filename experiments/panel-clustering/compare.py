"""Two other ways to cluster a block's haplotypes, beside the one that cofit uses. Neither was better.

    python experiments/panel-clustering/compare.py FOLDER

Each is a patch to crates/imputation, built in a copy of the source under FOLDER.
Needs what bench/imputation/accuracy.py needs. The findings are in journal/panel-clustering.md.
"""

import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCE = HERE.parents[1]
sys.path.insert(0, str(SOURCE / "bench/imputation"))

from accuracy import europeans, run  # noqa: E402
from scoring import cells, score  # noqa: E402

root = Path(sys.argv[1]).resolve()
data, copy = root / "tuning", root / "source"
europeans(1, 10, panel=2500, targets=500)(data)
for patch in [None, *sorted(HERE.glob("*.patch"))]:
    ignored = shutil.ignore_patterns("target", ".git", ".venv")
    shutil.copytree(SOURCE, copy, ignore=ignored, dirs_exist_ok=True)
    if patch:
        subprocess.run(["patch", "--silent", "-p1", "-i", patch], cwd=copy, check=True)
    (copy / "crates/imputation/src/lib.rs").touch()
    subprocess.run(["cargo", "build", "--quiet", "--release", "-p", "cofit"], cwd=copy, check=True)
    cofit = copy / "target/release/cofit"
    seconds = run(
        data,
        f"{cofit} panel build panel.vcf.gz --map genetic.map --out model --allow-second-release",
    )
    run(data, f"{cofit} impute --model model --target array.vcf.gz --out out.vcf.gz")
    r2 = cells(score(data, data / "out.vcf.gz"), "r2")
    print(
        f"{patch.stem if patch else 'as built':10} r2 {r2}   built in {seconds:.0f} CPU seconds",
        flush=True,
    )
