"""A node that runs as root writes nothing where another user's link leads it."""

from e2e.settings import amend
from operating.support import restart
from operating.test_planted_links import plant

from .marker import known_issue, require
from .support import soon


@known_issue("a node opens most of its files by their paths")
def test_a_gateway_that_runs_as_root_follows_no_planted_link(start, tmp_path):
    cluster, elsewhere = start(workers=1), tmp_path / "elsewhere"
    elsewhere.mkdir(0o700)
    plant(tmp_path / "home/audit", elsewhere)
    amend(cluster.config("site01-gateway"), state_dir=tmp_path / "home")
    restart(cluster, "site01-gateway")
    is_misled = soon(lambda: any(elsewhere.iterdir()), seconds=120)
    require(not is_misled, "root has written in a folder that the link chose")
