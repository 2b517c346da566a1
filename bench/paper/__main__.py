"""Measures what the disclosure policy costs a paper: its holds, and its withheld rows.

    PYTHONPATH=bench python -m paper [--seed N] [--cofit PROGRAM]...

It simulates ten sites with 24,000 people of several ancestries. Most sites lack some traits, and a
site's files lack the variants that it hardly carries. Each program then runs the 78 scans of plan.csv
as one study, and runs them again on a new cluster in reverse order.
"""

import argparse
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from e2e.cluster import COFIT
from e2e.ports import FOR_LOCAL_UP

from . import cohorts, measures, study

PORTS_PER_CLUSTER = 50


def print_effort(title: str, outcome: study.Outcome, is_verbose: bool) -> None:
    lost = [name for name in outcome.statuses if name not in outcome.rows]
    by_rule: Counter[str] = Counter()
    for name in outcome.rows:
        by_rule.update(outcome.statuses[name]["withheld_by_rule"])
    print(f"\n{title}")
    print(f"  scans held:     {len(outcome.first_holds)} of {len(outcome.statuses)}")
    print(
        f"  human steps:    {outcome.steps.total()} in {outcome.rounds} rounds, {dict(outcome.steps)}"
    )
    print(f"  never obtained: {len(lost)}, {' '.join(lost)}")
    print(f"  withheld rows:  {dict(+by_rule)}")
    for name, reason in outcome.first_holds.items() if is_verbose else []:
        print(f"    {name}: {reason}")


def measure(options: argparse.Namespace, truth: cohorts.Cohorts, data: Path, program: Path) -> None:
    plan = study.read_plan()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor() as pool:

        def run(number: int, order: list[study.Scan]) -> study.Outcome:
            ports = FOR_LOCAL_UP[PORTS_PER_CLUSTER * number :][:PORTS_PER_CLUSTER]
            settings = {"groups": options.groups, "ports": f"{ports[0]}-{ports[-1]}"}
            return study.run(data, Path(scratch, str(number)), order, program, **settings)

        forward, backward = pool.map(run, [0, 1], [plan, plan[::-1]])
    print(f"\n{program}")
    print_effort("In the plan's order", forward, options.verbose)
    print_effort("In reverse order", backward, options.verbose)
    shares = measures.withheld_shares(truth, plan, forward)
    print(f"\nWithheld, of the rows with {measures.MIN_POOLED_CARRIERS} pooled carriers")
    print((shares if options.verbose else shares.tail(1)).to_string(float_format="{:.2%}".format))
    changed = measures.changes_with_order(forward, backward)
    print(f"\nRows that are withheld in only one order: {changed.to_numpy().mean():.3%},", end=" ")
    print(f"in {changed.any().sum()} of {changed.shape[1]} scans")
    print(
        f"Worst error of BETA or SE: {measures.worst_error(truth, plan, forward):.1e}", flush=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--chromosomes", type=int, default=22, help="each has 200 variants")
    parser.add_argument("--cofit", type=Path, action="append", help="by default this checkout's")
    parser.add_argument("--groups", metavar="N", help="for `cofit local up`")
    parser.add_argument("--verbose", action="store_true", help="list each hold and each scan")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        truth = cohorts.generate(Path(scratch), options.seed, options.chromosomes)
        for program in options.cofit or [COFIT]:
            measure(options, truth, Path(scratch), program)


if __name__ == "__main__":
    main()
