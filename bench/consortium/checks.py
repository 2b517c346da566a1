"""Whether a scan too large to refit is right."""

import heapq
import random
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from pathlib import Path

from bundle import REPOSITORY, Bundle

# The rows most likely to be wrong, by column: large effects and errors, rare alleles, small p.
EXTREMES = {"BETA": abs, "SE": abs, "LOG10P": abs, "ALT_FREQ": lambda f: abs(f - 0.5)}


def sample(bundle, scan, out, rows):
    """Checks that a scan has its variants once each and in order, and keeps some rows to refit."""
    bundle = Bundle(bundle)
    export = bundle.state / f"{scan}.tsv"
    if not export.exists():
        bundle.ask("scan", "results", scan, "--out", export)
    expected = bundle.ask("scan", "status", scan)["variants"]
    chosen = set(random.Random(0).sample(range(expected), min(rows, expected)))
    kept, tops, outcomes = {}, {name: [] for name in EXTREMES}, Counter()
    with open(export) as lines, open(bundle.data / "variants.tsv") as listed:
        header = next(lines)
        columns = header.split()
        listed = (line.split() for line in listed)
        for number, line in enumerate(lines):
            fields = line.split()
            # `in` consumes the list up to the match, so a repeat or a row out of order fails.
            assert fields[:5] in listed, f"repeated, misplaced or unknown: {line}"
            row = dict(zip(columns, fields))
            outcomes[row["STATUS"], row["METHOD"]] += 1
            is_unusual = outcomes[row["STATUS"], row["METHOD"]] <= rows // 40
            if number in chosen or is_unusual:
                kept[number] = line
            for name, size in EXTREMES.items() if row["STATUS"] == "OK" else ():
                push = heapq.heappush if len(tops[name]) < rows // 20 else heapq.heappushpop
                push(tops[name], (size(float(row[name])), number, line))
    assert outcomes.total() == expected, f"{outcomes.total()} rows for {expected} variants"
    kept |= {number: line for top in tops.values() for _, number, line in top}
    Path(out).write_text(header + "".join(kept[number] for number in sorted(kept)))
    print(f"{expected} variants, each once: {dict(outcomes)}; kept {len(kept)}")


def check(bundle, rows, oracle_options):
    """Makes the sampled variants again as files, and has the outside oracle refit them."""
    bundle = Bundle(bundle)
    rules = tomllib.loads((bundle.folder / "charter.toml").read_text())["rules"]
    with tempfile.TemporaryDirectory() as scratch:
        ids = [line.split()[2] for line in Path(rows).read_text().splitlines()[1:]]
        Path(scratch, "ids").write_text("\n".join(ids))
        bundle.synth("--only", f"{scratch}/ids", "--out", f"{scratch}/data")
        oracle = [sys.executable, REPOSITORY / "tests/oracle", f"{scratch}/data", rows]
        carrier_filter = ["--min-carriers", str(rules["min_carriers"])]
        sys.exit(subprocess.run([*oracle, *carrier_filter, *oracle_options]).returncode)
