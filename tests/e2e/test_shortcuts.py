"""The fast path against the pooled fit, on variants chosen to hurt it. `bench/accuracy.py` does the
same on 120,000."""

import pytest
from oracle import Data, Scan, compare

from .cluster import NO_ADMISSION, Cluster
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
            for path in ([], ["--plain"]):
                scan_id = cluster.submit(*scan.arguments(), *path)
                cluster.wait(scan_id)
                report = compare(Data(folder), scan, cluster.results(scan_id), jobs=2).require()
                assert report.worst < 2e-7 and report.kinds["ML"] > variants / 3, report
                sent.append(max(cluster.scan_status(scan_id)["bytes_up"].values()))
            assert sent[0] < sent[1]
