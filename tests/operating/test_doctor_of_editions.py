"""`cofit doctor` tells who lacks an edition of the charter, and whether that matters."""

import shutil

from e2e.cluster import until
from e2e.settings import settings_of

from .support import doctor, names
from .test_charter import charter, is_accepted, new_analyst, profile, rotate
from .test_charter_history import COORDINATOR, consortium, file_of, replace, separate_charters

SECOND = "coordinator-2"


def revoke_at_a_waiting_coordinator(cluster):
    """Removes an analyst only in the first coordinator's file, while it cannot record that."""
    cluster.wait(cluster.submit("--pheno", "height"))
    ben = new_analyst(cluster, "ben", cluster.state / "charter.toml")
    hub = separate_charters(cluster)
    until(lambda: is_accepted(ben), "ben to be accepted")
    for node in (COORDINATOR, *names(cluster, "gateway")):
        cluster.kill(node)
    charter("remove", hub, "--analyst", "ben")
    cluster.start(COORDINATOR)


def test_a_revocation_that_another_coordinator_lacks(tmp_path):
    with consortium(tmp_path, coordinators=2) as cluster:
        revoke_at_a_waiting_coordinator(cluster)
        config = cluster.config(COORDINATOR)
        until(lambda: f"fail: {SECOND} lacks" in doctor(config)["charter"], "a failure")
        replace(file_of(cluster, SECOND), file_of(cluster, COORDINATOR))
        until(lambda: "fail:" not in doctor(config)["charter"], "the edition to be taken")


def test_an_analyst_follows_the_new_key_of_a_coordinator(tmp_path):
    with consortium(tmp_path) as cluster:
        file = cluster.state / "charter.toml"
        first = shutil.copy(file, tmp_path / "first.toml")
        key = cluster.profile.parent / settings_of(cluster.profile)["key"]
        rotate(cluster, COORDINATOR, "coordinator", COORDINATOR, file)
        until(lambda: "switched to the new key" in cluster.log(COORDINATOR), "the new key")
        ada = profile(tmp_path, "ada", first, key)
        until(lambda: "fail:" not in str(doctor(ada)), "the doctor to pass")
