"""A ledger that lacks published rows is not served."""

from e2e.cluster import until
from faults.test_ledger_damage import stop_coordinator, tables
from operating.support import names

from .marker import known_issue, require
from .support import (
    COORDINATOR,
    DISEASE,
    backup,
    disk,
    finish,
    kill,
    ledger,
    roll_back,
    start_nodes,
)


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


@known_issue("the note is a lease, and a lease that was renewed in the future counts as expired")
def test_the_note_of_a_rollback_counts_after_the_clock_is_set_back(start):
    cluster = start()
    old, lost, gateways = backup(cluster), finish(cluster, *DISEASE), names(cluster, "gateway")
    stop_coordinator(cluster)
    roll_back(cluster, old)
    cluster.start(COORDINATOR)
    until(lambda: ledger(cluster, "check").returncode, "the note of the rollback")
    stop_coordinator(cluster)
    kill(cluster, *gateways)
    for name in gateways:
        (disk(cluster, name) / "ledger-position").unlink(missing_ok=True)
    with tables(cluster.state / "ledger") as db:
        db.execute("UPDATE leases SET renewed_ms = renewed_ms + 86400000")
    start_nodes(cluster, COORDINATOR, *gateways)
    done = cluster.run("scan", "list", check=False)
    require(done.returncode or lost in done.stdout, "a ledger with a note of a rollback is served")
