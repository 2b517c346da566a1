"""A report may be the last copy of its rows too."""

from faults.test_keepers import consortium
from faults.test_last_copies import lose_all_rows

from .marker import known_issue, require
from .support import finish


@known_issue("only an export names the scan whose rows the ledger is asked for")
def test_another_scans_report_spares_one_of_rows_that_no_keeper_has(tmp_path):
    with consortium(tmp_path, 3) as cluster:
        report = tmp_path / "report.html"
        cluster.run("scan", "report", finish(cluster, "--pheno", "height"), "--out", report)
        last_copy = report.read_bytes()
        lose_all_rows(cluster)
        other = finish(cluster, "--pheno", "height", "--covar", "age")
        cluster.run("scan", "report", other, "--out", report, check=False)
        require(report.read_bytes() == last_copy, "the report was replaced")
