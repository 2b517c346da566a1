"""Whether scans that are too large to refit are right."""

import hashlib
import heapq
import random
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TextIO

from bundle import REPOSITORY, Bundle
from models import endpoints, week

# The rows most likely to be wrong, by column: large effects and errors, rare alleles, small p.
EXTREMES = {"BETA": abs, "SE": abs, "LOG10P": abs, "ALT_FREQ": lambda f: abs(f - 0.5)}
DIGEST_BYTES = 8


def find_scan(consortium: Bundle, name: str, trait: str) -> dict:
    scans = consortium.ask("scan", "list")["scans"]
    scans = (scan for scan in scans if scan["state"] != "cancelled")
    [scan] = (scan for scan in scans if (scan["name"], scan["phenotype"]) == (name, trait))
    return scan


@contextmanager
def exported(consortium: Bundle, scan: dict) -> Iterator[TextIO]:
    """Opens an export of what a scan has published, and deletes it afterwards."""
    with tempfile.TemporaryDirectory() as scratch:
        consortium.ask("scan", "results", scan["id"], "--out", f"{scratch}/rows.tsv")
        with open(f"{scratch}/rows.tsv") as lines:
            yield lines


def digest(line: str) -> bytes:
    return hashlib.blake2b(line.encode(), digest_size=DIGEST_BYTES).digest()


def snapshot(bundle: str, name: str, trait: str, label: str) -> None:
    """Keeps a digest of each row that a scan has published so far, for `sample` to check."""
    consortium = Bundle(bundle)
    scan = find_scan(consortium, name, trait)
    with exported(consortium, scan) as lines:
        next(lines)
        print(f"{trait} is exported", flush=True)
        digests = b"".join(map(digest, lines))
    (consortium.state / f"{scan['id']}.{label}.snapshot").write_bytes(digests)
    print(f"{trait}: {len(digests) // DIGEST_BYTES} rows at {label}")


class Snapshot:
    """The digests of an earlier export, whose rows must all reappear in the same order."""

    def __init__(self, path: Path) -> None:
        self.path, self.digests, self.found_bytes = path, path.read_bytes(), 0

    def see(self, row_digest: bytes) -> None:
        if self.digests.startswith(row_digest, self.found_bytes):
            self.found_bytes += DIGEST_BYTES

    def require_all_seen(self) -> None:
        rows = self.found_bytes // DIGEST_BYTES
        assert self.found_bytes == len(self.digests), f"row {rows} of {self.path} has changed"
        print(f"{rows} rows of {self.path.name} are unchanged")


def sample(bundle: str, name: str, trait: str, out: str, rows: int) -> None:
    """Checks that a scan has its variants once each and in order, and that its snapshots' rows are
    unchanged. Keeps random rows, unusual ones and the extremes in OUT/TRAIT.tsv."""
    consortium = Bundle(bundle)
    scan = find_scan(consortium, name, trait)
    snapshots = [*map(Snapshot, sorted(consortium.state.glob(f"{scan['id']}.*.snapshot")))]
    expected = scan["published"]
    chosen = set(random.Random(trait).sample(range(expected), min(rows, expected)))
    kept, tops, outcomes = {}, {column: [] for column in EXTREMES}, Counter()
    with exported(consortium, scan) as lines, open(consortium.data / "variants.tsv") as listed:
        header = next(lines)
        place = {column: number for number, column in enumerate(header.split())}
        listed = (line.split() for line in listed)
        for number, line in enumerate(lines):
            fields = line.split()
            # `in` consumes the list up to the match, so a repeat or a row out of order fails.
            assert fields[:5] in listed, f"repeated, misplaced or unknown: {line}"
            for earlier in snapshots:
                earlier.see(digest(line))
            outcome = fields[place["STATUS"]], fields[place["METHOD"]]
            outcomes[outcome] += 1
            if number in chosen or outcomes[outcome] <= rows // 10:
                kept[number] = line
            for column, size in EXTREMES.items() if outcome[0] == "OK" else ():
                push = heapq.heappush if len(tops[column]) < rows // 10 else heapq.heappushpop
                push(tops[column], (size(float(fields[place[column]])), number, line))
    # A running scan publishes more before its export begins.
    found = outcomes.total()
    assert found >= expected, f"{found} rows, but {expected} were published"
    for earlier in snapshots:
        earlier.require_all_seen()
    kept |= {number: line for top in tops.values() for _, number, line in top}
    Path(out).mkdir(parents=True, exist_ok=True)
    Path(out, f"{trait}.tsv").write_text(header + "".join(kept[n] for n in sorted(kept)))
    print(f"{trait}: {found} of {scan['variants']} variants, each once: {dict(outcomes)}")


def check(bundle: str, samples: list[str], pcs: str) -> None:
    """Makes the sampled variants again as files, and refits their rows on the pooled data."""
    # Only this command needs the tests' libraries.
    sys.path += [str(REPOSITORY / "tests"), str(REPOSITORY / "bench")]
    from oracle import Scan, read_results
    from row_checks import refit

    ids = {row["ID"] for path in samples for row in read_results(path)}
    with tempfile.TemporaryDirectory() as scratch:
        data, scans = Path(scratch, "data"), []
        Path(scratch, "ids").write_text("\n".join(ids))
        names = [Path(path).stem for path in samples]
        count = max((int(name[-4:]) for name in names if name not in week(pcs)), default=0)
        models = week(pcs, Bundle(bundle).has_hard_traits) | endpoints(pcs, count)
        Bundle(bundle).synth("--only", f"{scratch}/ids", "--endpoints", count, "--out", data)
        for path in map(Path, samples):
            columns = models[path.stem]._asdict()
            scan = Scan(path.stem, **columns, site_intercepts=True, needs_voters=True)
            scans.append((data, scan, path))
        report = refit({"all": scans}, 2 * len(ids))["all"]
    print(report)
    sys.exit(bool(report.problems))
