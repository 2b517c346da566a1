#!/usr/bin/env python3
"""Times `cofit lookup` of 200 variants, each in another batch, in scans of a long variant list.

    COFIT_BIN=target/release/cofit bench/known_variants.py DIR

The list is padded as in `look_up.py`, so most of a scan's batches have only withheld rows. The wanted
variants are among the fitted ones. One scan's rows are compared with a scan of just those variants.
"""

import argparse
import json
import time
from pathlib import Path

import pandas as pd
from look_up import TRAITS, make_data

# isort: split
from e2e.cluster import SMALL_GROUPS, Cluster

WANTED_VARIANTS = 200


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--variants", type=int, default=9_000_000)
    parser.add_argument("--scans", type=int, default=10, choices=range(2, len(TRAITS) + 1))
    parser.set_defaults(sites=3, people=3000, stored=512 * WANTED_VARIANTS)
    args = parser.parse_args()
    data, known, out = (args.folder / name for name in ("data", "known.txt", "known.tsv"))
    make_data(data, args)
    listed = pd.read_csv(data / "variants.tsv", sep="\t", nrows=args.stored)
    known.write_text("\n".join(listed.ID[::512]))
    with Cluster(data, args.folder / "state", SMALL_GROUPS, workers=1) as cluster:
        traits = ",".join(TRAITS[-args.scans :])
        ids = json.loads(cluster.run("scan", "submit", "--pheno", traits, "--json").stdout)["ids"]
        cluster.run("scan", "wait", *ids, timeout=None)
        for _ in range(3):
            began = time.monotonic()
            found = json.loads(cluster.run("lookup", known, "--out", out, "--json").stdout)
            seconds, verified = time.monotonic() - began, found.get("verified", 0)
            print(f"{found['rows']} rows, {verified} verified, in {seconds:.2f} s")
        rows = pd.read_csv(out, sep="\t").query("SCAN == @ids[-1]").reset_index(drop=True)
        alone = pd.read_csv(cluster.scan("--pheno", TRAITS[-1], "--extract", known), sep="\t")
        columns = ["ID", "BETA", "SE", "STATUS"]
        pd.testing.assert_frame_equal(rows[columns], alone[columns], atol=1e-6)


if __name__ == "__main__":
    main()
