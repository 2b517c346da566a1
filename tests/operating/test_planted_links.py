"""Root's commands write nothing where another user's link leads them, unless that user could."""

import shutil
from pathlib import Path

import pytest
from e2e.cluster import cofit
from e2e.settings import amend, settings_of

from .test_charter_history import consortium
from .test_file_access import STRANGER, give_away


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with consortium(tmp_path_factory.mktemp("planted-links")) as cluster:
        yield cluster


def plant(link, target):
    link.parent.mkdir(parents=True, exist_ok=True)
    link.symlink_to(target)
    give_away(link)
    give_away(link.parent)


@pytest.fixture
def elsewhere(tmp_path):
    (tmp_path / "elsewhere").mkdir(0o700)
    return tmp_path / "elsewhere"


@pytest.fixture
def config(cluster, tmp_path):
    config = Path(shutil.copy(cluster.config("site01-gateway"), tmp_path))
    amend(config, history_dir=tmp_path / "history", state_dir=tmp_path / "state")
    return config


def test_root_follows_another_users_link_only_to_that_users_folder(config, tmp_path, elsewhere):
    plant(tmp_path / "history/consent", elsewhere)
    words = ("history", "consent", "--config", config, "changes")
    assert "another user's link" in cofit(*words, check=False).stderr
    assert not any(elsewhere.iterdir())
    give_away(elsewhere)
    cofit(*words)
    assert any(elsewhere.iterdir())


@pytest.mark.parametrize("name", ["", "lock"])
def test_an_import_by_root_follows_no_planted_link(config, tmp_path, elsewhere, name):
    plant(tmp_path / "state/store" / name, elsewhere / name)
    assert "another user's link" in cofit("import", "--gateway", config, check=False).stderr
    assert not any(elsewhere.iterdir())


def test_an_import_by_root_leaves_the_store_to_its_owner(config, tmp_path):
    cofit("import", "--gateway", config)
    store = tmp_path / "state/store"
    for path in (store, *store.iterdir()):
        give_away(path)
    (first,) = store.glob("chunks.*")
    listed, shorter = Path(settings_of(config)["genotypes"]["variants"]), tmp_path / "shorter.tsv"
    shorter.write_text("".join(listed.read_text().splitlines(keepends=True)[:-1]))
    config.write_text(config.read_text().replace(str(listed), str(shorter)))
    cofit("import", "--gateway", config)
    assert not first.exists()
    assert [path.stat().st_uid for path in store.glob("chunks.*")] == [STRANGER[0]]


@pytest.mark.parametrize("name", ["", "rows.tsv"])
def test_an_export_by_root_follows_no_planted_link(cluster, tmp_path, elsewhere, name):
    (elsewhere / "rows.tsv").touch()
    plant(tmp_path / "home/out" / name, elsewhere / name)
    cluster.wait(scan := cluster.submit("--pheno", "height"))
    done = cluster.run(
        "scan", "results", scan, "--out", tmp_path / "home/out/rows.tsv", check=False
    )
    assert done.returncode and "another user's link" in done.stderr
    assert [path.stat().st_size for path in elsewhere.iterdir()] == [0]


def test_no_backup_or_key_of_roots_follows_a_planted_link(cluster, tmp_path, elsewhere):
    plant(folder := tmp_path / "home/kept", elsewhere)
    for words in [("ledger", "backup", "--ledger", cluster.state / "ledger"), ("key", "new")]:
        assert "another user's link" in cofit(*words, folder / "today", check=False).stderr
    assert not any(elsewhere.iterdir())


def test_root_makes_no_folder_through_a_planted_link(cluster, tmp_path, elsewhere):
    plant(folder := tmp_path / "home/kept", elsewhere)
    (tmp_path / "study.tsv").write_text("name\tpheno\na\theight\n")
    cluster.run("study", "submit", tmp_path / "study.tsv", "--name", "planted")
    cluster.run("study", "wait", "planted")
    for words in [
        ("study", "export", "planted", "--profile", cluster.profile),
        ("synth", "--sites", "3", "--people", "300", "--variants", "100"),
    ]:
        assert "another user's link" in cofit(*words, "--out", folder / "new", check=False).stderr
    assert not any(elsewhere.iterdir())


def test_a_gateway_that_runs_as_root_follows_no_planted_link(config, tmp_path, elsewhere):
    plant(link := tmp_path / "state/audit", elsewhere)
    done = cofit("gateway", "--config", config, check=False)
    assert done.returncode and "another user's link" in done.stderr
    assert not any(elsewhere.iterdir())
    # That user could plant the link while the gateway runs.
    link.unlink()
    done = cofit("gateway", "--config", config, check=False)
    assert done.returncode and "belongs to user 1234" in done.stderr


def test_the_doctor_says_that_root_cannot_start_a_node(config, tmp_path):
    (tmp_path / "state").mkdir()
    give_away(tmp_path / "state")
    assert "root cannot start this node" in cofit("doctor", config, check=False).stdout


def test_root_starts_no_cluster_in_another_users_folder(cluster, tmp_path, elsewhere):
    plant(tmp_path / "trial/run", elsewhere)
    data, state = cluster.state.with_name("data"), ("--state", tmp_path / "trial")
    done = cofit("local", "up", data, *state, check=False)
    cofit("local", "down", *state, check=False)
    assert done.returncode and "another user's link" in done.stderr
    assert not any(elsewhere.iterdir())


def test_a_backup_by_root_follows_no_link_inside_its_folder(cluster, tmp_path, elsewhere):
    words = ("ledger", "backup", tmp_path / "backup", "--ledger", cluster.state / "ledger")
    plant(link := tmp_path / "backup/ledger.sqlite-wal", elsewhere / "file")
    assert "another user's link" in cofit(*words, check=False).stderr
    assert not any(elsewhere.iterdir())
    link.unlink()
    plant(tmp_path / "backup/unrelated/link", elsewhere)
    cofit(*words)
