"""Imputation beside minimac4 and Beagle, on the same files: accuracy, calibration and CPU time.

    python bench/imputation/accuracy.py FOLDER [SCENARIO...]

Needs a release build, the packages in requirements.txt, and Debian's minimac4, beagle, bcftools, tabix and
shapeit4-example. The data sets are kept in FOLDER, about 1 GB. Exits with 1 if a target is missed.

No parameter was chosen on these seeds, regions or splits. Tuning used seeds 1 to 3, at 10-16 and 44-50 Mb.
"""

import os
import resource
import subprocess
import sys
from functools import partial
from pathlib import Path

from datasets import simulate, thousand_genomes
from scoring import BINS, cells, score

COFIT = os.environ.get("COFIT_BIN", Path(__file__).resolve().parents[2] / "target/release/cofit")
THREADS = int(os.environ.get("THREADS", 4))
TIMED_RUNS = 3


def europeans(seed, megabase, panel, targets):
    return partial(
        simulate, seed=seed, start=megabase * 10**6, panel={"EUR": panel}, targets={"EUR": targets}
    )


def admixed(seed, panel):
    return partial(simulate, seed=seed, start=52 * 10**6, panel=panel, targets={"ADMIXED": 500})


SCENARIOS = {
    "5000-a": europeans(101, 17, panel=2500, targets=2000),
    "5000-b": europeans(102, 33, panel=2500, targets=500),
    "5000-c": europeans(103, 52, panel=2500, targets=500),
    "32000-a": europeans(112, 17, panel=16_000, targets=250),
    "65000-a": europeans(104, 17, panel=32_500, targets=250),
    "65000-b": europeans(105, 52, panel=32_500, targets=250),
    "real-a": partial(thousand_genomes, seed=106),
    "real-b": partial(thousand_genomes, seed=107),
    "real-c": partial(thousand_genomes, seed=108),
    "admixed-european-panel": admixed(109, {"EUR": 2500}),
    "admixed-mixed-panel": admixed(110, {"EUR": 1250, "AFR": 1250}),
}
FLOORS = {"5000": (0.45, 0.67, 0.83, 0.95), "65000": (0.85, 0.89, 0.94, 0.98)}


def run(folder, command):
    """Returns the command's CPU seconds."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run(command, shell=True, cwd=folder, check=True, capture_output=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def pooled(k):
    return (
        f"{COFIT} panel build panel.vcf.gz --map genetic.map --out k{k}.model --min-pool {k} --threads {THREADS}"
        f" --allow-second-release && {COFIT} panel audit k{k}.model --min-pool {k}",
        f"{COFIT} impute --model k{k}.model --target array.vcf.gz --out out.vcf.gz --threads {THREADS}",
    )


# Each method's command to prepare the panel, and its command to impute. All get the genetic map.
METHODS = {
    "minimac4": (
        "minimac4 --compress-reference panel.vcf.gz > panel.msav",
        f"minimac4 panel.msav array.vcf.gz -m minimac.map -f DS -O vcf.gz -o out.vcf.gz -t {THREADS}",
    ),
    "Beagle": (
        "true",
        f"beagle ref=panel.vcf.gz gt=array.vcf.gz map=plink.map out=out nthreads={THREADS}",
    ),
    "pooling off": pooled(1),
    "k = 5": pooled(5),
}


def measure(name, folder):
    methods = {
        method: commands
        for method, commands in METHODS.items()
        if method != "pooling off" or not name.startswith(("32000", "65000"))
    }
    print(f"\n{name:24}{'r2':>8}{'slope':>38}{'CPU seconds':>42}")
    print(
        " " * 14,
        *(f"{bin:>8}" for bin in BINS),
        " ",
        *(f"{bin:>8}" for bin in BINS),
        "   panel  impute",
    )
    scores, seconds = {}, {}
    for method, (prepare, impute) in methods.items():
        seconds[method] = (run(folder, prepare), run(folder, impute))
        run(folder, "tabix -f out.vcf.gz")
        scores[method] = score(folder, folder / "out.vcf.gz")
        times = "{:8.1f}{:8.1f}".format(*seconds[method])
        print(
            f"{method:14}",
            cells(scores[method], "r2"),
            " ",
            cells(scores[method], "slope"),
            times,
            flush=True,
        )
    return scores


def targets(name, folder, scores):
    """Yields what was asked for, what was measured, and whether that meets it."""
    family, ours = name.split("-")[0], scores["k = 5"]
    for bin, floor in zip(BINS, FLOORS.get(family, ())):
        yield f"r2 at {bin} at least {floor}", ours[bin]["r2"], ours[bin]["r2"] >= floor
    if family == "real":
        for bin, allowed in (("1-5%", 0.07), ("over 5%", 0.015)):
            gap = scores["minimac4"][bin]["r2"] - ours[bin]["r2"]
            yield f"behind minimac4 at {bin} by at most {allowed}", gap, gap <= allowed
    if family != "admixed":
        for bin, measured in ours.items():
            yield (
                f"slope at {bin} from 0.93 to 1.05",
                measured["slope"],
                0.93 <= measured["slope"] <= 1.05,
            )
    if family == "5000":
        gap = max(scores["Beagle"][bin]["r2"] - scores["pooling off"][bin]["r2"] for bin in BINS)
        yield "with pooling off, behind Beagle by at most 0.02", gap, gap <= 0.02
    if name == "5000-a":
        for _ in range(TIMED_RUNS):
            theirs, ours = (
                run(folder, METHODS["minimac4"][1]),
                sum(run(folder, step) for step in METHODS["k = 5"]),
            )
            yield (
                f"build, audit and impute ({ours:.1f} s) in a third of minimac4's {theirs:.1f} s",
                ours / theirs,
                3 * ours <= theirs,
            )


def main(root, *names):
    missed = 0
    for name in names or SCENARIOS:
        folder = Path(root).resolve() / name
        if not (folder / "truth.npz").exists():
            SCENARIOS[name](folder)
        for target, figure, is_met in targets(name, folder, measure(name, folder)):
            print(f"  {'met   ' if is_met else 'MISSED'} {figure:6.3f}  {target}", flush=True)
            missed += not is_met
    return missed > 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
