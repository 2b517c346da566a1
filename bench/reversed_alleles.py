"""Measures the sites' vote on reversed alleles, on running consortia.

    python3 -m venv target/simulations
    target/simulations/bin/pip install -r bench/imputation/requirements.txt
    target/simulations/bin/python bench/reversed_alleles.py accuracy|batches [COHORT...]
    python3 bench/reversed_alleles.py cost [--old PROGRAM]

`accuracy` reverses some of the first site's variants, and counts what each site then sets aside. It leaves
out the variants that fewer than three sites carry, since those get no row.
`batches` imports the first site and all the others as two batches of one site, with a fiftieth reversed in the first.
`cost` takes a freeze of synthetic cohorts, and reports the CPU time and the bytes that it took.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from reversal_data import Cohort, Dosages, cohorts

COFIT = Path(__file__).resolve().parents[1] / "target/release/cofit"
MIN_REVERSALS = 400
MAX_TRIALS = 10


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


@contextmanager
def consortium(program: Path, folder: Path) -> Iterator[Path]:
    """Starts the sites in `folder/data`, and yields the folder of their state."""
    with tempfile.TemporaryDirectory(dir=folder) as parent:
        state = Path(parent, "state")
        try:
            run(program, "local", "up", folder / "data", "--state", state, "--threads", 1)
            yield state
        finally:
            run(program, "local", "down", "--state", state)


def nodes(program: Path, state: Path, role: str) -> list[dict[str, str]]:
    status = json.loads(run(program, "local", "status", "--state", state, "--json"))
    return [node for node in status["nodes"] if node["role"] == role]


def write_site(folder: Path, dosages: Dosages, first_person: int = 0) -> None:
    folder.mkdir(parents=True)
    people = [f"p{first_person + person}" for person in range(dosages.shape[1])]
    (folder / "phenotypes.tsv").write_text("IID\ty\n" + "".join(f"{it}\t0\n" for it in people))
    cells = np.array([f"{step / 1000:g}" for step in range(2001)] + ["."], object)
    with open(folder / "genotypes.vcf", "w") as out:
        out.write('##fileformat=VCFv4.2\n##FORMAT=<ID=DS,Number=A,Type=Float,Description="">\n')
        print(*"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT".split(), *people, sep="\t", file=out)
        for position, row in enumerate(dosages, 1):
            steps = np.nan_to_num(np.round(1000 * row), nan=2001).astype(int)
            out.write(f"1\t{position}\t.\tA\tG\t.\t.\t.\tDS\t" + "\t".join(cells[steps]) + "\n")


def set_aside(program: Path, cohort: Cohort, is_reversed: NDArray[np.bool]) -> NDArray[np.bool]:
    """Reverses some variants of the first site, and returns whether each site sets each one aside."""
    cohort = [np.where(is_reversed[:, None], 2 - cohort[0], cohort[0]), *cohort[1:]]
    lost = np.zeros((len(cohort), len(is_reversed)), bool)
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        for site, dosages in enumerate(cohort):
            write_site(folder / f"data/sites/site{site}", dosages)
        with consortium(program, folder) as state:
            for site in range(len(cohort)):
                (config,) = state.rglob(f"site{site}-gateway.toml")
                run(program, "qc", "--gateway", config, "--reversed", folder / "list")
                names = (folder / "list").read_text().splitlines()[1:]
                lost[site, [int(name.split(":")[1]) - 1 for name in names]] = True
    return lost


def accuracy(
    program: Path, name: str, cohort: Cohort, share: float, seed: int, length: int
) -> None:
    """Prints a row of the table. A small cohort is tried several times, with other variants reversed."""
    majors = [2 * (np.nanmean(site, axis=1, keepdims=True) > 1) for site in cohort]
    carried = [(np.abs(site - major) >= 0.5).any(axis=1) for site, major in zip(cohort, majors)]
    has_row = np.sum(carried, axis=0) >= 3
    trials = min(
        MAX_TRIALS, -(-MIN_REVERSALS // max(1, int(share * has_row.sum()))) if share else 1
    )
    runs = np.random.default_rng(seed).random((trials, -(-len(has_row) // length))) < share
    is_reversed = runs.repeat(length, axis=1)[:, : len(has_row)]
    lost = np.array([set_aside(program, cohort, it) for it in is_reversed])
    reversals = (has_row & is_reversed).sum()
    print(
        f"| {name} | {has_row.sum():,} | {cohort[0].shape[1]} | {share:.1%}",
        f"{lost[:, 0][has_row & is_reversed].sum() / max(1, reversals):.1%} of {reversals}",
        f"{lost[:, 0][has_row & ~is_reversed].mean():.3%}",
        f"{lost[:, 1:, has_row].mean():.3%} |",
        sep=" | ",
        flush=True,
    )


def batches(program: Path, name: str, cohort: Cohort, seed: int) -> None:
    """Prints a row of the table of what the import sets aside."""

    def count_set_aside(first: Dosages) -> int:
        with tempfile.TemporaryDirectory() as scratch:
            folder = Path(scratch)
            write_site(folder / "a", first)
            write_site(folder / "b", np.hstack(cohort[1:]), first.shape[1])
            listed = (f"1\t{at + 1}\tv{at}\tA\tG\n" for at in range(len(first)))
            (folder / "variants.tsv").write_text("CHROM\tPOS\tID\tREF\tALT\n" + "".join(listed))
            key = run(program, "key", "new", folder / "key").strip()
            (folder / "worker.toml").write_text(
                f'key = "key"\ngateway = "127.0.0.1:1"\ngateway_key = "{key}"\nstore = "store"\n'
                '[genotypes]\nfiles = ["?/genotypes.vcf"]\nvariants = "variants.tsv"\n'
            )
            printed = run(program, "import", "--worker", folder / "worker.toml", "--json")
        found = re.search(r'"opposite_in_batch":\s*\{\s*"count":\s*(\d+)', printed)
        return int(found[1]) if found else 0

    is_reversed = np.random.default_rng(seed).random(len(cohort[0])) < 0.02
    lost = count_set_aside(cohort[0])
    caught = count_set_aside(np.where(is_reversed[:, None], 2 - cohort[0], cohort[0])) - lost
    print(
        f"| {name} | {len(is_reversed):,} | {cohort[0].shape[1]}",
        f"{caught / is_reversed.sum():.1%} of {is_reversed.sum()} | {lost} |",
        sep=" | ",
        flush=True,
    )


def usage(pid: str) -> tuple[float, int]:
    """Returns a process's CPU seconds, and its peak memory in MB."""
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    peak = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), int(peak) // 1024


