"""Burden masks come after a scan's last row, in a job and a record of their own."""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas as pd
from e2e.cluster import synth, until

from .nemesis import Nemesis
from .rig import Rig


def masks_of(rig: Rig, scan: str) -> pd.DataFrame:
    genes, out = rig.folder / f"{scan}-genes.tsv", rig.folder / f"{scan}-masks.tsv"
    words = ["scan", "genes", scan, "--out", genes, "--masks-out", out]
    until(lambda: rig.client.run(*words).ok, "masks", 300, 0.5)
    return pd.read_csv(out, sep="\t")


def test_faults_change_no_mask_and_lose_none(tmp_path: Path) -> None:
    data = synth(tmp_path / "data", None, "--genes", sites=5, people=6000, variants=2000)
    with Rig(data, tmp_path / "rig", workers=2, coordinators=2, groups=1) as rig:
        keys = itertools.count()

        def run(trait: str) -> tuple[str, pd.DataFrame]:
            words = ["--pheno", trait, "--covar", "age", "--site-intercepts", "--masks"]
            words += ["--request-key", f"k{next(keys)}"]
            scan = until(lambda: rig.client.submit(*words), "a submission", 300, 0.5)
            return scan, masks_of(rig, scan)

        calm, shown = {trait: run(trait)[1] for trait in ("apob", "disease")}, {}
        assert all(masks.UNITS.str.contains(",").sum() > 5 for masks in calm.values())

        def repeat(trait: str) -> None:
            while not striking.done():
                scan, masks = run(trait)
                pd.testing.assert_frame_equal(masks, calm[trait], rtol=1e-4, atol=2e-6)
                shown[scan] = masks

        with ThreadPoolExecutor(7) as pool:
            striking = pool.submit(Nemesis(rig, seed=1).run, 22)
            list(pool.map(repeat, [*calm] * 3))
            striking.result()
        with rig.dead(*rig.named("coordinator")):
            shutil.rmtree(rig.disk("ledger"))
        assert all(masks_of(rig, it).equals(shown[it]) for it in shown)
        print(len(shown), "scans under faults")
