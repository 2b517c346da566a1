#!/usr/bin/env python3
"""Times `cofit freeze` over links with 80 ms round trips, with one worker thread at each site.

    cofit synth --out DATA --sites 4 --people 3000 --variants 1000000
    bench/freeze.py DATA [--old OTHER_PROGRAM]

With `--old`, two programs of the same protocol take turns on one consortium. Exits 1 unless every
freeze sets the same variants aside and finds the same patterns of missing calls.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from e2e.cluster import COFIT, cofit, until  # noqa: E402
from faults.rig import Rig  # noqa: E402
from meter import Meter  # noqa: E402


def freeze(rig: Rig, program: Path) -> list[bytes]:
    """Restarts the nodes with `program`, prints what a freeze costs, and returns what it found."""
    rig.cluster.down()
    patterns = [rig.disk(name) / "missing-calls" for name in rig.named("gateway")]
    for path in patterns:
        path.unlink()
    rig.cluster.program = program
    for name in rig.nodes:
        rig.start(name)
    until(lambda: rig.cluster.run("doctor", check=False).returncode == 0, "the sites")
    start = time.monotonic()
    with Meter(rig.cluster.nodes()) as meter:
        done = rig.cluster.as_approver("freeze", "--variants", rig.data / "variants.tsv")
    cpu = ", ".join(f"{role} {seconds:.1f}" for role, seconds in meter.cpu.items())
    print(f"{program}: {time.monotonic() - start:.1f} s; CPU: {cpu}", flush=True)
    print(done.stderr, end="")
    found, out = [path.read_bytes() for path in patterns], rig.folder / "reversed.txt"
    for name in rig.named("gateway"):
        cofit("qc", "--gateway", rig.cluster.config(name), "--reversed", out)
        found += [line for line in out.read_bytes().splitlines() if not line.startswith(b"#")]
    return found


def main() -> str | None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("data", type=Path)
    parser.add_argument("--old", type=Path, help="an earlier program, to time in alternation")
    parser.add_argument("--turns", type=int, default=3)
    args = parser.parse_args()
    settings = {"old_disks": False, "workers": 1, "policy": "standard", "timeout": None}
    with tempfile.TemporaryDirectory() as folder, Rig(args.data, folder, **settings) as rig:
        rig.network.round_trip_s = 0.08
        programs = [path.resolve() for path in (args.old, COFIT) if path]
        first, *others = [freeze(rig, program) for program in programs * args.turns]
    return None if all(found == first for found in others) else "the freezes differ"


if __name__ == "__main__":
    sys.exit(main())
