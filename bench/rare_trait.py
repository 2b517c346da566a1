"""Prints what a trait with 0.2% cases costs under the default policy, and without its rarest rows.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/rare_trait.py

CPU is that of every process after the scan's first job, so the null fit is left out. It is given
for each row, whether or not that row is withheld.
"""

import argparse
import sys
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth  # noqa: E402
from marginal import measure  # noqa: E402
from oracle import Scan, read_results  # noqa: E402
from scan import machine  # noqa: E402

COMPONENTS = [f"PC{number}" for number in range(1, 11)]
SCANS = {
    "shared PCs": Scan("rare_disease", ["age", "sex", *COMPONENTS[:9]], site_intercepts=True),
    "own PCs": Scan("rare_disease", ["age", "sex"], site_intercepts=True, site_covar=COMPONENTS),
}
FIRTH = {"shared PCs, Firth": replace(SCANS["shared PCs"], firth="fallback")}


def milliseconds_a_row(cluster: Cluster, name: str, scan: Scan) -> float:
    """Measures one scan, and prints its figures."""
    cost = measure(cluster, [scan])
    milliseconds = 1e3 * cost.seconds_a_row()
    methods = Counter(row["METHOD"] for row in read_results(cost.results[0]))
    print(f"  {name}: {milliseconds:.2f} ms and {cost.bytes_up():.0f} B a row, {dict(methods)}")
    return float(milliseconds)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--cofit", type=Path, default=COFIT)
    add("--preset", choices=["borealis", "diverse"], default="borealis")
    add("--data", type=Path, help="keep the data here, and reuse them if they are there already")
    add("--people", type=int, default=620_000)
    add("--variants", type=int, default=10_000)
    add("--threads", type=int, default=2, help="for each worker; default: 2")
    add("--firth", action="store_true", help="also measure --firth fallback with shared PCs")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="cofit-bench-") as scratch:
        data, costs = options.data or Path(scratch, "data"), []
        if not (data / "variants.tsv").exists():
            size = {"people": options.people, "variants": options.variants}
            synth(data, options.cofit, preset=options.preset, **size)
        by_default = SCANS | FIRTH if options.firth else SCANS
        for rules, scans in ({}, by_default), ({"min_carriers": 1000}, SCANS):
            print(rules or "default policy")
            with (
                tempfile.TemporaryDirectory(dir=scratch) as state,
                Cluster(
                    data, state, rules, options.cofit, None, threads=options.threads
                ) as cluster,
            ):
                costs.append(
                    {name: milliseconds_a_row(cluster, name, scans[name]) for name in scans}
                )
    default, filtered = costs
    print(*machine().values(), sep="; ")
    for name in FIRTH.keys() & default.keys():
        print(f"{name}: {default[name] / default['shared PCs']:.2f} times the default")
    for name in SCANS:
        print(f"{name}: {default[name] / filtered[name]:.2f} times min_carriers=1000")


if __name__ == "__main__":
    main()
