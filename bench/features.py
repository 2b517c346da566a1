"""Times each finished feature as a user meets it, through the command line and through Python.

    .venv/bin/python bench/features.py [small] [large] [--old OTHER_CHECKOUT]

A scan is timed from submitting it to holding its rows, on a fresh cluster under the default policy.
CPU is that of all nodes and of the analyst. Import, imputation and the freeze have no Python call.
With `--old`, two checkouts take turns, each with its own release build and Python package.
Exits 1 if their rows disagree.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from statistics import median
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(1, str(ROOT / "tests"))

from cox import add_events
from e2e.cluster import COFIT, Cluster, cofit, synth
from e2e.cohorts import edit_phenotypes
from e2e.consumers import programs
from meter import Meter
from row_checks import disagreements
from scan import machine, note
from week import common_variant
from week_data import move_to_x

# The people and variants of the scans and imports, of the freeze and the exports, and of imputation.
SIZES = {
    "small": {"scans": (10_000, 3000), "long": (1500, 20_000), "arrays": (900, 3000)},
    "large": {"scans": (120_000, 6000), "long": (1500, 500_000), "arrays": (6000, 30_000)},
}
FORMATS = ("pgen", "bgen", "vcf")
COVARIATES = ("--covar", "age,sex,PC1-PC9", "--site-intercepts")
# The Python that takes a profile, and then a scan's id or a trait with its options.
PYTHON = """
import sys, cofit
consortium, (first, *options) = cofit.connect(sys.argv[1]), sys.argv[2:]
scan = consortium.submit(first, extra_args=options) if options else consortium.scan(first)
scan.wait(progress=False)
assert len(scan.to_pandas())
"""


class Release(NamedTuple):
    program: Path
    package: Path
    data: Path


# Is given a line's name and the nodes that take part, and times a block.
Timer = Callable[[str, list[dict]], AbstractContextManager[None]]


def write_data(release: Release, size: dict[str, tuple[int, int]], seed: int) -> None:
    def draw(name: str, kind: str, *switches: str, **options: str | int) -> Path:
        dimensions = dict(zip(("people", "variants"), size[kind]))
        options = {"sites": 5, **dimensions, "seed": seed, **options}
        return synth(release.data / name, release.program, *switches, **options)

    edit_phenotypes(draw("scans", "scans"), lambda site, it: add_events(it, [0.1], site.encode()))
    move_to_x(draw("x", "scans"))
    draw("long", "long", sites=3)
    draw("arrays", "arrays", "--arrays", sites=3)
    for name in FORMATS:
        draw(name, "scans", sites=1, people=size["scans"][0] // 6, format=name)


def through_python(release: Release, cluster: Cluster, *words: str) -> None:
    env = {**os.environ, "PYTHONPATH": str(release.package), "COFIT_BIN": str(release.program)}
    command = [
        programs("analyst") / "python",
        "-W",
        "ignore",
        "-c",
        PYTHON,
        cluster.profile,
        *words,
    ]
    subprocess.run(command, env=env, check=True)


def time_scans(release: Release, folder: Path, timed: Timer) -> None:
    """Leaves each scan's rows in `folder`."""
    condition = common_variant(release.data / "scans")
    cox = ("--model", "cox", "--time", "age_out0", "--entry", "age_in")
    scans = {
        "scans": {
            "a first scan": ("disease", *COVARIATES),
            "Cox": ("event0", *COVARIATES, *cox),
            "conditioning": ("disease", *COVARIATES, "--condition", condition),
            "--polygenic": ("height", *COVARIATES, "--polygenic"),
            "--site-pcs": ("height", "--covar", "age,sex", "--site-pcs", "10"),
        },
        "x": {
            "X": (
                "disease",
                *COVARIATES,
                "--x-males",
                "0/1",
                "--males",
                "sex=1",
                "--build",
                "GRCh38",
            )
        },
    }
    for data, models in scans.items():
        for way in ("command", "Python"):
            with cluster_of(release, data, folder) as cluster:
                for name, words in models.items():
                    with timed(f"{name}, {way}", cluster.nodes()):
                        if way == "Python":
                            through_python(release, cluster, *words)
                        else:
                            cluster.wait(scan := cluster.submit("--pheno", *words))
                            cluster.results(scan, folder / f"{name}.tsv")


@contextmanager
def cluster_of(release: Release, data: str, folder: Path) -> Iterator[Cluster]:
    with Cluster(
        release.data / data, folder / "state", None, release.program, None, threads=4
    ) as cluster:
        yield cluster
    shutil.rmtree(folder / "state")


