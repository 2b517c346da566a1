"""A key that is valid for one role is refused in every other. Every listener here is real."""

import shutil
import subprocess
from contextlib import contextmanager

import pytest

from .cluster import COFIT, NO_ADMISSION, Cluster, cofit, synth, until
from .settings import amend
from .test_wrong_credentials import analyst_is_told, new_key, setting


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("access")
    synth(folder / "data", sites=3, people=600, variants=50)
    with Cluster(folder / "data", folder / "state", NO_ADMISSION, workers=1) as cluster:
        yield cluster


def config_of(cluster, **node):
    return cluster.config(cluster.node(**node)["name"])


def log_of(cluster, **node):
    return cluster.log(cluster.node(**node)["name"])


def public(key):
    return cofit("key", "show", key).stdout.strip()


@contextmanager
def intruder(cluster, role, like, **settings):
    """Runs one more node, with some of another's settings changed. Gives a reader of its log."""
    config, log = cluster.state / "intruder.toml", cluster.state / "intruder.log"
    shutil.copy(like, config)
    amend(config, **settings)
    with log.open("w") as output:
        process = subprocess.Popen([COFIT, role, "--config", config], stderr=output)
    try:
        yield log.read_text
    finally:
        process.kill()
        process.wait()


def test_only_a_sites_own_workers_reach_its_gateway(cluster):
    own = config_of(cluster, role="worker", site="site01")
    with intruder(cluster, "worker", own) as log:
        until(lambda: "joined the gateway" in log(), "a worker with the right key to join")

    for config in [
        config_of(cluster, role="worker", site="site02"),
        config_of(cluster, role="gateway", site="site02"),
        config_of(cluster, role="coordinator"),
        cluster.profile,
    ]:
        key = setting(config, "key")
        with intruder(cluster, "worker", own, key=key) as log:
            until(lambda: "does not accept our key" in log(), "the worker to be turned away")
            assert "joined" not in log()
        refusal = f"{public(key)} is not allowed"
        until(lambda: refusal in log_of(cluster, role="gateway", site="site01"), "its log entry")


def test_a_gateway_that_lists_itself_in_its_own_charter_cannot_contribute(cluster):
    real, key = config_of(cluster, role="gateway", site="site01"), new_key(cluster)
    charter = cluster.state / "forged.toml"
    text = setting(real, "charter").read_text()
    charter.write_text(text.replace(public(setting(real, "key")), public(key)))
    own = {name: cluster.state / f"intruder-{name}" for name in ("state_dir", "history_dir")}
    with intruder(
        cluster, "gateway", real, key=key, charter=charter, listen="127.0.0.1:0", **own
    ) as log:
        until(lambda: "does not accept our key" in log(), "the gateway to be turned away")
    refusal = f"{public(key)} is not allowed"
    until(lambda: refusal in log_of(cluster, role="coordinator"), "its log entry")


@pytest.mark.parametrize("role", ["gateway", "worker"])
def test_a_sites_keys_submit_no_scan(cluster, role):
    key = setting(config_of(cluster, role=role, site="site01"), "key")
    assert "charter" in analyst_is_told(cluster, key=key)
