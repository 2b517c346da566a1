"""Measures the CPU time of conditional look-ups and of `cofit scan loci --stepwise`, over all nodes.

    python bench/signals.py FOLDER [--people 620000] [--loci 2] [--causal 4] [--look-ups-only]

The synthetic variants are moved into loci of 3,000, which is a megabase of a list of nine million.
"""

import argparse
import json
import sys
from pathlib import Path

import pandas as pd
from heterogeneity import plant_loci
from meter import Meter

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import Cluster, synth
from e2e.cohorts import COVARIATES

LOCUS_VARIANTS = 3000


def gather_into_loci(data: Path) -> None:
    """Gives each run of variants a chromosome of its own, with 150 bases between neighbours."""
    rows = [line.split("\t") for line in (data / "variants.tsv").read_text().splitlines()[1:]]
    moved = {
        tuple(row[:2]): [str(1 + place // LOCUS_VARIANTS), str(1 + 150 * (place % LOCUS_VARIANTS))]
        for place, row in enumerate(rows)
    }
    for path in [data / "variants.tsv", *data.glob("sites/*/genotypes.pvar")]:
        rows = [line.split("\t") for line in path.read_text().splitlines()]
        rows = [moved.get(tuple(row[:2]), row[:2]) + row[2:] for row in rows]
        path.write_text("".join("\t".join(row) + "\n" for row in rows))


def report(what: str, meter: Meter) -> None:
    roles = {role: round(seconds, 1) for role, seconds in meter.cpu.items()}
    print(f"{what}: {meter.wall:.1f} s, CPU {sum(meter.cpu.values()):.1f} s {roles}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in ("people", 620_000), ("loci", 2), ("causal", 4):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--look-ups-only", action="store_true")
    args = parser.parse_args()
    data, out = args.folder / "data", args.folder / "signals.tsv"
    if not data.exists():
        size = {"sites": 14, "people": args.people, "variants": args.loci * LOCUS_VARIANTS}
        gather_into_loci(synth(data, format="pgen", **size))
        plant_loci(data, args.causal)
    with Cluster(data, args.folder / "state") as cluster:

        def count_scans() -> int:
            return len(json.loads(cluster.run("scan", "list", "--json").stdout)["scans"])

        for trait in "height", "disease":
            model = ("--pheno", trait, "--covar", ",".join(COVARIATES), "--site-intercepts")
            with Meter(cluster.nodes()) as meter:
                cluster.wait(scan := cluster.submit(*model))
            report(f"{trait}, scan", meter)
            rows = pd.read_csv(cluster.results(scan), sep="\t")
            common = rows.query("CHROM == 1 and 0.2 < ALT_FREQ < 0.8 and CHISQ < 1")
            for variant in common.ID.sample(3, random_state=1):
                with Meter(cluster.nodes()) as meter:
                    cluster.wait(cluster.submit(*model, "--region", "1", "--condition", variant))
                report(f"{trait}, conditional look-up", meter)
            if args.look_ups_only:
                continue
            before = count_scans()
            with Meter(cluster.nodes()) as meter:
                done = cluster.run("scan", "loci", scan, "--stepwise", "--out", out, "--json")
            found = "{loci} loci, {signals} signals".format(**json.loads(done.stdout))
            report(f"{trait}, {found} in {count_scans() - before} scans", meter)


if __name__ == "__main__":
    main()
