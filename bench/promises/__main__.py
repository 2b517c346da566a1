"""Records analysts at work while nodes fail and the consortium changes, and checks the promises.

    .venv/bin/python bench/promises FOLDER [--seed 1] [--standby]     about six minutes
    .venv/bin/python bench/promises FOLDER --check-only [--stride 1]  judges that record again

Two seasons run side by side, each with a consortium and a subfolder of its own.
It exits with 0 only if every promise held and every planted error was caught. It builds on
`tests/faults` and the oracle, which share no code with cofit. `COFIT_BIN` names the program.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
sys.path.insert(1, str(Path(__file__).parents[2] / "tests"))

import further_season
import plants
import reach
import season
from further_judge import FurtherJudge
from judge import Judge

SEASONS = {
    "usual": (season.run, Judge, reach.counts, plants.caught),
    "further": (
        further_season.run,
        FurtherJudge,
        reach.counts_of_further_models,
        plants.caught_in_further_models,
    ),
}


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="bench/promises", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path, help="a new folder for the data, cluster and record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=7, help="how many accompany each change")
    parser.add_argument(
        "--standby",
        action="store_true",
        help="a database for each coordinator, and a second gateway for a site",
    )
    parser.add_argument("--fill-disks", action="store_true", help="needs the right to mount")
    parser.add_argument("--stride", type=int, default=16, help="refit one variant in so many")
    parser.add_argument("--check-only", action="store_true")
    parser.add_argument("--season", choices=SEASONS, help="only this one")
    options = parser.parse_args()
    if options.season:
        return check(options, options.season)
    command = [sys.executable, *sys.argv, "--season", "further"]
    with tempfile.TemporaryFile("w+") as output:
        with subprocess.Popen(command, stdout=output) as further:
            has_failed = check(options, "usual")
        output.seek(0)
        print("\nThe season of further models:", output.read(), sep="\n", end="")
    return has_failed or further.returncode


def check(options: argparse.Namespace, name: str) -> int:
    (run, judge_of, counts, plant), folder = SEASONS[name], options.folder.resolve() / name
    if not options.check_only:
        run(folder, options.seed, options.faults, options.standby, options.fill_disks)

    judge = judge_of(folder, options.stride)
    problems = judge.problems()
    print(judge.summary())
    for what, count in counts(judge).items():
        print(f"{count:6} {what}")
    for name, found in problems.items():
        print(f"{'FAILED' if found else 'held':6} {name}", *found[:8], sep="\n         ")
    caught = plant(judge)
    for name, is_caught in caught.items():
        print(f"{'caught' if is_caught else 'MISSED':6} {name}")
    return int(any(problems.values()) or not all(caught.values()))


sys.exit(main())
