"""Prints what each kind of a worker's steps allocates, beside what it reserves.

    python experiments/worker-memory/needs.py PROGRAM FORMAT PEOPLE [SITE:ERROR]

The program must have `measure.patch`. Each cell has the largest ratio, and that step's MB.
"""

import re
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

sys.path.insert(1, str(Path(__file__).resolve().parents[2] / "tests"))

from e2e.cluster import NO_ADMISSION, Cluster, synth

USUAL = "--covar age,sex --site-covar sitePC1-sitePC10"
MODELS = [
    f"--pheno disease {USUAL}",
    "--pheno disease --covar age",
    f"--pheno height {USUAL}",
    f"--pheno rare_disease common01 common02 rare01 quant01 {USUAL}",
    f"--pheno rare_disease {USUAL} --firth all",
    f"--pheno disease {USUAL} --full-newton",
    f"--pheno disease {USUAL} --coding dominant",
    f"--pheno disease {USUAL} --case-freq --info",
    f"--pheno disease {USUAL} --model cox --time time",
    f"--pheno disease {USUAL} --cat-covar centre",
    f"--pheno height {USUAL} --cat-covar centre",
    "--pheno disease --covar age --site-cat-covar plate",
    "--pheno disease --covar age --site-cat-covar centre --model cox --time time",
    f"--pheno rare_disease {USUAL} --site-cat-covar batch --covar PC1-PC10,bmi --full-newton",
    "--pheno disease --covar age --site-pcs 4",
]
STEPS = "Count CountParts CrossProducts Evaluate Expand ExpandAt SumCodes Cox Weightless".split()


def write_data(folder: Path, program: Path, form: str, people: str, *error: str) -> Path:
    switches = ["--preset", "diverse", *(f"--site-error={it}" for it in error)]
    data = synth(folder, program, *switches, sites=3, people=people, variants=384, format=form)
    for path in data.glob("sites/*/phenotypes.tsv"):
        table = pd.read_csv(path, sep="\t", dtype=str, keep_default_na=False)
        rows = np.arange(len(table))
        table["time"], table["centre"], table["plate"] = 1 + rows % 97, rows % 60, rows % 200
        table.to_csv(path, sep="\t", index=False)
    return data


def summary(log: str) -> str:
    worst: dict[str, tuple[float, int, int]] = {}
    for step, *numbers in re.findall(r"MEASURED (\S+) (\d+) (\d+) (\d+)", log):
        reserved, peak, kept = map(int, numbers)
        step = re.sub(r"Discriminant\((\d+)\)", r" \1", step)
        step = re.sub(r"(?<=run )\d", lambda it: STEPS[int(it[0])], step)
        found = (peak / max(reserved, 10**6), peak // 10**6, kept // 10**6)
        worst[step] = max(worst.get(step, found), found)
    return ", ".join(f"{step} {r:.2f} ({mb}, kept {kept})" for step, (r, mb, kept) in worst.items())


if __name__ == "__main__":
    program = Path(sys.argv[1])
    with tempfile.TemporaryDirectory() as folder:
        data = write_data(Path(folder, "data"), program, *sys.argv[2:])
        with Cluster(data, Path(folder, "state"), NO_ADMISSION, program, workers=1) as cluster:
            seen = 0
            for model in MODELS:
                done = cluster.run(
                    "scan", "submit", *model.split(), "--site-intercepts", check=False
                )
                states = {
                    cluster.outcome(it.split()[0])["state"] for it in done.stdout.splitlines()
                }
                log = cluster.log("site01-worker-1")
                print(model, states or done.stderr, "\n   ", summary(log[seen:]), flush=True)
                seen = len(log)
