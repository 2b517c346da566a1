"""An operator may move or compress the audit log's files at any time."""

import shutil

from e2e.cluster import cofit, until
from known_issues.support import disk, finish

from .support import restart
from .test_charter_history import consortium

GATEWAY = "site01-gateway"


def test_archiving_the_files_again_and_again_loses_no_line(tmp_path):
    """Like gzip, the archiving reads a file long before it deletes it."""
    (archive := tmp_path / "archive").mkdir()
    scans = []
    with consortium(tmp_path) as cluster:
        folder = disk(cluster, GATEWAY) / "audit"
        for age in range(3):
            restart(cluster, GATEWAY)
            files = until(lambda: list(folder.glob("*.log")), "the last process's file")
            for file in files:
                shutil.copy(file, archive)
            scans.append(finish(cluster, "--pheno", "height", "--keep-if", f"age>{age}"))
            for file in files:
                file.unlink()
    shutil.copy(folder.with_suffix(".open"), archive.with_suffix(".open"))
    text = "".join(file.read_text() for file in [*archive.iterdir(), archive.with_suffix(".open")])
    assert all(f"scan {scan} by" in text for scan in scans)
    assert "continues" not in cofit("audit", "check", archive).stdout
