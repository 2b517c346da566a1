"""Every kind of fault once, two at a time, under three analysts."""

import subprocess
import sys
from pathlib import Path

import pytest

from .nemesis import run_schedule


class TestEmbeddedLedger:
    def test_the_promises_hold(self, new_rig):
        rig = new_rig(workers=2, coordinators=2)
        print(run_schedule(rig, seed=1, count=22))


class TestReplicatedLedger:
    def test_the_promises_hold(self, postgres, new_rig):
        rig = new_rig(postgres=postgres, workers=2, coordinators=2)
        print(run_schedule(rig, seed=2, count=23))
        assert any("primary" in fault.what for fault in rig.record.faults())


class TestLedgerMembers:
    def test_nothing_acknowledged_is_lost(self, tmp_path):
        """A short run; docs/ledger-elections.md says how to make a long one."""
        if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
            pytest.skip("cutting the members' network needs root")
        schedule = [sys.executable, "-m", "faults.member_faults", tmp_path, "--faults", "9"]
        subprocess.run(["unshare", "--net", *schedule], cwd=Path(__file__).parents[1], check=True)
