"""Whole scans by cofit and by the designs that lost to it, in turn, with every row checked.

    .venv/bin/python experiments/rivals/compare.py build FOLDER
    .venv/bin/python experiments/rivals/compare.py run FOLDER dense sparse

Each rival is a patch to the commit named in `COMMIT`, and its first line says what it changes. So it
has the product's own vector kernels, masks and scheduler, and differs in one thing. `plain` needs no
patch: it is cofit with `scan submit --plain`. The findings are in journal/trade-offs.md.

Data and stores stay in FOLDER, so that a disk can be slowed after they are made: `--runs 0` only
makes them. Exits 1 if a row differs from cofit's, or a sample of them from the pooled fit.
"""

import argparse
import os
import shutil
import subprocess
import sys
from contextlib import closing, contextmanager
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCE = HERE.parents[1]
sys.path[1:1] = [str(SOURCE / "tests"), str(SOURCE / "bench")]

import numpy as np  # noqa: E402
import pandas as pd  # noqa: E402
import pgenlib  # noqa: E402
from e2e.cluster import Cluster, synth, until  # noqa: E402
from e2e.cohorts import COVARIATES  # noqa: E402
from e2e.settings import amend, settings_of  # noqa: E402
from faults.network import Network  # noqa: E402
from oracle import Data, Scan, compare  # noqa: E402
from oracle.readers import Plink  # noqa: E402
from targets import run, store_bytes  # noqa: E402

COMMIT = "89184f6804e0dd0fba0d2ce136cb5c1380459d6a"
PATCHES = sorted(path.stem for path in HERE.glob("*.patch"))


class PlainScan(Scan):
    def arguments(self):
        return [*super().arguments(), "--plain"]


def build(folder, names):
    copy = folder / "source"
    copy.mkdir(parents=True, exist_ok=True)
    archive = subprocess.run(
        ["git", "archive", COMMIT], cwd=SOURCE, check=True, capture_output=True
    )
    subprocess.run(["tar", "-x"], input=archive.stdout, cwd=copy, check=True)
    for name in ["cofit", *(names or PATCHES)]:
        patch = ["patch", "--silent", "-p1", "-i", HERE / f"{name}.patch"]
        if name != "cofit":
            subprocess.run(patch, cwd=copy, check=True)
        subprocess.run(["cargo", "build", "--quiet", "--release", "--locked"], cwd=copy, check=True)
        shutil.copy(copy / "target/release/cofit", folder / name)
        if name != "cofit":
            subprocess.run([*patch, "--reverse"], cwd=copy, check=True)
    shutil.rmtree(copy)


def resample(source, data):
    """Gives each person of the consortium the dosages of a random person of the PGEN `source`."""
    source, random = Plink(source), np.random.default_rng()
    listed = pd.DataFrame(source.variants, columns=["CHROM", "POS", "REF", "ALT"])
    listed.insert(2, "ID", [f"v{number}" for number in listed.index])
    read = source.open()
    for pgen in data.glob("sites/*/genotypes.pgen"):
        chosen = random.integers(len(source.people), size=len(Plink(pgen).people))
        pvar = listed.rename(columns={"CHROM": "#CHROM"})
        pvar.to_csv(pgen.with_suffix(".pvar"), sep="\t", index=False)
        shape = len(chosen), len(listed)
        with pgenlib.PgenWriter(os.fsencode(pgen), *shape, False, dosage_present=True) as writer:
            for number in listed.index:
                writer.append_dosages(np.nan_to_num(read(number), nan=-9)[chosen])
    listed.to_csv(data / "variants.tsv", sep="\t", index=False)


def prepare_data(options):
    name = options.genotypes.stem if options.genotypes else options.variants
    data = options.folder / f"{options.people}x{name}"
    if not data.exists():
        sizes = {"people": options.people, "variants": 1 if options.genotypes else options.variants}
        seed = int.from_bytes(os.urandom(3), "big")
        synth(data, options.folder / "cofit", preset="borealis", seed=seed, **sizes)
        if options.genotypes:
            resample(options.genotypes, data)
    return data


