"""An operator may move the audit log's files to an archive at any time."""

from e2e.cluster import cofit
from known_issues.support import disk, finish

from .support import restart
from .test_charter_history import consortium

GATEWAY = "site01-gateway"


def test_moving_the_files_again_and_again_loses_no_line(tmp_path):
    (archive := tmp_path / "archive").mkdir()
    scans = []
    with consortium(tmp_path) as cluster:
        for age in range(3):
            scans.append(finish(cluster, "--pheno", "height", "--keep-if", f"age>{age}"))
            for file in sorted(disk(cluster, GATEWAY).glob("audit/*.log")):
                file.replace(archive / file.name)
            if age == 1:
                restart(cluster, GATEWAY)
    text = "".join(file.read_text() for file in archive.iterdir())
    assert all(f"scan {scan} by" in text for scan in scans)
    cofit("audit", "check", archive)
