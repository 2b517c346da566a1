"""The guard's own decisions (deploy/ledger_guard), without a running ledger."""

import importlib
import json
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest
from e2e.cluster import until
from e2e.ports import free_port

FOLDER = Path(__file__).parents[2] / "deploy/ledger_guard"
MODULES = ("member", "reports", "copies", "disk", "emptiness", "founding", "programs")
IDLE = {"role": "uninitialized", "state": "stopped"}


@pytest.fixture
def guard(monkeypatch):
    """Its modules. Only Patroni's Python has a reader of YAML, so the settings here are JSON."""
    monkeypatch.syspath_prepend(FOLDER)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    monkeypatch.setitem(sys.modules, "yaml", SimpleNamespace(safe_load=json.loads))
    yield SimpleNamespace(**{name: importlib.import_module(name) for name in MODULES})
    for name in MODULES:
        del sys.modules[name]


@pytest.fixture
def new_member(guard, tmp_path):
    def make(**more):
        postgresql = {
            **dict.fromkeys(guard.member.MUST_BE_OFF, False),
            "data_dir": str(tmp_path / "disk/postgres"),
            "bin_dir": str(tmp_path),
            "bin_name": dict.fromkeys(("initdb", "postgres", "pg_ctl"), "guard"),
            "pre_promote": "guard elect",
            "create_replica_methods": ["guard"],
            "guard": {"command": "guard copy", "no_params": True, "keep_data": True},
            "authentication": {},
        }
        members = {name: {"host": f"{name}.test", "port": 5432} for name in "abc"}
        settings = {"name": "a", "cofit": {"members": members}, "postgresql": postgresql, **more}
        (tmp_path / "patroni.yml").write_text(json.dumps(settings))
        member = guard.member.Member(tmp_path / "patroni.yml")
        member.state.mkdir(parents=True)
        return member

    return make


@pytest.mark.parametrize(
    "answer, is_empty",
    [
        ({"started_empty": "yes"}, True),
        ({"started_empty": "no"}, False),
        ({"started_empty": None}, False),
        ({"started_empty": "yes", "database_system_identifier": "7"}, False),
    ],
)
def test_a_member_is_empty_only_if_it_has_had_no_log_in_this_run(
    guard, monkeypatch, answer, is_empty
):
    monkeypatch.setattr(guard.reports, "ask_postgres", lambda *_: None)
    monkeypatch.setattr(guard.reports, "ask_patroni", lambda *_: IDLE | answer)
    monkeypatch.setattr(guard.reports, "says_it_is_empty", lambda *_: True)
    assert guard.reports.ask(None, "b") == (guard.reports.Report("b") if is_empty else None)


@pytest.mark.parametrize("listen", ["127.0.0.1", "*", "127.0.0.2, 127.0.0.1,192.0.2.1"])
@pytest.mark.parametrize("disk", ["readable", "away"])
def test_a_member_that_has_got_a_log_never_looks_empty_again(
    guard, new_member, monkeypatch, listen, disk
):
    """Its Patroni has forgotten the log, as it does when it begins a copy."""
    member, port = new_member(), free_port()
    member.members["a"] = {"host": "127.0.0.1", "port": port}
    member.settings["postgresql"]["listen"] = f"{listen}:{port}"
    monkeypatch.setattr(guard.reports, "ask_postgres", lambda *_: None)
    monkeypatch.setattr(guard.reports, "ask_patroni", lambda *_: IDLE | {"started_empty": "yes"})

    def answer():
        with suppress(guard.member.Refusal):
            guard.emptiness.answer_while_empty(member)

    with ThreadPoolExecutor() as pool:
        answering = pool.submit(answer)
        try:
            assert until(lambda: guard.reports.ask(member, "a"), "its answer").is_empty
        finally:
            member.wal.mkdir(parents=True)
        if disk == "away":
            member.data.parent.rename(member.data.parent.with_name("away"))
        assert not guard.reports.ask(member, "a")
        answering.result()
    answer()  # A watch that is restarted leaves the port to PostgreSQL too.
    socket.create_server(("127.0.0.1", port)).close()


