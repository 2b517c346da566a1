"""A node that runs as root writes nothing where another user's link leads it."""

from e2e.cluster import paused, until
from e2e.settings import amend
from operating.support import restart
from operating.test_file_access import give_away
from operating.test_planted_links import plant

from .marker import known_issue, require
from .support import DISEASE, HEIGHT, finish
from .support import state as scan_state


@known_issue("a node checks its folders when it starts, and then opens most files by their paths")
def test_root_follows_no_link_that_replaces_a_running_gateways_folder(start, tmp_path):
    cluster, elsewhere, state = start(workers=1), tmp_path / "elsewhere", tmp_path / "home/state"
    elsewhere.mkdir(0o700)
    state.parent.mkdir()
    give_away(state.parent)
    amend(cluster.config("site01-gateway"), state_dir=state)
    restart(cluster, "site01-gateway")
    finish(cluster, *DISEASE)
    # A running gateway could make its folder again between the two steps.
    with paused(cluster.node(name="site01-gateway")["pid"]):
        state.rename(state.with_name("aside"))
        plant(state, elsewhere)
    scan = cluster.submit(*HEIGHT, "--site-timeout", "1h")

    def is_decided():
        has_stopped = cluster.node(name="site01-gateway")["pid"] is None
        return any(elsewhere.iterdir()) or has_stopped or scan_state(cluster, scan) == "complete"

    until(is_decided, "the gateway to write, stop or finish the scan")
    require(not any(elsewhere.iterdir()), "root has written in a folder that the link chose")
