"""Measures the CPU time of `--site-pcs`: the components themselves, and then scans with them.

    python bench/site_pcs.py FOLDER [--people 620000] [--variants 3000]

A scan of chromosome 1 computes them. Whole scans then take turns with scans that read ten from the files.
"""

import argparse
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import Cluster, synth
from heterogeneity import cpu_seconds

COMPUTED, SUPPLIED = ("--site-pcs", "10"), ("--site-covar", "PC1-PC10")


def measure(cluster: Cluster, *options: str) -> None:
    before = cpu_seconds(cluster)
    status = cluster.outcome(cluster.submit("--covar", "age,sex", *options))
    used = {role: round(s, 1) for role, s in (cpu_seconds(cluster) - before).items()}
    print(*options, status["state"], status.get("reason") or "", used, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in ("people", 620_000), ("variants", 3000):
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    data = synth(args.folder / "data", sites=14, people=args.people, variants=args.variants)
    with Cluster(data, args.folder / "state", timeout=7200) as cluster:
        measure(cluster, "--pheno", "height", *SUPPLIED, "--region", "1")
        measure(cluster, "--pheno", "height", *COMPUTED, "--region", "1")
        for node in cluster.nodes(role="gateway"):
            size = re.search(r"variants=\d+ steps=\d+", cluster.log(node["name"]))
            peak = re.search(r"VmHWM:\s*(.*)", Path(f"/proc/{node['pid']}/status").read_text())
            print(node["name"], size and size[0], "peak memory", peak and peak[1])
        for trait in "height", "disease":
            for components in [SUPPLIED, COMPUTED] * 2:
                measure(cluster, "--pheno", trait, *components)


if __name__ == "__main__":
    main()
