"""Root's commands write nothing where another user's link leads them."""

from operating.test_planted_links import plant

from .marker import known_issue, require
from .support import ledger


@known_issue("the ledger's files are opened by their paths")
def test_a_backup_by_root_follows_no_planted_link(start, tmp_path):
    cluster, elsewhere = start(workers=1), tmp_path / "elsewhere"
    elsewhere.mkdir(0o700)
    plant(tmp_path / "home/backups", elsewhere)
    ledger(cluster, "backup", tmp_path / "home/backups/today")
    require(not any(elsewhere.iterdir()), "root has written in a folder that the link chose")
