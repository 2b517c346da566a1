"""A revocation holds at every coordinator, even if the amended one cannot write to the ledger."""

from e2e.cluster import cofit, until
from operating.test_charter import charter, is_accepted, new_analyst
from operating.test_charter_history import consortium, separate_charters

from .marker import known_issue, require
from .support import COORDINATOR, HEIGHT, finish, kill, soon

GRACE_S = 4


@known_issue("a coordinator that waits for the sites records no edition", strict=False)
def test_a_revocation_at_a_waiting_coordinator_reaches_the_other(undo, tmp_path):
    cluster = undo.enter_context(consortium(tmp_path, coordinators=2))
    ben = new_analyst(cluster, "ben", cluster.state / "charter.toml")
    hub = separate_charters(cluster)
    kill(cluster, COORDINATOR)
    scan = finish(cluster, *HEIGHT)
    until(lambda: is_accepted(ben), "the second coordinator to serve ben")
    kill(cluster, "site01-gateway", "site02-gateway", "site03-gateway")
    charter("remove", hub, "--analyst", "ben")
    cluster.start(COORDINATOR)
    export = ("scan", "results", scan, "--out", tmp_path / "rows.tsv", "--profile", ben)
    is_refused = soon(lambda: cofit(*export, check=False).returncode, GRACE_S)
    require(is_refused, "the removed analyst exports rows")
