"""Root's commands write nothing where another user's link leads them."""

import shutil
from pathlib import Path

from e2e.cluster import cofit
from e2e.settings import amend
from operating.test_file_access import give_away

from .marker import known_issue, require


@known_issue("only a link at the file's own name is checked")
def test_root_does_not_write_through_another_users_link_to_a_folder(start, tmp_path):
    cluster = start(workers=1)
    link, elsewhere = tmp_path / "history/consent", tmp_path / "elsewhere"
    link.parent.mkdir()
    elsewhere.mkdir(0o700)
    link.symlink_to(elsewhere)
    give_away(link)
    give_away(link.parent)
    config = shutil.copy(cluster.config("site01-gateway"), tmp_path)
    amend(Path(config), history_dir=link.parent)
    cofit("history", "consent", "--config", config, "changes", check=False)
    require(not any(elsewhere.iterdir()), "root has written in a folder that the link chose")
