"""No other user of the machine can read people's data or the ledger, but a site's workers can."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, synth, until
from e2e.settings import amend, settings_of
from oracle import Data, Scan, compare

from .support import doctor, restart
from .test_file_access import STRANGER, give_away, without

GATEWAY, WORKER, COORDINATOR = "site01-gateway", "site01-worker-1", "coordinator-1"


@pytest.fixture
def folder():
    """A folder that everybody can reach, unlike pytest's, under the usual umask."""
    former = os.umask(0o022)
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        Path(name).chmod(0o755)
        yield Path(name)
    os.umask(former)


@pytest.fixture
def cluster(folder):
    data = synth(folder / "data", sites=3, people=900, variants=60)
    with Cluster(data, folder / "state", NO_ADMISSION, workers=1) as cluster:
        yield cluster


def exposed(path):
    """The files at or below `path` that its group or others can read."""
    if path.is_dir() and path.stat().st_mode & 0o011:
        return [file for entry in path.iterdir() for file in exposed(entry)]
    return [path] if path.is_file() and path.stat().st_mode & 0o044 else []


def exposed_in(cluster):
    """Those in the cluster's folders, apart from the process ids."""
    folders = [it for it in cluster.state.iterdir() if it.is_dir() and it.name != "run"]
    return [file for folder in folders for file in exposed(folder)]


def test_a_new_and_an_existing_installation_are_closed(cluster, folder):
    cluster.scan("--pheno", "height")
    backup = "ledger", "backup", folder / "backup", "--ledger", cluster.state / "ledger"
    cofit(*backup)
    cofit("ledger", "restore", folder / "backup", "--ledger", folder / "restored")
    assert exposed_in(cluster) + exposed(folder / "backup") + exposed(folder / "restored") == []

    cluster.down()
    opened = [cluster.state / name for name in ("state", "archive", "ledger", "config")]
    subprocess.run(["chmod", "-R", "go+rX", *opened, folder / "backup"], check=True)
    findings = doctor(cluster.config(GATEWAY)) | doctor(cluster.config(COORDINATOR))
    for setting in "state_dir", "history_dir", "store", "ledger":
        assert "fail: other users can read" in findings[setting]
    cluster.up()
    cofit(*backup)
    assert exposed_in(cluster) + exposed(folder / "backup") == []
    assert "other users" not in str(doctor(cluster.config(GATEWAY)))


def test_folders_elsewhere_are_closed_by_the_import_and_by_the_node(cluster, folder):
    cluster.kill(GATEWAY)
    config, places = cluster.config(GATEWAY), [folder / "own", folder / "store", folder / "disk"]
    amend(config, state_dir=places[0], store=places[1])
    cofit("import", "--gateway", config)
    assert any(places[1].iterdir()) and exposed(places[1]) == []
    places[2].mkdir()
    (places[0] / "audit").symlink_to(places[2])
    for place in places:
        place.chmod(0o775)
    cluster.start(GATEWAY)
    assert [place.stat().st_mode & 0o777 for place in places] == [0o700] * 3


def test_a_folder_that_cannot_be_closed_is_refused_and_left_as_it_is(cluster, folder):
    (shared := folder / "scratch").mkdir()
    shared.chmod(0o1777)
    config = Path(shutil.copy(cluster.config(GATEWAY), folder))
    amend(config, state_dir=shared)
    for words in [
        ("gateway", "--config", config),
        ("ledger", "backup", shared, "--ledger", cluster.state / "ledger"),
    ]:
        assert "a folder of its own" in cofit(*words, check=False).stderr
    assert shared.stat().st_mode & 0o7777 == 0o1777 and not any(shared.iterdir())


def test_the_doctor_finds_a_password_that_others_can_read(cluster, folder):
    config = Path(shutil.copy(cluster.config(COORDINATOR), folder))
    amend(config, ledger="postgres://cofit:Xk3@127.0.0.1:1/ledger")
    for mode in 0o644, 0o600:
        config.chmod(mode)
        findings = doctor(config)
        assert ("password" in findings["settings"]) == (mode == 0o644)
        assert "Xk3" not in str(findings)


