"""`cofit verify` should fail on every file that has lost rows."""

from .marker import known_issue, require
from .study import Study


@known_issue("any prefix of the ledger passes for an export of a running scan")
def test_a_file_that_was_cut_to_its_header_does_not_verify(start, tmp_path):
    cluster = start(Study(tmp_path).write())
    cluster.wait(scan := cluster.submit("--pheno", "y"))
    (cut := tmp_path / "cut.tsv").write_text(cluster.results(scan).read_text().split("\n")[0])
    done = cluster.run("verify", cut, "--scan", scan, check=False)
    require("--filtered" in done.stderr, "a file without rows verifies")
