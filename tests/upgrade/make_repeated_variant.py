"""Has release 0.2.0 go on with its fixture, and saves the ledger for test_repeated_variant.py.

    python tests/upgrade/make_repeated_variant.py PROGRAM_OF_0.2.0

The release runs a scan with a request key. It then resumes the reduced scan after one of its claims
was damaged, and so publishes a variant twice.
"""

import json
import lzma
import sys
import tempfile
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

from faults.test_ledger_damage import COORDINATOR, stop_coordinator, tables

from upgrade.fixture import restore
from upgrade.test_repeated_variant import KEYED, LEDGER, RELEASE

if __name__ == "__main__":
    reduced = json.loads((RELEASE / "scans.json").read_text())["stopped"]["reduced"]["id"]
    with tempfile.TemporaryDirectory() as scratch:
        with restore(RELEASE, Path(scratch), Path(sys.argv[1]).resolve()) as cluster:
            cluster.wait(cluster.submit(*KEYED, "--chr", "2"))
            stop_coordinator(cluster)
            with tables(cluster.state / "ledger") as db:
                first = "(SELECT min(word) FROM claims WHERE scan = ?1)"
                lowered = "UPDATE claims SET bits = bits & (bits - 1) WHERE scan = ?1 AND word = "
                assert db.execute(lowered + first, [reduced]).rowcount
            cluster.start(COORDINATOR)
            cluster.run("scan", "resume", reduced)
            cluster.outcome(reduced)
            stop_coordinator(cluster)
        # Closing the last connection moves the log into the database file.
        with tables(cluster.state / "ledger"):
            pass
        LEDGER.write_bytes(lzma.compress((cluster.state / "ledger/ledger.sqlite").read_bytes()))
