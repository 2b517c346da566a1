"""deploy/ledger.sh does what it says, whatever shell and folder it is given."""

import subprocess
from pathlib import Path

import pytest
from e2e.cluster import until
from e2e.ports import free_port

from .postgres import SCRIPT, Postgres

FOREIGN = {"https_proxy": "http://127.0.0.1:9", "ETCDCTL_ENDPOINTS": "x", "ETCD_NAME": "x"}
FOREIGN["PATRONI_ETCD3_HOSTS"] = "127.0.0.1:9"


@pytest.mark.parametrize("words", [["down"], ["stop", "0"], ["kill", "0"]], ids=" ".join)
def test_a_folder_without_a_ledger_is_not_reported_as_stopped(tmp_path, words):
    done = subprocess.run([SCRIPT, *words, "--dir", tmp_path], capture_output=True, text=True)
    assert done.returncode and "nothing was stopped" in done.stderr


@pytest.mark.parametrize("command", ["stop", "kill"])
def test_a_member_on_another_host_is_not_reported_as_stopped(tmp_path, command):
    (tmp_path / "settings").write_text("5440 10.9.0.1,10.9.0.2,10.9.0.3\n")
    (tmp_path / "run").mkdir()
    (tmp_path / "run/patroni0.yml").touch()
    # This host's member can be stopped although its disk has gone.
    subprocess.run([SCRIPT, command, "0", "--dir", tmp_path], check=True)
    done = subprocess.run([SCRIPT, command, "1", "--dir", tmp_path], capture_output=True, text=True)
    assert done.returncode and "run this on 10.9.0.2" in done.stderr


class Unstarted(Postgres):
    def found(self):
        self.port = free_port(12)
        self.run("install")
        self.run("secrets")
        (self.folder / "settings").write_text(f"{self.port} 127.0.0.1,127.0.0.1,127.0.0.1\n")


def test_a_member_inherits_no_proxy_and_no_settings_of_etcd(monkeypatch):
    """No proxy is used for this machine's own addresses, so the test reads the environment."""
    with Unstarted() as ledger:
        for name, value in FOREIGN.items():
            monkeypatch.setenv(name, value)
        ledger.run("start", 0)
        # The mender starts all of the member's other programs.
        until((ledger.folder / "run/guard0.pid").exists, "the mender to run")
        (group,) = ledger.pids(0, "mender")
        variables = Path(f"/proc/{-group}/environ").read_text(errors="replace").split("\0")
        names = {variable.partition("=")[0] for variable in variables}
        assert "PATH" in names and not names & set(FOREIGN)
