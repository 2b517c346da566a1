"""A crash while the replicated ledger is first made leaves no dead end."""

import os
import shutil

import pytest
from e2e.cluster import until
from e2e.ports import free_port

from .postgres import MEMBERS, SCRIPT, Postgres

BEFORE_INITDB = "*--data-checksums*"


class HalfFounded(Postgres):
    """Its members all crashed when the founder ran its guard with words that match `pattern`."""

    def __init__(self, pattern):
        self.pattern = pattern

    def command(self, words):
        return [self.script, *words, "--dir", self.folder]

    def found(self):
        self.port, held = free_port(12), self.folder / "run/held"
        self.script = self.folder / "ledger.sh"
        wait = f"touch {held}; while [ -e {held} ]; do sleep 1; done; exit 1"
        hold = f'case "\\$*" in {self.pattern}) {wait}; esac; cd / && HOME='
        self.script.write_text(SCRIPT.read_text().replace("cd / && HOME=", hold))
        self.script.chmod(0o755)
        (self.folder / "ledger_guard").symlink_to(SCRIPT.with_name("ledger_guard"))
        self.run("secrets")
        (self.folder / "settings").write_text(f"{self.port} 127.0.0.1,127.0.0.1,127.0.0.1\n")
        for member in MEMBERS:
            self.run("start", member)
        until(held.exists, "the founder to get that far")
        self.crash(*MEMBERS)
        held.unlink()
        if self.pattern == BEFORE_INITDB:
            self.leave_drafts()
        self.script = SCRIPT

    def leave_drafts(self):
        """A crash within `initdb` differs only by a half-made folder at the founder."""
        for disk in map(self.disk, MEMBERS):
            (draft := disk / "postgres.guard/copy.halfmade").mkdir(parents=True)
            (draft / "PG_VERSION").touch()
            for folder in (draft.parent, draft):
                os.chown(folder, disk.stat().st_uid, disk.stat().st_gid)


@pytest.mark.parametrize(
    "pattern, is_set_aside",
    [(BEFORE_INITDB, False), ("-D*", True), ("keep-log", False)],
    ids=["in initdb", "before the roles", "before the first copy"],
)
def test_a_crash_while_the_ledger_is_founded_is_overcome(pattern, is_set_aside):
    with HalfFounded(pattern) as ledger:
        ledger.run_on(MEMBERS, "start")
        ledger.wait_until_redundant()

        assert ledger.sql(ledger.primary(), "CREATE TABLE acknowledged (n int)") == ""
        assert any(ledger.folder.glob("member?/postgres.guard/unfinished.*")) == is_set_aside
        assert not any(ledger.folder.glob("member?/postgres/cofit-uncopied"))
        if is_set_aside:
            return_with_unfinished_log(ledger)


def return_with_unfinished_log(ledger):
    """The first founder comes back on its old disk, whose log is not the one that etcd names."""
    unfinished = next(ledger.folder.glob("member?/postgres.guard/unfinished.*"))
    data = unfinished.parent.with_name("postgres")
    member = int(data.parent.name[-1])
    ledger.crash(member)
    shutil.rmtree(data)
    unfinished.rename(data)
    ledger.run("start", member)

    until(lambda: not (data / "cofit-uncopied").exists(), "the guard to judge the log")
    assert any(unfinished.parent.glob("unfinished.*/cofit-uncopied"))
