"""Makes the reads of real processes fail, with the library in failing_disk.c."""

import os
import subprocess
from contextlib import contextmanager
from pathlib import Path

from e2e.cluster import cofit

FOR_EVER = 2**62


class FailingDisk:
    def __init__(self, folder):
        library, source = folder / "failing_disk.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        self._rule, self._calls = folder / "rule", folder / "rule.calls"
        self.env = os.environ | {"LD_PRELOAD": str(library), "FAILING_DISK": str(self._rule)}

    def restart(self, cluster, name):
        """Restarts a node on this disk."""
        if cluster.node(name=name)["pid"]:
            cluster.kill(name)
        cofit("local", "start", "--state", cluster.state, name, env=self.env)

    @contextmanager
    def fault(self, call, name, first=0, last=FOR_EVER):
        """Applies a rule, as failing_disk.c describes it, while the block lasts."""
        self._calls.write_text("")
        draft = self._rule.with_suffix(".new")
        draft.write_text(f"{call} {name} {first} {last}\n")
        draft.rename(self._rule)
        try:
            yield
        finally:
            self._rule.unlink()

    def calls(self):
        """How many calls the latest rule has applied to."""
        return self._calls.stat().st_size
