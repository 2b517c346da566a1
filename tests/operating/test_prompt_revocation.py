"""A request that begins after `charter revoke` has returned is refused."""

import shutil

from e2e.cluster import Cluster, synth, until
from e2e.settings import amend
from known_issues.support import amend_charter, public_key

from .test_charter import is_accepted, new_analyst


def test_a_key_that_is_revoked_just_after_another_amendment_reads_nothing(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        file = cluster.state / "charter.toml"
        for number in range(50):
            analyst = new_analyst(cluster, f"ben{number}", file)
            amend(analyst, charter=shutil.copy(file, tmp_path / f"{number}.toml"))
            key = public_key(analyst)
            until(lambda: is_accepted(analyst), "the analyst to be accepted")
            amend_charter(cluster, "revoke", key)
            assert not is_accepted(analyst), number
