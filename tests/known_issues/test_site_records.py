"""A site's records survive a flipped bit, show a cut, and quote no participant."""

from pathlib import Path

from e2e.cluster import until
from e2e.settings import settings_of

from .marker import known_issue, require
from .study import Study
from .support import DISEASE, HEIGHT, disk, finish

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


@known_issue("the check does not compare a log's end with the gateway's record of it")
def test_an_audit_log_that_has_lost_its_last_scan_fails_its_check(start):
    finish(cluster := start(), *HEIGHT)
    scan, folder = finish(cluster, *DISEASE), disk(cluster, GATEWAY) / "audit"
    cluster.down()
    cluster.run("audit", "check", folder)
    first, *later = (log for log in sorted(folder.glob("*.log")) if scan in log.read_text())
    text = first.read_text()
    first.write_text(text[: text.rfind("\n", 0, text.index(scan)) + 1])
    for log in later:
        log.unlink()
    done = cluster.run("audit", "check", folder, check=False)
    require(done.returncode != 0, done.stdout)


@known_issue("the message about a value beyond its range quotes it")
def test_a_gateways_log_does_not_quote_a_value_that_is_out_of_range(start, tmp_path):
    study = Study(tmp_path, sites=3)
    study.table.loc[7, "y"] = 417.3194
    data = study.write()
    (data / "dictionary.tsv").write_text("NAME\tTYPE\tMIN\tMAX\ny\tquantitative\t-8\t15\n")
    cluster = start(data)
    assert not cluster.outcome(cluster.submit("--pheno", "y"))["published"]
    quoted = [line for line in cluster.log("a-gateway").splitlines() if "417.3194" in line]
    require(not quoted, quoted)
