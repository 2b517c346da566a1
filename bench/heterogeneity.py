"""Measures the CPU time that `--heterogeneity` adds to a scan, over all nodes.

    python bench/heterogeneity.py FOLDER [--people 620000] [--variants 1000] [--loci 200]

Scans with and without the option take turns. With `--loci 0`, the synthetic traits stay as they are,
and many variants then show what it costs to find the leads.
"""

import argparse
import json
import os
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.special import expit

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import Cluster, synth
from e2e.cohorts import COVARIATES, plink2, read_phenotypes, write_phenotypes


def plant_loci(data: Path, loci: int) -> None:
    """Gives both traits an effect at so many of the common variants."""
    rng, sites, out = np.random.default_rng(1), sorted((data / "sites").iterdir()), data / "score"
    by_position = ("--set-all-var-ids", "@:#", "--rm-dup", "force-first")
    plink2("--pfile", sites[0] / "genotypes", *by_position, "--maf", 0.03, "--freq", "--out", out)
    chosen = pd.read_csv(f"{out}.afreq", sep="\t").sample(loci, random_state=1)[["ID", "ALT"]]
    chosen.assign(BETA=rng.choice([-0.13, 0.13], loci)).to_csv(out, sep="\t", index=False)
    for site in sites:
        score = ("--score", out, "header", "cols=scoresums")
        plink2("--pfile", site / "genotypes", *by_position, *score, "--out", out)
        scores = pd.read_csv(f"{out}.sscore", sep="\t", index_col=0).SCORE1_SUM
        table = read_phenotypes(site)
        liability = table.IID.map(scores - scores.mean()).fillna(0)
        table["height"] = 170 + 6 * (liability + rng.normal(size=len(table)))
        table["disease"] = 1 * (rng.random(len(table)) < expit(liability - 2.5))
        write_phenotypes(site, table)


def cpu_seconds(cluster: Cluster) -> Counter[str]:
    """Returns the time that the nodes of each role have used."""
    used = Counter()
    for node in cluster.nodes():
        fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
        used[node["role"]] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return used


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in ("people", 620_000), ("variants", 1000), ("loci", 200):
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    size = {"sites": 14, "people": args.people, "variants": args.variants}
    data = synth(args.folder / "data", format="pgen", **size)
    if args.loci:
        plant_loci(data, args.loci)
    model = ("--covar", ",".join(COVARIATES), "--site-intercepts")
    with Cluster(data, args.folder / "state") as cluster:
        for trait in "height", "disease":
            for option in [[], ["--heterogeneity"]] * 3:
                before = cpu_seconds(cluster)
                cluster.wait(scan := cluster.submit("--pheno", trait, *model, *option))
                used = {role: round(s, 1) for role, s in (cpu_seconds(cluster) - before).items()}
                done = cluster.run("scan", "loci", scan, "--out", args.folder / "l.tsv", "--json")
                print(trait, *option, json.loads(done.stdout)["loci"], "loci", used, flush=True)


if __name__ == "__main__":
    main()
