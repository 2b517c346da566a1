"""A site's records survive a flipped bit, show a cut, and quote no participant."""

from pathlib import Path

from e2e.cluster import until
from e2e.settings import settings_of

from .marker import known_issue, require
from .support import HEIGHT, finish

GATEWAY = "site01-gateway"


@known_issue("the record of who the phenotype file listed has only one copy")
def test_a_flipped_bit_in_the_record_of_listed_people_stops_no_scan(start):
    finish(cluster := start(), *HEIGHT)
    record = Path(settings_of(cluster.config(GATEWAY))["history_dir"], "inputs/listed")
    cluster.kill(GATEWAY)
    damaged = bytearray(record.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    record.write_bytes(damaged)
    cluster.start(GATEWAY)
    scan = cluster.submit(*HEIGHT)

    def asks_operator():
        return "phenotypes confirm" in cluster.log(GATEWAY)

    until(lambda: asks_operator() or cluster.scan_status(scan)["state"] == "complete", "a verdict")
    require(not asks_operator(), "the site waits for a confirmation of an unchanged file")