def time_long_list(release: Release, folder: Path, timed: Timer) -> None:
    with cluster_of(release, "long", folder) as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "height", *COVARIATES))
        for ending in ("tsv.gz", "parquet"):
            with timed(f"export as {ending}", cluster.nodes()):
                cluster.run("scan", "results", scan, "--out", folder / f"long.{ending}")
        with timed("export, Python", cluster.nodes()):
            through_python(release, cluster, scan)
        for gateway in cluster.nodes(role="gateway"):
            Path(gateway["state_dir"], "missing-calls").unlink(missing_ok=True)
        with timed("freeze", cluster.nodes()):
            cluster.as_approver("freeze", "--variants", cluster.data / "variants.tsv")


def time_imports(release: Release, folder: Path, timed: Timer) -> None:
    def run(*words: str | Path) -> str:
        return cofit(*words, program=release.program, timeout=None, cwd=folder).stdout

    key = run("key", "new", "site.key").strip()
    for name in FORMATS:
        data, settings = release.data / name, folder / "worker.toml"
        lines = ['key = "site.key"', 'gateway = "127.0.0.1:1"', f'gateway_key = "{key}"']
        lines += ['store = "store"', "threads = 1", "[genotypes]"]
        lines += [f'files = ["{data}/sites/site01/genotypes.{name}*"]']
        lines += [f'variants = "{data}/variants.tsv"']
        lines += [(data / "sites/site01/declarations.toml").read_text()]
        settings.write_text("\n".join(lines))
        with timed(f"import of {name}", []):
            run("import", "--worker", settings)
        shutil.rmtree(folder / "store")
    panel, array = release.data / "arrays/panel", release.data / "arrays/sites/site01/array.vcf.gz"
    with timed("building a panel", []):
        inputs = (panel / "haplotypes.vcf.gz", "--map", panel / "genetic.map", "--threads", "2")
        run("panel", "build", *inputs, "--out", "model", "--release-log", "releases")
    with timed("imputation", []):
        run(
            "impute", "--model", "model", "--target", array, "--out", "out.vcf.gz", "--threads", "2"
        )


def benchmark(releases: list[Release], scratch: Path, turns: int) -> list[str]:
    """Prints the figures, and returns the rows on which the releases disagree."""
    meters, folders = defaultdict(lambda: defaultdict(list)), {}
    for release in releases * turns:

        @contextmanager
        def timed(name: str, nodes: list[dict], release: Release = release) -> Iterator[None]:
            with Meter(nodes) as meter:
                yield
            meters[name][release].append((sum(meter.cpu.values()), meter.wall))
            note(f"{name}, {release.program}: {meter.wall:.2f} s, and CPU of {meter.cpu}")

        folders[release] = Path(tempfile.mkdtemp(dir=scratch))
        for part in (time_scans, time_long_list, time_imports):
            part(release, folders[release], timed)
    for name, turns_of in meters.items():
        pairs = (map(median, zip(*each)) for each in turns_of.values())
        *olds, ours = turns_of.values()
        shares = (f"{now[0] / then[0]:.2f}" for old in olds for then, now in zip(old, ours))
        print(name.ljust(22), *(f"{cpu:.3g} {wall:.3g};" for cpu, wall in pairs), *shares)
    if len(releases) == 1:
        return []
    old, new = (folders[release] for release in releases)
    # A polygenic score depends on the filling of every variant's missing calls, which 0.5.0 changed.
    compared = [path for path in new.glob("*.tsv") if path.stem != "--polygenic"]
    found = (disagreements(it.stem, it, old / it.name, releases[0].program) for it in compared)
    return [problem for problems in found for problem in problems]


def main() -> str | None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("sizes", nargs="*", default=list(SIZES))
    add("--old", type=lambda text: Path(text).resolve(), help="a checkout with its release build")
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--turns", type=int, default=3)
    options, problems = parser.parse_args(), []
    print(machine()["machine"], f"seed {options.seed}", sep="; ")
    for size in options.sizes:
        with tempfile.TemporaryDirectory(prefix="cofit-bench-") as scratch:
            releases = [Release(COFIT, ROOT / "python/src", Path(scratch, "data"))]
            if old := options.old:
                parts = old / "target/release/cofit", old / "python/src", Path(scratch, "data")
                releases.insert(0, Release(*parts))
            write_data(releases[-1], SIZES[size], options.seed)
            print(
                f"{size}: median CPU and wall seconds, the old first; each turn's share of its CPU"
            )
            problems += benchmark(releases, Path(scratch), options.turns)
    return "\n".join(problems[:20]) or None


if __name__ == "__main__":
    sys.exit(main())
