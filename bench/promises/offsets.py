"""Watches the offsets that gateways keep for `--polygenic`, which no client can see."""

import json
import re
import time
import zlib
from contextlib import suppress
from pathlib import Path

import numpy as np
from faults.rig import Rig
from further_models import Offsets

# The sites that analyse the 400 people that offsets need.
SITES = ["site01", "site02", "site03"]
NAME = re.compile(rb"polygenic offset on chromosome (\d+)([\x80-\xff])(.)", re.S)


class KeptOffsets:
    """Saves each distinct version of a site's offsets for a scan in the record."""

    def __init__(self, rig: Rig) -> None:
        self.rig, self._read = rig, set[tuple[Path, int]]()
        (rig.record.folder / "offsets").mkdir()

    def poll(self) -> None:
        disks = ((it, f"{it}-{disk}") for it in SITES for disk in ("gateway", "standby/state_dir"))
        for site, disk in disks:
            with suppress(FileNotFoundError):
                for path in (self.rig.disk(disk) / "columns").glob("?" * 65):
                    if (version := (path, path.stat().st_ctime_ns)) not in self._read:
                        self._save(site, path)
                        self._read.add(version)
        time.sleep(0.1)

    def _save(self, site: str, path: Path) -> None:
        stored, offsets = path.read_bytes(), {}
        for name in NAME.finditer(stored):
            people = ord(name[2]) - 128 + 128 * ord(name[3])
            if name.end() + 8 * people <= len(stored):
                offsets[name[1].decode()] = np.frombuffer(
                    stored, "<f8", people, name.end()
                ).tolist()
        # A file from an old disk can be seen before it is copied whole.
        if len(offsets) >= 22:
            text = json.dumps(offsets).encode()
            saved = f"offsets/{path.name[:32]}.{site}.{zlib.crc32(text)}"
            with suppress(FileExistsError), open(self.rig.record.folder / saved, "xb") as file:
                file.write(text)


def versions(record: Path, scan: str) -> dict[str, list[Path]]:
    """Each site's versions, in the order in which they were first seen."""
    found = {site: record.glob(f"offsets/{scan}*.{site}.*") for site in SITES}
    return {site: sorted(paths, key=first_seen) for site, paths in found.items()}


def first_seen(version: Path) -> float:
    return version.stat().st_mtime


def of_scan(record: Path, scan: str) -> Offsets:
    found = versions(record, scan).items()
    return {site: json.loads(paths[-1].read_text()) for site, paths in found if paths}
