"""Measures the CPU time that the largest site spends on admitting a data freeze's traits.

    python bench/admission.py [--traits 2500] [--people 207000] [--data FOLDER] [--cofit PROGRAM]

The largest site has the given number of people, which is a third of 620,000. Its work hardly depends on the other
sites, so there are only four, of 12,000 each. A third of the traits are a register's rare endpoints, and a fifth are
quantitative. The traits are submitted as studies of 250, and each study is cancelled before its scans are planned.
"""

import argparse
import json
import re
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pandas as pd
import pgenlib
from meter import cpu_seconds

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import COFIT, Cluster, audit_files, until

OTHER_SITES = [12_000] * 4
STUDY_SCANS = 250
VARIANTS = 1024
PCS = [f"PC{number}" for number in range(1, 11)]
TIMEOUT_S = 3600
# How long the sites get to sign their decisions, before the study is cancelled.
COMMIT_PAUSE_S = 2
# How the audit log begins the ruling on a scan that has to wait for another.
DEFERRED = "it is checked again"


def trait_cells(number: int, people: int, random: np.random.Generator) -> np.ndarray:
    """Returns one site's cells of a trait, as a row of bytes for each person. Zero bytes are padding."""
    kind = np.random.default_rng(number)
    share, missing = kind.random(), 0.005 * 60 ** kind.random()
    if share < 1 / 3:
        values, missing = random.random(people) < kind.uniform(0.002, 0.01), 0
    elif share < 0.8:
        values = random.random(people) < kind.uniform(0.05, 0.5)
        missing *= kind.random() < 0.5
    else:
        values = random.normal(500, 90, people).clip(100, 999)
    texts = np.array([f"\t{it}" for it in [*range(1000), "NA"]], "S4")
    chosen = np.where(random.random(people) < missing, 1000, values.astype(int))
    return texts[chosen].view(np.uint8).reshape(people, 4)


def write_site(folder: Path, people: int, traits: int, random: np.random.Generator) -> None:
    folder.mkdir(parents=True)
    ids = [f"p{person}" for person in range(people)]
    table = pd.DataFrame(random.normal(0, 0.01, (people, len(PCS))).round(5), ids, PCS)
    table["age"], table["sex"] = random.integers(30, 80, people), random.integers(1, 3, people)
    table.to_csv(folder / "covariates.tsv", sep="\t", index_label="IID")
    cells = np.empty((people, traits, 4), np.uint8)
    for number in range(traits):
        cells[:, number] = trait_cells(number, people, random)
    with (folder / "phenotypes.tsv").open("wb") as file:
        file.write("\t".join(["IID", *(f"t{it}" for it in range(traits))]).encode() + b"\n")
        for name, row in zip(ids, cells):
            file.write(name.encode() + row.tobytes().replace(b"\0", b"") + b"\n")
    (folder / "genotypes.psam").write_text("\n".join(["#IID", *ids, ""]))
    lines = (f"1\t{1000 * (it + 1)}\tv{it}\tA\tG\n" for it in range(VARIANTS))
    (folder / "genotypes.pvar").write_text("#CHROM\tPOS\tID\tREF\tALT\n" + "".join(lines))
    path = bytes(folder / "genotypes.pgen")
    with pgenlib.PgenWriter(path, people, VARIANTS, nonref_flags=False) as writer:
        for frequency in np.geomspace(0.002, 0.5, VARIANTS):
            writer.append_biallelic(random.binomial(2, frequency, people).astype(np.int8))


def admit(cluster: Cluster, name: str, traits: list[int]) -> dict[int, str]:
    """Submits a study, and cancels it after the sites' first job. Returns the rulings on those that it decided."""
    plan = cluster.state / "plan.csv"
    plan.write_text("name,pheno\n" + "".join(f"{it},t{it}\n" for it in traits))
    model = ["--covar", "age,sex", "--site-covar", "PC1-PC10", "--json"]
    submitted = cluster.run("study", "submit", plan, "--name", name, *model)
    ids = json.loads(submitted.stdout)["scans"]
    state_dir = cluster.node(name="site1-gateway")["state_dir"]

    def rulings() -> dict[str, str] | None:
        log = "".join(path.read_text() for path in audit_files(state_dir))
        latest = dict(re.findall(rf"checks of (\w+): ({DEFERRED}|it passes|\w+)", log))
        return latest if latest.keys() >= set(ids.values()) else None

    found = until(rulings, "the admissions", TIMEOUT_S, interval_s=0.5)
    time.sleep(COMMIT_PAUSE_S)
    cluster.run("study", "cancel", name)
    return {int(row): found[it] for row, it in ids.items() if found[it] != DEFERRED}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--traits", type=int, default=2500)
    parser.add_argument("--people", type=int, default=207_000)
    parser.add_argument("--data", type=Path, help="where to keep the data between runs")
    parser.add_argument("--cofit", type=Path, default=COFIT)
    options, random = parser.parse_args(), np.random.default_rng(1)
    with tempfile.TemporaryDirectory() as scratch:
        data = options.data or Path(scratch, "data")
        for number, people in enumerate([] if data.exists() else [options.people, *OTHER_SITES]):
            write_site(data / "sites" / f"site{number}", people, options.traits, random)
        settings = (Path(scratch, "state"), {}, options.cofit, TIMEOUT_S)
        with Cluster(data, *settings, register="age,sex,PC1-PC10", workers=1) as cluster:
            (cluster.state / "pause-points" / "plan").mkdir(parents=True)
            gateway = cluster.node(name="site0-gateway")["pid"]
            print(f"The largest site's gateway is process {gateway}.", flush=True)
            start, rulings = cpu_seconds(gateway), dict[int, str]()
            while waiting := [it for it in range(options.traits) if it not in rulings]:
                rulings |= admit(cluster, f"after{len(rulings)}", waiting[:STUDY_SCANS])
                spent = cpu_seconds(gateway) - start
                print(f"{dict(Counter(rulings.values()))}: {spent:.0f} CPU seconds", flush=True)


if __name__ == "__main__":
    main()