def test_a_guard_whose_disk_hangs_does_not_say_that_it_is_empty(guard, new_member, monkeypatch):
    member = new_member()
    monkeypatch.setattr(guard.emptiness, "TIMEOUT_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        member.members["b"] = {"host": "127.0.0.1", "port": silent.getsockname()[1]}
        assert not guard.emptiness.says_it_is_empty(member, "b")


def test_a_member_whose_log_is_away_keeps_its_term(guard, new_member, monkeypatch):
    member = new_member()
    member.mark("term.2", "voted.2")
    monkeypatch.setattr(guard.programs.os, "execvpe", lambda *_: None)
    guard.programs.patroni(member, ["patroni"])
    assert (member.state / "term.2").exists() and (member.state / "voted.2").exists()


def test_a_disk_is_empty_only_if_it_can_be_listed(guard, new_member):
    member = new_member()
    assert member.is_empty()
    (member.data / "pg_wal").mkdir(parents=True)
    assert not member.is_empty()

    member.data.parent.rename(member.data.parent.with_name("away"))
    with pytest.raises(guard.member.Refusal, match="cannot be read"):
        member.is_empty()


def test_a_replica_is_given_the_address_at_which_the_primary_listens(new_member, monkeypatch):
    member = new_member()
    with socket.create_server(("127.0.0.1", 0)) as primary, socket.socket() as deaf:
        deaf.bind(("127.0.0.2", 0))
        kind = (socket.AF_INET, socket.SOCK_STREAM, 0, "")
        found = [(*kind, it.getsockname()) for it in (deaf, primary)]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_: found)
        member.follow("run", "b")
    assert "hostaddr=127.0.0.1\n" in (member.state / "follow.run").read_text()


def test_reinit_keeps_the_log_and_leaves_the_copy_to_the_guard(guard, new_member, monkeypatch):
    """Patroni would delete the log if its method for creating a replica failed."""
    member = new_member()
    (member.data / "pg_wal").mkdir(parents=True)
    monkeypatch.setenv(guard.member.RUN_VARIABLE, "run")
    monkeypatch.setattr(guard.copies, "survey", lambda *_: {})
    guard.copies.fill_empty_disk(member)
    assert member.wal.exists() and member.has("reinit.run")


@pytest.mark.parametrize("tags", [{"nofailover": True}, {"failover_priority": 0}])
def test_a_member_that_patroni_would_never_propose_is_refused(guard, new_member, tags):
    with pytest.raises(guard.member.Refusal, match="nofailover"):
        new_member(tags=tags)


@pytest.mark.parametrize(
    "case",
    ["hung", "slow", "commits", "replica", "absent", "restarted", "replaced", "all disks hang"],
)
def test_only_a_hung_primary_with_two_successors_stands_aside(guard, new_member, monkeypatch, case):
    watcher = guard.disk.DiskWatcher(new_member())
    others = {it: guard.reports.Report(it, "run", marks=["current.run"]) for it in "bc"}
    role = {"role": "replica" if case == "replica" else "primary"}
    monkeypatch.setattr(guard.disk, "ask_patroni", lambda *_: role)
    monkeypatch.setattr(guard.disk, "survey", lambda *_: others)
    others["c"].marks *= case != "restarted"
    others["c"].is_primary = case == "replaced"
    others["c"].pulse_age = 1000 if case == "all disks hang" else 1
    if case == "absent":
        others["c"] = None

    verdicts = []
    for pause in range(5 * guard.disk.HUNG_PAUSES):
        is_due = pause % guard.disk.HUNG_PAUSES == 0
        watcher.writes += case == "slow" and is_due
        others["b"].end += case == "commits" and is_due
        verdicts.append(watcher.has_hung())
    assert not any(verdicts[: guard.disk.HUNG_PAUSES]) and any(verdicts) == (case == "hung")


def test_missed_answers_only_delay_standing_aside(guard, new_member, monkeypatch):
    watcher, enough = guard.disk.DiskWatcher(new_member()), guard.disk.HUNG_PAUSES
    answers = [[(1, 7), (1, 7)], None] * (enough + 1) + [[(1, 8), (1, 7)]]
    monkeypatch.setattr(watcher, "logs_of_successors", iter(answers).__next__)
    assert not watcher.has_hung()
    verdicts = [watcher.has_hung() for _ in answers]
    assert verdicts == [False] * 2 * enough + [True, False, False]
