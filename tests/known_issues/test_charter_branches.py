"""An amendment counts wherever it was made, and results outlive the sites that made them."""

import shutil
from pathlib import Path

from e2e.cluster import cofit, until
from e2e.settings import amend, settings_of
from operating.test_charter import is_accepted, rotate
from operating.test_charter_history import (
    accept,
    connects,
    copy_of_gateway,
    file_of,
    install_key,
    key_of,
    next_key,
    replace,
    separate_charters,
)
from upgrade.fixture import restore
from upgrade.test_edited_charters import RELEASE, SCANS, change_pulse, edit_charter

from .marker import known_issue, require
from .support import (
    COORDINATOR,
    HEIGHT,
    add_analyst,
    amend_charter,
    completes_soon,
    disk,
    finish,
    new_key,
)


@known_issue("release 0.1.0 kept no former charter")
def test_a_scan_exports_after_its_sites_left_under_the_first_release(undo, tmp_path):
    cluster = restore(RELEASE, tmp_path)
    edit_charter(cluster, "abc")
    undo.enter_context(cluster)
    words = ("scan", "results", SCANS["stopped"]["logistic"]["id"], "--out", tmp_path / "old.tsv")
    require(cluster.run(*words, check=False).returncode == 0, "the export fails")


@known_issue("a reader needs the signatures of half of the sites that it knows")
def test_a_reader_follows_sites_that_replace_lost_keys_together(start, tmp_path):
    cluster = start()
    first = shutil.copy(cluster.state / "charter.toml", tmp_path / "first.toml")
    cluster.down()
    for site in ("site01", "site02"):
        new = new_key(key_of(cluster, site).with_suffix(".next"))
        amend_charter(cluster, "rotate", f"--site={site},{new}")
        install_key(cluster, site, new)
    cluster.up()
    cluster.rebuild()
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    export = cluster.scan(*HEIGHT)
    cluster.run("verify", export)
    done = cofit("verify", export, "--charter", first, check=False)
    require(done.returncode == 0, done.stderr)


@known_issue("a site learns what it had accepted only from a coordinator that it can reach")
def test_a_site_on_an_old_disk_follows_the_coordinators_new_key(start, tmp_path):
    cluster, gateway = start(), "site01-gateway"
    hub = separate_charters(cluster)
    old = shutil.copy(file_of(cluster, gateway), tmp_path / "old.toml")
    rotate(cluster, COORDINATOR, "coordinator", COORDINATOR, hub)
    for site in ("site01", "site02", "site03"):
        accept(cluster, site, hub)
    replace(Path(settings_of(cluster.profile)["charter"]), hub)
    until(lambda: "switched to the new key" in cluster.log(COORDINATOR), "the new key")
    finish(cluster, *HEIGHT)
    cluster.kill(gateway)
    replace(file_of(cluster, gateway), old)
    (disk(cluster, gateway) / "proposed-charter.toml").unlink(missing_ok=True)
    shutil.rmtree(settings_of(cluster.config(gateway))["history_dir"])
    cluster.start(gateway)
    require(completes_soon(cluster, cluster.submit(*HEIGHT)), "the site does not connect")


@known_issue("nothing shows that a mistaken key was never installed")
def test_the_key_of_a_corrected_rotation_opens_no_connection(start, tmp_path):
    cluster = start()
    mistaken, right = new_key(tmp_path / "mistaken.key"), next_key(cluster, "site03")
    for key in (mistaken, right):
        amend_charter(cluster, "rotate", f"--site=site03,{key}")
    ben = add_analyst(cluster, "ben")
    settings = copy_of_gateway(cluster, "site03")
    assert is_accepted(ben) and connects(settings, "coordinator")
    amend(settings, key=tmp_path / "mistaken.key")
    require(not connects(settings, "coordinator"), "the mistaken key connects")


@known_issue("the history of release 0.1.0 cannot be compared with the present files")
def test_the_first_rebuild_notices_a_value_that_was_edited_since_the_first_release(undo, tmp_path):
    cluster = restore(RELEASE, tmp_path)
    change_pulse(cluster, "a", lambda number, pulse: pulse if number else pulse + 0.5)
    undo.enter_context(cluster)
    is_rebuilt = cluster.as_approver("history", "rebuild", check=False).returncode == 0
    model = "--pheno pulse --covar age --site-intercepts --sites a,b,c"
    status = cluster.outcome(cluster.submit(*model.split()))
    require(not is_rebuilt or not status["published"], "two scans differ by one person's value")
