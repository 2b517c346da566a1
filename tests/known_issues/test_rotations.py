"""A corrected rotation leaves only the right key."""

import shutil

from e2e.cluster import cofit
from e2e.settings import amend
from operating.test_charter import charter, is_accepted, new_analyst
from operating.test_charter_history import (
    connects,
    consortium,
    copy_of_gateway,
    key_of,
    separate_charters,
)

from .marker import known_issue, require
from .support import new_key


@known_issue("no edition says that it is a correction")
def test_a_correction_ends_the_mistaken_replacement_of_a_revoked_key(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, holder = separate_charters(cluster), copy_of_gateway(cluster, "site03")
        charter("rotate", hub, f"--site=site03,{new_key(tmp_path / 'mistaken.key')}")
        amend(holder, key=tmp_path / "mistaken.key", charter=shutil.copy(hub, tmp_path))
        charter("revoke", hub, cofit("key", "show", key_of(cluster, "site03")).stdout.strip())
        charter("rotate", hub, f"--site=site03,{new_key(tmp_path / 'right.key')}")
        assert is_accepted(new_analyst(cluster, "ben", hub))
        is_refused = not connects(holder, "coordinator")
    require(is_refused, "the mistaken key connects")
