"""Moves a stopped local cluster into and out of the repository.

A fixture has `data` and `state`, as `cofit local up` takes them, `scans.json` and `expected`.
From 0.2.0 on, `standalone` has exports with their sidecars.
Its settings have placeholders for its directory and for each port, and its ledger is compressed.
From 0.2.0 on, the ledger holds the charter's digest, so the coordinator's port cannot change.
"""

import fcntl
import lzma
import os
import re
import shutil
import tempfile
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from pathlib import Path

from e2e.cluster import Cluster, cofit
from e2e.ports import free_port

RELEASES = Path(__file__).parent / "releases"
# Fixtures of builds between the releases, which hold only what one test needs.
BUILDS = Path(__file__).parent / "builds"

# A store records the size and modification time of its input files. Git keeps no times, so the
# inputs get this arbitrary one both before they are imported and whenever they are restored.
INPUT_MTIME_S = 1_700_000_000

# A fixture is made with ports from this range, which no test draws from.
FIXTURE_PORTS = "5900-5999"


@contextmanager
def fixed_port_of(fixture):
    """Waits until no other test uses the ports that the fixture's charter names."""
    ports = re.findall(r"127\.0\.0\.1:(\d+)", (fixture / "state/charter.toml").read_text())
    with ExitStack() as locks:
        for port in sorted(set(ports)):
            path = Path(tempfile.gettempdir(), f"cofit-fixture-{os.getuid()}-{port}.lock")
            fcntl.flock(locks.enter_context(path.open("w")), fcntl.LOCK_EX)
        yield


def files_under(folder):
    return sorted(path for path in folder.rglob("*") if path.is_file())


def files_with_paths(root):
    return sorted([*root.glob("state/**/*.toml"), *root.glob("state/**/imported-files")])


def set_input_times(root):
    for path in [*files_under(root / "data"), root / "state/variants.tsv"]:
        os.utime(path, (INPUT_MTIME_S, INPUT_MTIME_S))


def save(root, fixture):
    """Copies the stopped cluster in `root` to `fixture`, without logs, paths or ports."""
    skipped = shutil.ignore_patterns("*.log", "audit", "audit.open", "run", "*-shm")
    for part in ("data", "state"):
        shutil.copytree(root / part, fixture / part, ignore=skipped)
    numbers = defaultdict(lambda: len(numbers))
    charter = (fixture / "state/charter.toml").read_text()

    def placeholder(address):
        return address[0] if address[0] in charter else f"@ADDRESS{numbers[address[0]]}@"

    for path in files_with_paths(fixture):
        text = path.read_text().replace(str(root), "@ROOT@")
        text = re.sub(r"127\.0\.0\.1:\d+", placeholder, text)
        path.write_text(text)
    for path in files_under(fixture):
        # A kept table and a store's warnings name their sources, but only for messages.
        # A store's source has a checksum, so a restored store looks as if it had been moved.
        if path.suffix != ".table" and path.name not in ("index", "imported-from"):
            assert os.fsencode(root) not in path.read_bytes(), f"{path} holds an absolute path"
    # A stopped ledger keeps most entries in SQLite's write-ahead log, which repeats many pages.
    for path in files_under(fixture / "state/ledger"):
        Path(f"{path}.xz").write_bytes(lzma.compress(path.read_bytes()))
        path.unlink()


def restore(fixture, root, program=None, trusted=True):
    """Copies `fixture` into `root`, and returns its cluster, which has not been started.

    The fixtures' files declare nothing, so their sites vouch for the stores unless `trusted` is false.
    """
    root = root.resolve()
    for part in ("data", "state"):
        shutil.copytree(fixture / part, root / part)
    for path in sorted(root.glob("state/ledger/*.xz")):
        path.with_suffix("").write_bytes(lzma.decompress(path.read_bytes()))
        path.unlink()
    addresses = defaultdict(lambda: f"127.0.0.1:{free_port()}")
    for path in files_with_paths(root):
        text = re.sub(r"@ADDRESS\d+@", lambda name: addresses[name[0]], path.read_text())
        path.write_text(text.replace("@ROOT@", str(root)))
    for key in root.glob("state/keys/*"):
        key.chmod(0o600)
    set_input_times(root)
    for settings in root.glob("state/**/*-gateway.toml") if program is None else ():
        settings.write_text(re.sub(r"(?m)^archive =", "history_dir =", settings.read_text()))
        if trusted:
            cofit("import", "--gateway", settings, "--trust-earlier")
    return Cluster(root / "data", root / "state", program=program)
