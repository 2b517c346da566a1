"""A node erases the copy of its old key, even in a folder that it may not change."""

import shutil
import subprocess

from e2e.cluster import COFIT, until
from e2e.settings import amend

from .test_charter import charter
from .test_charter_history import consortium, install_key, key_of, next_key
from .test_file_access import without

GATEWAY = "site01-gateway"


def copy_after_a_switch(tmp_path, mode):
    """Returns what is left of a copy with this mode, in a read-only folder."""
    as_user, keys, log = without("dac_override"), tmp_path / "keys", tmp_path / "gateway.log"
    keys.mkdir()
    with consortium(tmp_path) as cluster, log.open("w") as errors:
        cluster.kill(GATEWAY)
        amend(cluster.config(GATEWAY), key=shutil.copy(key_of(cluster, "site01"), keys))
        new = next_key(cluster, "site01")
        charter("rotate", cluster.state / "charter.toml", "--site", f"site01,{new}")
        install_key(cluster, "site01", new)
        (copy,) = keys.glob("key-before-*")
        copy.chmod(mode)
        keys.chmod(0o500)
        words = [*as_user, COFIT, "gateway", "--config", cluster.config(GATEWAY)]
        words += ["--pid-file", cluster.state / f"run/{GATEWAY}.pid"]
        with subprocess.Popen(words, stderr=errors) as gateway:
            try:
                until(lambda: "switched to the new key" in log.read_text(), "the new key")
            finally:
                gateway.kill()
                keys.chmod(0o700)
    return copy.read_bytes()


def test_a_copy_in_a_read_only_folder_is_emptied(tmp_path):
    assert copy_after_a_switch(tmp_path, mode=0o600) == b""
