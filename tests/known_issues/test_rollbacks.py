"""A ledger that lacks published rows is not served."""

from operating.support import names

from .marker import known_issue, require
from .support import COORDINATOR, DISEASE, backup, disk, finish, kill, roll_back, start_nodes


@known_issue("nobody who is connected remembers the lost entries, and no fix is known")
def test_a_rollback_of_the_ledger_and_all_its_witnesses_is_noticed_without_an_analyst(start):
    cluster = start()
    old, lost, gateways = backup(cluster), finish(cluster, *DISEASE), names(cluster, "gateway")
    kill(cluster, COORDINATOR, *gateways)
    roll_back(cluster, old)
    for name in gateways:
        (disk(cluster, name) / "ledger-position").unlink(missing_ok=True)
    start_nodes(cluster, COORDINATOR, *gateways)
    done = cluster.run("scan", "list", check=False)
    require(done.returncode or lost in done.stdout, "a ledger without a complete scan is served")
