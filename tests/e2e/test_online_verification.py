"""`verify --online` keeps a large table in a temporary file, as an export does."""

import os
import subprocess
from pathlib import Path

from .cluster import COFIT, NO_ADMISSION, Cluster, synth, until

# The rows of a shorter list are kept in memory, since they take under 48 MB.
VARIANTS = 1_100_000


def test_an_online_verification_pages_its_table(tmp_path):
    """The command has fetched all rows when it opens the file, which is a pipe that stays silent."""
    data = synth(tmp_path / "data", sites=3, people=30, variants=VARIANTS, format="bed")
    os.mkfifo(pipe := tmp_path / "rows.tsv")
    (scratch := tmp_path / "scratch").mkdir()

    def opened():
        assert command.poll() is None
        try:
            return os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)
        except OSError:
            return None

    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "height", "--chr", "22"))
        words = [COFIT, "verify", pipe, "--online", "--scan", scan, "--profile", cluster.profile]
        with subprocess.Popen(words, env=os.environ | {"TMPDIR": str(scratch)}) as command:
            try:
                writer = until(opened, "the command to open its file")
                mappings = Path(f"/proc/{command.pid}/maps").read_text()
                os.close(writer)
            finally:
                command.kill()
    assert str(scratch) in mappings
