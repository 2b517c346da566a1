"""Measures how often quality control names a site whose data are clean, and how often it finds an error.

    .venv/bin/python bench/site_errors.py --seeds 20 --people 20000

Each seed is a consortium of `--preset diverse`. Each error is planted at one site, which changes with
the seed. Exits 1 if a clean consortium gets a verdict.
"""

import argparse
import re
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import NO_ADMISSION, Cluster, synth  # noqa: E402
from e2e.cohorts import read_phenotypes, write_phenotypes  # noqa: E402

TRAITS = ["height", "disease", "rare_disease", "common17", "quant01", "null_trait"]
MODELS = {
    "joint PCs": ["--covar", "age,sex,PC1-PC9", "--site-intercepts"],
    "own PCs": ["--covar", "age,sex", "--site-covar", "sitePC1-sitePC5"],
    "no covariates": ["--no-site-intercepts"],
}
# Half of the people are cases of common17, and z_height is standardised at each site, so only the
# effects at the hits can show their sign.
PHENOTYPE_ERRORS = {
    "trait-sign": ["height", "disease", "common17", "z_height"],
    "trait-unit": ["height"],
    "shuffled-ids": ["height", "disease"],
}
GENOTYPE_ERRORS = ["minor-as-alt", "missing-calls", "lost-heterozygotes"]


def named_sites(cluster, trait, model):
    """Runs a scan, and returns its failure or its notices that name a site, by site."""
    scan_id = cluster.submit("--pheno", trait, *MODELS[model])
    status = cluster.outcome(scan_id)
    if status["state"] == "failed":
        return dict.fromkeys(re.findall(r"site\d+", status["reason"]), status["reason"])
    notices = status["notices"]
    assert not any("could not be compared" in notice for notice in notices)
    return {
        found[1]: found[0] for notice in notices if (found := re.match(r"site (site\d+).*", notice))
    }


def install_phenotypes(source, data):
    for site in (source / "sites").iterdir():
        table = read_phenotypes(site)
        z_height = (table["height"] - table["height"].mean()) / table["height"].std()
        write_phenotypes(data / "sites" / site.name, table.assign(z_height=z_height))


def run_seed(folder, size, wrong, tallies):
    """Adds one consortium's scans to `tallies`, with each error at the site `wrong`."""

    def record(case, named, expected):
        others = named.keys() - {expected}
        tallies.setdefault(case, Counter()).update(
            scans=1, caught=expected in named, false=bool(others)
        )
        for site in others:
            print(f"seed {size['seed']}, {case} at {expected}: {named[site]:.110}", file=sys.stderr)

    data = synth(folder / "clean", **size)
    with Cluster(data, folder / "state", NO_ADMISSION) as cluster:
        for model in MODELS:
            for trait in TRAITS:
                record(f"clean, {model}", named_sites(cluster, trait, model), None)
        for error, traits in PHENOTYPE_ERRORS.items():
            install_phenotypes(
                synth(folder / error, **size, **{"site-error": f"{wrong}:{error}"}), data
            )
            for trait in traits:
                record(f"{error}, {trait}", named_sites(cluster, trait, "joint PCs"), wrong)
    for error in GENOTYPE_ERRORS:
        data = synth(folder / error, **size, **{"site-error": f"{wrong}:{error}"})
        with Cluster(data, folder / f"{error}-state", NO_ADMISSION) as cluster:
            record(error, named_sites(cluster, "height", "joint PCs"), wrong)
    shutil.rmtree(folder)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--sites", type=int, default=6)
    parser.add_argument("--people", type=int, default=20_000)
    parser.add_argument("--variants", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=2, help="consortia to run at once")
    parser.add_argument("--scratch", type=Path, help="where to put the data; default: $TMPDIR")
    options, tallies = parser.parse_args(), {}
    size = {"sites": options.sites, "people": options.people, "variants": options.variants}
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:

        def run(seed):
            wrong = f"site{1 + seed % options.sites:02}"
            run_seed(
                Path(scratch, str(seed)), size | {"preset": "diverse", "seed": seed}, wrong, tallies
            )

        with ThreadPoolExecutor(options.jobs) as pool:
            list(pool.map(run, range(options.seeds)))
    print(f"{'case':28} scans  caught  named a clean site")
    for case, tally in tallies.items():
        print(f"{case:28} {tally['scans']:5} {tally['caught']:7} {tally['false']:7}")
    return any(tally["false"] for case, tally in tallies.items() if case.startswith("clean"))


if __name__ == "__main__":
    sys.exit(main())
