"""Prints what a trait with 0.2% cases costs, with and without its rarest rows, and how much it delays
a trait with 10% cases.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/rare_trait.py

Times and CPU start after the scan's first job, so the null fit is left out. CPU is that of every
process for each row, whether or not that row is withheld.
"""

import argparse
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth  # noqa: E402
from marginal import Cost, fresh_cluster, measure  # noqa: E402
from oracle import Scan, read_results  # noqa: E402
from scan import machine, note  # noqa: E402
from workloads import MANY_CARRIERS, scan_of, with_own_components  # noqa: E402


def cost_of(cluster: Cluster, name: str, *scans: Scan) -> Cost:
    """Measures the scans together, and prints their figures and the first one's methods."""
    cost = measure(cluster, list(scans))
    methods = Counter(row["METHOD"] for row in read_results(cost.results[0]))
    figures = f"{1e3 * cost.seconds_a_row():.2f} ms and {cost.bytes_up():.0f} B a row"
    note(f"{name}: {figures}, {cost.first_scan_seconds:.1f} s, {dict(methods)}")
    return cost


def compare(cluster: Cluster, pair: list[Scan], filtered: Cost, firth: bool) -> Iterator[str]:
    """Yields the figures of one model, given the rare trait's cost under the higher threshold."""
    common, rare = pair
    cost = cost_of(cluster, "rare", rare)
    yield f"{cost.bytes_up():.0f} B a row"
    yield f"{cost.seconds_a_row() / filtered.seconds_a_row():.2f} times the filtered CPU"
    alone, beside = (
        cost_of(cluster, name, common, *others).first_scan_seconds
        for name, others in {"common": [], "both": [rare]}.items()
    )
    yield f"the common trait ends after {beside / alone:.2f} times its {alone:.1f} s alone"
    if firth:
        with_firth = cost_of(cluster, "Firth", replace(rare, firth="fallback"))
        yield f"Firth's fit takes {with_firth.seconds_a_row() / cost.seconds_a_row():.2f} times"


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

    shared = [scan_of("disease"), scan_of("rare_disease")]
    models = {"shared": shared, "own": [with_own_components(it, options.preset) for it in shared]}
    with tempfile.TemporaryDirectory(prefix="cofit-bench-") as scratch:
        data = options.data or Path(scratch, "data")
        if not (data / "variants.tsv").exists():
            size = {"people": options.people, "variants": options.variants}
            synth(data, options.cofit, preset=options.preset, **size)
        start = partial(fresh_cluster, options.cofit, data, Path(scratch), threads=options.threads)
        with start(min_carriers=MANY_CARRIERS) as cluster:
            filtered = {pcs: cost_of(cluster, "filtered", it[1]) for pcs, it in models.items()}
        with start() as cluster:
            figures = {
                pcs: list(compare(cluster, pair, filtered[pcs], options.firth and pair is shared))
                for pcs, pair in models.items()
            }
    print(*machine().values(), sep="; ")
    for pcs, lines in figures.items():
        print(f"{options.preset}, {pcs} PCs", *lines, sep="; ")


if __name__ == "__main__":
    main()
