"""A coordinator does not answer from a database server that has been replaced."""

import subprocess
from contextlib import ExitStack
from subprocess import PIPE, STDOUT
from types import SimpleNamespace

import pytest
from e2e.cluster import COFIT, synth
from e2e.settings import amend

from .plain_postgres import Server
from .rig import Rig
from .test_rollbacks import DISEASE, HEIGHT

FORMER, PRESENT = "coordinator-1", "coordinator-2"


@pytest.mark.parametrize("remembers", [False, True], ids=["new analyst", "analyst who saw more"])
def test_a_former_primary_that_still_commits_denies_no_published_scan(tmp_path, remembers):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=100)
    with ExitStack() as undo:
        primary = undo.enter_context(Server())
        replica = undo.enter_context(Server(primary))
        shared = SimpleNamespace(url=primary.url())
        rig = undo.enter_context(Rig(data, tmp_path / "rig", shared, coordinators=2))
        cluster = rig.cluster
        cluster.scan(*HEIGHT)
        with rig.cut(rig.sites, [FORMER]):
            with rig.dead(PRESENT):
                replica.sql("SELECT pg_promote()")
                amend(cluster.config(PRESENT), ledger=replica.url())
            with rig.cut([None], [FORMER]):
                cluster.wait(later := cluster.submit(*DISEASE))
            for position in [] if remembers else cluster.state.glob("*.position"):
                position.unlink()
            with rig.cut([None], [PRESENT]):
                words = [COFIT, "scan", "list", "--profile", cluster.profile]
                listing = subprocess.Popen(words, stdout=PIPE, stderr=STDOUT, text=True)
                with pytest.raises(subprocess.TimeoutExpired):
                    print(listing.communicate(timeout=10))
            assert later in listing.communicate()[0]
        assert "rolled back" not in cluster.log(FORMER)