def test_a_worker_of_another_user_reads_only_the_store_through_its_group(cluster, folder):
    without("chown")
    user, group = STRANGER
    config, store, home = cluster.config(GATEWAY), folder / "store", folder / "worker"
    cluster.kill(WORKER)
    cluster.kill(GATEWAY)
    amend(config, worker_group=str(group))
    assert "name it in the `store` setting" in doctor(config)["worker_group"]
    shutil.move(settings_of(cluster.config(WORKER))["store"], store)
    for file in store.iterdir():
        file.chmod(0o600)
    amend(config, store=store)
    cluster.start(GATEWAY)

    home.mkdir()
    program, settings = shutil.copy(COFIT, home), Path(shutil.copy(cluster.config(WORKER), home))
    amend(settings, store=store, scratch=home, key=shutil.copy(settings_of(settings)["key"], home))
    for path in home, *home.iterdir():
        give_away(path)
    member = {"user": user, "group": user, "extra_groups": [group], "cwd": home}
    outsider = member | {"extra_groups": []}
    assert "`worker_group`" in doctor(settings, program=program, **outsider)["store"]
    gateway = settings_of(config)
    for path in gateway["state_dir"], gateway["history_dir"]:
        assert subprocess.run(["test", "-x", path], **member).returncode
    assert subprocess.run(["test", "-w", store], **member).returncode

    with subprocess.Popen([program, "worker", "--config", settings], **member) as worker:
        try:
            # The second scan reads a store that the running gateway has imported again.
            for trait in "height", "disease":
                results = cluster.scan("--pheno", trait)
                compare(Data(cluster.data), Scan(trait, []), results, jobs=1).require()
                assert "fail" not in str(doctor(settings, program=program, **member))
                shutil.rmtree(store)
                restart(cluster, GATEWAY)
                until(lambda: "store already" in cofit("import", "--gateway", config).stdout, "it")
        finally:
            worker.kill()


def set_acl(path, *options):
    if subprocess.run(["setfacl", *options, path]).returncode:
        pytest.skip("this file system has no access control lists")


def has_acl(path):
    return any("posix_acl" in it for it in os.listxattr(path))


@pytest.mark.parametrize("is_inherited", [False, True])
def test_a_gateway_makes_its_folders_closed_whenever_they_are_missing(
    cluster, folder, is_inherited
):
    without("chown")
    (project := folder / "project").mkdir()
    if is_inherited:
        set_acl(project, "-d", "-m", "g:61240:rX,o::-")
    config, group, store = cluster.config(GATEWAY), STRANGER[1], project / "store"
    own = {name: project / name for name in ("state_dir", "history_dir")}
    cluster.kill(WORKER)
    cluster.kill(GATEWAY)
    amend(config, store=store, worker_group=str(group), **own)
    amend(cluster.config(WORKER), store=store)
    cluster.start(GATEWAY)
    cluster.start(WORKER)

    def assert_closed():
        assert [it.stat().st_mode & 0o077 for it in (*own.values(), store)] == [0, 0, 0o050]
        assert not any(map(has_acl, (*own.values(), store, store / "index")))
        for path in store, store / "index":
            assert path.stat().st_gid == group and path.stat().st_mode & 0o040

    cluster.scan("--pheno", "height")
    assert_closed()
    shutil.rmtree(store)
    restart(cluster, WORKER)
    until((store / "index").exists, "the new import")
    assert_closed()

    for path in store, store / "index":
        set_acl(path, "-m", "g:61240:rX")
    assert "fail: other users can read" in doctor(config)["store"]
    restart(cluster, GATEWAY)
    assert_closed()


def test_a_coordinator_makes_its_ledger_closed_below_a_default_acl(cluster, folder):
    (project := folder / "project").mkdir()
    set_acl(project, "-d", "-m", "g:61240:rX,o::-")
    cluster.kill(COORDINATOR)
    amend(cluster.config(COORDINATOR), ledger=project / "ledger")
    cluster.start(COORDINATOR)
    until(lambda: any(project.glob("ledger/*")), "the new ledger")
    assert exposed(project) == []
