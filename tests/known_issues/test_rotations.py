"""A node's key in use works until its successor does, and its old keys are then erased."""

from e2e.cluster import until
from operating.test_charter import charter
from operating.test_charter_history import (
    COORDINATOR,
    accept,
    consortium,
    key_of,
    next_key,
    separate_charters,
)
from operating.test_old_key_copies import copy_after_a_switch

from .marker import known_issue, require
from .support import kill, new_key, soon


@known_issue("a lost key names no successor, and the next key names no predecessor")
def test_a_lost_keys_replacement_connects_although_its_endorsement_was_missed(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, gateway = separate_charters(cluster), "site03-gateway"
        kill(cluster, COORDINATOR, gateway)
        charter("rotate", hub, f"--site=site03,{new_key(tmp_path / 'sound.key')}")
        (tmp_path / "sound.key").replace(key_of(cluster, "site03"))
        for site in ("site01", "site02", "site03"):
            accept(cluster, site, hub)
        cluster.start(gateway)
        charter("rotate", hub, f"--site=site03,{next_key(cluster, 'site03')}")
        accept(cluster, "site03", hub)
        earlier = len(cluster.log(COORDINATOR))
        has_link = lambda site: f"connected site={site}" in cluster.log(COORDINATOR)[earlier:]
        cluster.start(COORDINATOR)
        until(lambda: has_link("site01"), "another site's link")
        is_linked = soon(lambda: has_link("site03"))
    require(is_linked, "the key in use is refused")


@known_issue("`key rotate` leaves the copy where the node may be unable to write")
def test_no_old_key_stays_where_a_node_can_write_nothing(tmp_path):
    require(not copy_after_a_switch(tmp_path, mode=0o400), "the old key's copy stays")
