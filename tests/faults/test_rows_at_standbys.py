"""A gateway that stands by gives back the rows and archives that only it has."""

import shutil

from e2e.cluster import NO_ADMISSION, paused, synth, until
from e2e.settings import amend

from .test_keepers import copy_of, wait_for_upload
from .test_retirement import (  # noqa: F401
    SITES,
    destroy_archives,
    destroy_own_archives,
    give_archives,
    move,
)
from .test_rollbacks import GATEWAYS, HEIGHT, HUB, Consortium
from .test_standby_gateway import Standby


def test_the_last_copy_is_read_from_a_standby_while_its_primary_serves(tmp_path, give_archives):  # noqa: F811
    data = synth(tmp_path / "data", sites=3, people=900, variants=200)
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        give_archives(cluster)
        pair = Standby(cluster, "site01")
        (archive := tmp_path / "own-archive").mkdir()
        amend(pair.settings, archive_dir=archive)
        with pair.running():
            cluster.kill(pair.primary)
            pair.wait_until_served_by("standby")
            kept, cluster.scan = cluster.finish(*HEIGHT), cluster.finish("--pheno", "disease")
            rows = {it: cluster.results(it).read_bytes() for it in (kept, cluster.scan)}
            move(cluster, "retire")
            cluster.start(pair.primary)
            pair.wait_until_served_by("primary")
            wait_for_upload(cluster)

            cluster.stop(HUB, *GATEWAYS)
            shutil.rmtree(cluster.state / "ledger")
            for file in (
                it for site in SITES for it in copy_of(cluster, site).glob("rows.sqlite*")
            ):
                file.unlink()
            destroy_archives(cluster)
            # The standby must not serve before its primary is back.
            with paused(pair.process.pid):
                cluster.launch(*GATEWAYS, HUB)
                until(lambda: "sees site01 ready" in pair.doctor(), "the primary")
            takeovers = cluster.log(HUB).count("gateway=standby")
            until(lambda: "have every retired scan" in pair.doctor(), "the standby's file to count")
            destroy_own_archives(cluster, SITES[1:])
            move(cluster, "recall")
            for scan, expected in rows.items():
                assert cluster.results(scan).read_bytes() == expected
            assert cluster.log(HUB).count("gateway=standby") == takeovers
