"""A coordinator that starts on an empty disk before a restore."""

from e2e.cluster import HANG_TIMEOUT_S, NO_ADMISSION, cofit, synth
from faults.test_restore_after_empty_start import restore, start_on_empty_disks
from faults.test_rollbacks import HEIGHT, Consortium

from .marker import known_issue, require
from .support import soon


@known_issue("a coordinator records its charter's later editions in an empty ledger")
def test_an_amended_charter_does_not_fork_the_empty_ledger(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=200)
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.finish(*HEIGHT)
        key = cofit("key", "new", tmp_path / "new.key").stdout.strip()
        cluster.amend_charter("add", f"--analyst=new,{key}")
        backup = start_on_empty_disks(cluster)
        soon(lambda: cluster.value("SELECT witnessed FROM watermark") > 1, HANG_TIMEOUT_S)
        restore(cluster, backup)
        listed = cluster.run("scan", "list", check=False)
        assert listed.returncode == 0 or "rolled back" in listed.stderr, listed.stderr
        require(listed.returncode == 0, "the restored ledger is not served")
