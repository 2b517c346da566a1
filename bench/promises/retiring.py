"""An approver who retires complete scans to two archives and recalls them, and the checks of that."""

import random
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from e2e.settings import amend
from faults.history import ScanHistory
from faults.record import Call
from faults.rig import Rig


@contextmanager
def archives_of(rig: Rig) -> Iterator[list[Path]]:
    """Names two folders on different file systems in the analyst's and the approver's profiles."""
    (near := rig.folder / "north").mkdir()
    places = (Path(it) for it in ("/dev/shm", tempfile.gettempdir(), Path.home()))
    other = next(it for it in places if it.stat().st_dev != near.stat().st_dev)
    with tempfile.TemporaryDirectory(dir=other) as far:
        for profile in (rig.cluster.profile, rig.cluster.state / "approver.toml"):
            amend(profile, archives=[near, far])
        yield [near, Path(far)]


def spoil_one_file(archives: list[Path], scan: str, draw: random.Random) -> None:
    """Deletes one archive's file of a scan, cuts it short, or flips a bit of it."""
    for path in draw.choice(archives).glob(f"{scan}-*.rows"):
        content = bytearray(path.read_bytes())
        content[at := draw.randrange(len(content))] ^= 1
        path.unlink()
        if kept := draw.choice([0, at, len(content)]):
            path.write_bytes(content[:kept])


def moves(scan: ScanHistory) -> list[Call]:
    """The commands that retired or recalled a scan, or may have. They never overlap."""
    return [call for call in scan.calls if call.verb == "ledger"]


def is_retired(scan: ScanHistory, during: Call) -> bool | None:
    """Whether the scan was in its archives throughout a command, unless either may be so."""
    begun = [move for move in moves(scan) if move.start < during.end]
    if not begun:
        return False
    last = begun[-1]
    return last.words[1] == "retire" if last.ok and last.end < during.start else None


def wrong_places(scan: ScanHistory) -> Iterator[str]:
    for call, status in scan.statuses:
        if call.ok and is_retired(scan, call) not in (None, bool(status["archives"])):
            yield f"{scan.id} has the archives {status['archives']} at {call.start:.1f}"
