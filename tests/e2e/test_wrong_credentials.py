"""A node or an analyst with the wrong key or charter is turned away, and told why."""

import shutil
from pathlib import Path

import pytest

from .cluster import NO_ADMISSION, Cluster, cofit, synth, until
from .settings import amend, settings_of


@pytest.fixture
def cluster(tmp_path):
    synth(tmp_path / "data", sites=3, people=600, variants=50)
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION) as cluster:
        yield cluster


def setting(config: Path, name):
    return Path(settings_of(config)[name])


def laxer_charter(cluster):
    path = cluster.state / "laxer.toml"
    text = setting(cluster.profile, "charter").read_text()
    path.write_text(text.replace("min_carriers = 20", "min_carriers = 6"))
    return path


def new_key(cluster):
    path = cluster.state / "stranger.key"
    cofit("key", "new", path)
    return path


def analyst_is_told(cluster, **settings):
    profile = shutil.copy(cluster.profile, cluster.state / "other.toml")
    amend(profile, **settings)
    done = cluster.run("scan", "submit", "--pheno", "height", "--profile", profile, check=False)
    assert done.returncode != 0
    return done.stderr


def test_an_analyst_whom_the_charter_does_not_list(cluster):
    message = analyst_is_told(cluster, key=new_key(cluster))
    assert "stranger.key" in message and "charter" in message


def test_an_analyst_who_lists_herself_in_her_own_charter(cluster):
    key, charter = new_key(cluster), cluster.state / "forged.toml"
    theirs, ours = (
        cofit("key", "show", k).stdout.strip() for k in (setting(cluster.profile, "key"), key)
    )
    charter.write_text(setting(cluster.profile, "charter").read_text().replace(theirs, ours))
    message = analyst_is_told(cluster, key=key, charter=charter)
    assert "key" in message and "charter" in message


def test_an_analyst_with_another_charter(cluster):
    assert "cofit charter check" in analyst_is_told(cluster, charter=laxer_charter(cluster))


@pytest.mark.parametrize(
    "name, wrong, phrase",
    [("key", new_key, "no site's key"), ("charter", laxer_charter, "cofit charter check")],
)
def test_a_gateway_cannot_join_until_its_settings_are_fixed(cluster, name, wrong, phrase):
    gateway = cluster.node(role="gateway", site="site02")
    config = cluster.config(gateway["name"])
    log, right = Path(gateway["state_dir"], "node.log"), setting(config, name)
    cluster.kill(gateway["name"])
    amend(config, **{name: wrong(cluster)})
    cluster.run("local", "start", "--state", cluster.state, gateway["name"], check=False)
    scan_id = cluster.submit("--pheno", "height")
    until(lambda: phrase in log.read_text(), "the gateway to say what is wrong")
    assert cluster.scan_status(scan_id)["published"] == 0

    if cluster.node(name=gateway["name"])["pid"]:
        cluster.kill(gateway["name"])
    amend(config, **{name: right})
    cluster.start(gateway["name"])
    cluster.wait(scan_id)
