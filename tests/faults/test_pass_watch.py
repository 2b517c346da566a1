"""The scans of a pass share one watch over their sites, and one record of what they wait for."""

import json
import sqlite3
import time
from contextlib import closing

from e2e.cluster import NO_ADMISSION, Cluster, synth, until

MODEL = ("--covar", "age")


def events_after(cluster, sequence):
    with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite", timeout=60)) as ledger:
        query = "SELECT sequence, body FROM entries WHERE kind = 'event' AND sequence > ?"
        return ledger.execute(query, [sequence]).fetchall()


def test_one_entry_records_an_outage_for_all_scans_and_a_cancel_disturbs_no_other(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=3000)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        expected = cluster.scan("--pheno", "height", *MODEL).read_text()
        with cluster.only_one("batch"):
            (permit := cluster.state / "pause-points/batch/permit").unlink()
            traits = ("--pheno", "height", "disease", "bmi")
            submitted = cluster.run("scan", "submit", *traits, *MODEL, "--json")
            *kept, cancelled = scans = json.loads(submitted.stdout)["ids"]
            # Only rows that come after a scan's first tick let it follow, and nothing shows a tick.
            until(lambda: all(cluster.scan_status(it)["people"] for it in scans), "their plans")
            time.sleep(1)
            permit.touch()
            until(lambda: all(cluster.scan_status(it)["published"] for it in scans), "their rows")
            cluster.kill("site03-gateway")

            def is_recorded_for(named):
                last = events_after(cluster, 0)[-1][0]
                (_, body), *_ = until(lambda: events_after(cluster, last), "a record of the wait")
                return [scan for scan in scans if scan.encode() in body] == named

            assert is_recorded_for(scans)
            cluster.run("scan", "cancel", cancelled)
            assert is_recorded_for(kept)
            cluster.start("site03-gateway")
        for scan in kept:
            cluster.wait(scan)
        assert cluster.results(kept[0]).read_text() == expected
        assert cluster.scan_status(cancelled)["state"] == "cancelled"
