"""The replicated ledger of deploy/ledger.sh, on this machine."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from e2e.cluster import HANG_TIMEOUT_S, until
from e2e.ports import free_port

SCRIPT = Path(__file__).parents[2] / "deploy/ledger.sh"


class Postgres:
    def __enter__(self):
        # Not under pytest's folders, which PostgreSQL's own user may not enter.
        self.folder = Path(tempfile.mkdtemp(prefix="cofit-ledger-"))
        self.folder.chmod(0o755)
        try:
            self.url = self.run("up", "--port", free_port(12))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for member in range(3):
            self.run("kill", member, check=False)
        shutil.rmtree(self.folder)

    def run(self, *words, check=True):
        command = [str(word) for word in (SCRIPT, *words, "--dir", self.folder)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=2 * HANG_TIMEOUT_S)
        assert done.returncode == 0 or not check, f"{' '.join(command)}: {done.stderr}"
        return done.stdout.strip()

    def disk(self, member):
        return self.folder / f"member{member}"

    def primary(self):
        return int(until(lambda: self.run("primary", check=False), "a primary"))

    def wait_until_redundant(self):
        """Waits until the ledger can afford to lose a member again."""
        until(lambda: self.run("status", check=False).count("streaming") == 2, "two replicas")