def loopback_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


def cost(programs: list[Path], sites: int, people: int, variants: int) -> None:
    """The bytes are all those on the loopback device, so run this in a network namespace of its own."""
    with tempfile.TemporaryDirectory() as scratch:
        folder, size = Path(scratch), ["--sites", sites, "--people", people, "--variants", variants]
        run(programs[0], "synth", "--out", folder / "data", "--preset", "borealis", *size)
        for program in programs:
            with consortium(program, folder) as state:
                roles = {role: nodes(program, state, role) for role in ["worker", "gateway"]}
                for _ in range(3):
                    before = {it["pid"]: usage(it["pid"])[0] for it in sum(roles.values(), [])}
                    sent, profile = loopback_bytes(), ["--profile", state / "approver.toml"]
                    run(program, "freeze", "--variants", state / "variants.tsv", *profile)
                    sent = loopback_bytes() - sent
                    print(
                        program.name,
                        f"{sent / variants / sites:.1f} bytes a variant and site",
                        end="",
                    )
                    for role, all_ in roles.items():
                        seconds = sum(usage(it["pid"])[0] - before[it["pid"]] for it in all_)
                        peak = max(usage(it["pid"])[1] for it in all_)
                        print(f"; {role}s {seconds:.2f} CPU-s, at most {peak} MB", end="")
                    print(flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("measure", choices=["accuracy", "batches", "cost"])
    parser.add_argument("cohorts", nargs="*", help=f"default: all of {', '.join(cohorts(0))}")
    parser.add_argument("--cofit", type=Path, default=COFIT)
    parser.add_argument("--old", type=Path, nargs="*", default=[], help="programs to compare with")
    parser.add_argument(
        "--shares", type=float, nargs="+", default=[0.02, 0.003, 0], help="reversed"
    )
    parser.add_argument("--run", type=int, default=1, help="neighbours that are reversed together")
    parser.add_argument("--seed", type=int, default=1, help="the weights were tuned on 0")
    parser.add_argument("--sites", type=int, default=14)
    parser.add_argument("--people", type=int, default=620_000)
    parser.add_argument("--variants", type=int, default=2048)
    options = parser.parse_args()
    if options.measure == "cost":
        return cost([options.cofit, *options.old], options.sites, options.people, options.variants)
    makers = cohorts(options.seed)
    if options.measure == "batches":
        print("| cohort | variants | people | caught | sound ones lost |")
        for name in options.cohorts or makers:
            batches(options.cofit, name, makers[name](), options.seed)
        return None
    print(
        "| cohort | variants | people | reversed | caught | sound ones lost | lost at other sites |"
    )
    for name in options.cohorts or makers:
        cohort = makers[name]()
        for share in options.shares:
            accuracy(options.cofit, name, cohort, share, options.seed, options.run)


if __name__ == "__main__":
    main()
