"""Records analysts at work while nodes fail and the consortium changes, and checks the promises.

    .venv/bin/python bench/promises FOLDER [--seed 1] [--standby]     about six minutes
    .venv/bin/python bench/promises FOLDER --check-only [--stride 1]  judges that record again

It exits with 0 only if every promise held and every planted error was caught. It builds on
`tests/faults` and the oracle, which share no code with cofit. `COFIT_BIN` names the program.
"""

import argparse
import os
import sys
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
sys.path.insert(1, str(Path(__file__).parents[2] / "tests"))

import plants
import reach
import season
from judge import Judge


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="bench/promises", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path, help="a new folder for the data, cluster and record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=7, help="how many accompany each change")
    parser.add_argument("--standby", action="store_true", help="a database for each coordinator")
    parser.add_argument("--fill-disks", action="store_true", help="needs the right to mount")
    parser.add_argument("--stride", type=int, default=16, help="refit one variant in so many")
    parser.add_argument("--check-only", action="store_true")
    options = parser.parse_args()
    folder = options.folder.resolve()
    if not options.check_only:
        season.run(folder, options.seed, options.faults, options.standby, options.fill_disks)

    judge = Judge(folder, options.stride)
    problems = judge.problems()
    print(judge.summary())
    for what, count in reach.counts(judge).items():
        print(f"{count:6} {what}")
    for name, found in problems.items():
        print(f"{'FAILED' if found else 'held':6} {name}", *found[:8], sep="\n         ")
    caught = plants.caught(judge)
    for name, is_caught in caught.items():
        print(f"{'caught' if is_caught else 'MISSED':6} {name}")
    return int(any(problems.values()) or not all(caught.values()))


sys.exit(main())