@contextmanager
def far_away(cluster, round_trip_s):
    """Puts a relay that delays the sites' traffic in front of the coordinator."""
    if not round_trip_s:
        yield
        return
    name = cluster.node(role="coordinator")["name"]
    address = settings_of(cluster.config(name))["listen"]
    port = int(address.rpartition(":")[2])
    nodes = cluster.nodes()
    cluster.down()
    amend(cluster.config(name), listen=f"127.0.0.2:{port}")
    network = Network(lambda: {n["site"]: n["pid"] for n in cluster.nodes(role="gateway")})
    try:
        with closing(network):
            network.relay(name, ("127.0.0.1", port), ("127.0.0.2", port))
            for node in nodes:
                cluster.start(node["name"])
            until(lambda: cluster.run("scan", "list", check=False).returncode == 0, "the sites")
            network.round_trip_s = round_trip_s
            yield
    finally:
        amend(cluster.config(name), listen=address)


def evict(cluster):
    for path in cluster.state.glob("**/store/*"):
        with open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def distance(results, others):
    """The largest difference in a BETA or SE; infinite if two rows differ in kind."""
    one, other = (pd.read_csv(path, sep="\t", dtype={"CHROM": str}) for path in (results, others))
    kinds, numbers = ["ID", "N", "N_CALLED", "METHOD", "STATUS"], ["BETA", "SE"]
    if not one[kinds].equals(other[kinds]):
        return float("inf")
    return (one[numbers] - other[numbers]).abs().max(axis=None)


def report(name, runs, store, from_cofit, from_oracle):
    peaks = (max(one.meter.peak[role] for one in runs) for role in ("gateway", "worker"))
    cells = [
        name,
        ", ".join(f"{one.ns:.2f}" for one in runs),
        ", ".join(f"{one.meter.wall:.1f}" for one in runs),
        f"{runs[0].bytes_up:.0f}",
        f"{store / 1e6:.0f}",
        ", ".join(f"{peak / 1e6:.0f}" for peak in peaks),
        f"{from_cofit:.1e}",
        f"{from_oracle:.1e}",
    ]
    print("|", " | ".join(cells), "|", flush=True)


def contest(options, data, trait):
    """Returns what was wrong."""
    runs, stores = {name: [] for name in ["cofit", *options.rivals]}, {}
    for turn in range(max(options.runs, 1)):
        for name, done in runs.items():
            program = options.folder / ("cofit" if name == "plain" else name)
            scan = (PlainScan if name == "plain" else Scan)(trait, COVARIATES)
            state = data.with_name(f"{data.name}-{name}")
            with Cluster(data, state, None, program, None, threads=options.threads) as cluster:
                stores[name] = store_bytes(cluster)
                if turn < options.runs:
                    with far_away(cluster, options.round_trip_ms / 1000):
                        if options.cold:
                            evict(cluster)
                        done.append(run(cluster, scan))
    if not options.runs:
        return []
    print(f"\n| {trait} | CPU ns | wall s | bytes up | store MB | gateway, worker MB", end="")
    print(" | from cofit, all rows | from the pooled fit, a sample |")
    problems, pooled = [], Data(data)
    for name, done in runs.items():
        gap = max(distance(one.results[0], runs["cofit"][0].results[0]) for one in done)
        checked = compare(pooled, Scan(trait, COVARIATES), done[0].results[0], sample=options.check)
        report(name, done, stores[name], gap, checked.worst)
        problems += checked.problems + [f"{name} is {gap} from cofit"] * (not gap <= 1e-6)
    return problems


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("action", choices=["build", "run"])
    add("folder", type=lambda text: Path(text).resolve())
    add("rivals", nargs="*", metavar="RIVAL", help=f"of plain, {', '.join(PATCHES)}")
    add("--traits", default="disease,rare_disease")
    add("--people", type=int, default=620_000)
    add("--variants", type=int, default=10_240)
    add("--genotypes", type=Path, metavar="PGEN", help="resample these, as bench/store_size.py's")
    add("--runs", type=int, default=3)
    add("--threads", type=int, help="for each site's worker; default: cofit's own choice")
    add("--check", type=int, default=32, metavar="ROWS", help="to refit; default: 32")
    add("--cold", action="store_true", help="drop the stores from the page cache before each scan")
    add("--round-trip-ms", type=float, default=0, help="between the sites and the coordinator")
    options = parser.parse_args()
    if options.action == "build":
        return build(options.folder, options.rivals)

    data = prepare_data(options)
    return "\n".join(p for t in options.traits.split(",") for p in contest(options, data, t)) or 0


if __name__ == "__main__":
    sys.exit(main())
