"""A request that begins after `charter revoke` has returned is refused."""

import shutil

from e2e.cluster import until
from e2e.settings import amend
from operating.test_charter import is_accepted, new_analyst

from .marker import known_issue, require
from .support import amend_charter, public_key


@known_issue("a request skips the charter's file while another thread reads it", strict=False)
def test_a_key_that_is_revoked_just_after_another_amendment_reads_nothing(start, tmp_path):
    cluster = start()
    file = cluster.state / "charter.toml"
    for number in range(50):
        analyst = new_analyst(cluster, f"ben{number}", file)
        amend(analyst, charter=shutil.copy(file, tmp_path / f"{number}.toml"))
        key = public_key(analyst)
        until(lambda: is_accepted(analyst), "the analyst to be accepted")
        amend_charter(cluster, "revoke", key)
        require(not is_accepted(analyst), f"a request after revocation {number} was answered")
