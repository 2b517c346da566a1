"""The fast path against the pooled fit, on variants chosen to stress it. `bench/accuracy.py` does
the same on 120,000."""

import numpy as np
import pandas as pd
import pgenlib
import pytest
from oracle import Data, Scan, compare

from .cluster import NO_ADMISSION, Cluster
from .cohorts import write_phenotypes
from .hostile import Setting, write_consortium


@pytest.mark.parametrize(
    "setting, variants",
    [(Setting(60_000, 0.3, 2), 80), (Setting(8_000, 0.05, 5, outliers=True), 150)],
    ids=str,
)
def test_shortcuts_cost_no_accuracy_and_save_bytes(setting, variants, tmp_path):
    folder = write_consortium(tmp_path / "data", setting, variants, seed=1)
    with Cluster(folder, tmp_path / "state", NO_ADMISSION) as cluster:
        for site_intercepts in (False, True):
            scan = Scan("y", setting.names(), site_intercepts=site_intercepts)
            sent = []
            for path in ([], ["--full-newton"]):
                scan_id = cluster.submit(*scan.arguments(), *path)
                cluster.wait(scan_id)
                report = compare(Data(folder), scan, cluster.results(scan_id), jobs=2).require()
                assert report.worst < 2e-7 and report.kinds["ML"] > variants / 3, report
                sent.append(max(cluster.scan_status(scan_id)["bytes_up"].values()))
            assert sent[0] < sent[1]


def test_rounding_is_unbiased_at_large_sites_without_covariates(tmp_path):
    """Nearly all of a score's terms are then equal. Cases and controls carry each variant equally
    often, so that the Taylor expansion at the null fit gives the estimate."""
    rng, people, variants = np.random.default_rng(1), 66_000, 100
    shares = rng.uniform(0.041, 0.061, variants)
    listed = "".join(f"1\t{number + 1}\tv{number}\tA\tG\n" for number in range(variants))
    for name in "abc":
        site, y = tmp_path / "data/sites" / name, (rng.random(people) < 0.01).astype(int)
        ids = [f"p{person}" for person in range(people)]
        write_phenotypes(site, pd.DataFrame({"IID": ids, "y": y}))
        (site / "genotypes.psam").write_text("\n".join(["#IID", *ids, ""]))
        (site / "genotypes.pvar").write_text("#CHROM\tPOS\tID\tREF\tALT\n" + listed)
        with pgenlib.PgenWriter(bytes(site / "genotypes.pgen"), people, variants, False) as writer:
            for share in shares:
                calls = np.zeros(people, np.int8)
                for side in (np.flatnonzero(y), np.flatnonzero(1 - y)):
                    calls[rng.choice(side, round(share * len(side)), replace=False)] = 1
                writer.append_biallelic(calls)
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION) as cluster:
        results = cluster.scan("--pheno", "y")
    report = compare(Data(tmp_path / "data"), Scan("y"), results, jobs=2).require()
    # The sites' secret dithers scatter each row by about 2e-8, and its last digit by 5e-8 more.
    assert report.worst < 2e-7 and report.kinds["ML"] == variants, report
    assert max(abs(report.beta_error), abs(report.se_error)) < 3e-8 * variants, report
