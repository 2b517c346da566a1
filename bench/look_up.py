"""Times scans of about 2,000 variants from submitting to the exported file, with 80 ms round trips.

    COFIT_BIN=target/release/cofit python bench/look_up.py DIR

The freeze is padded with variants that no site has, which makes a long list cheaply. Its record of
eligible variants is therefore smaller than a real one.
"""

import argparse
import random
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from e2e.cluster import synth
from faults.rig import Rig

TRAITS = [f"common{number:02}" for number in range(1, 18)] + ["quant01", "quant02", "quant03"]


def make_data(data, variants):
    synth(data, preset="borealis", sites=3, people=9000, variants=4000)
    draw, position = random.Random(1), 100_000_000
    with (data / "variants.tsv").open("a") as listed:
        for _ in range(variants - 4000):
            position += 1 + draw.getrandbits(8)
            listed.write(f"22\t{position}\trs{draw.getrandbits(30)}\tA\tG\n")


def look_up(rig, trait, options):
    """Returns the seconds that submitting, waiting and exporting took."""
    times = [time.monotonic()]
    scan = rig.cluster.submit("--pheno", trait, "--covar", "age,sex,PC1-PC9", *options)
    times.append(time.monotonic())
    rig.cluster.wait(scan)
    times.append(time.monotonic())
    rig.cluster.results(scan, rig.folder / "export.tsv")
    times.append(time.monotonic())
    return [after - before for before, after in zip(times, times[1:], strict=False)]


def common_variant(export):
    header, *rows = (line.split("\t") for line in export.read_text().splitlines())
    rows = (dict(zip(header, row, strict=True)) for row in rows)
    return next(r["ID"] for r in rows if r["BETA"] != "NA" and 0.2 < float(r["ALT_FREQ"]) < 0.8)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--variants", type=int, default=9_000_000)
    parser.add_argument("--repeats", type=int, default=len(TRAITS), choices=range(1, 21))
    args = parser.parse_args()
    data = args.folder / "data"
    if not data.exists():
        make_data(data, args.variants)
    with Rig(data, args.folder / "rig", old_disks=False, workers=1, policy="standard") as rig:
        rig.network.round_trip_s = rig.network.analyst_round_trip_s = 0.08
        for number, trait in enumerate(TRAITS[: args.repeats]):
            options = ["--region", "1-8", "--site-intercepts"]
            if number % 2:
                options += ["--condition", common_variant(rig.folder / "export.tsv")]
            submit, wait, export = look_up(rig, trait, options)
            print(
                f"{trait} {' '.join(options)}: {submit + wait + export:.1f} s "
                f"(submit {submit:.1f}, wait {wait:.1f}, export {export:.1f})",
                flush=True,
            )


if __name__ == "__main__":
    main()
