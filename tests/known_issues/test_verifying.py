"""`verify` and `audit check` pass exactly what is true, and the audit log has every approval."""

import gzip
import resource
import shutil
import subprocess
import time

from disclosure.cohort import audit_log
from e2e.cluster import COFIT, SMALL_GROUPS
from e2e.consumers import programs
from operating.support import names, restart

from .marker import inconclusive, known_issue, require
from .study import Study
from .support import HEIGHT, add_analyst, disk, finish, own_charter, restart_with_clock, soon

GATEWAY = "site01-gateway"


def sidecar(export):
    return export.with_name(f"{export.name}.provenance.json")


def require_rejected(cluster, true, forged):
    cluster.run("verify", true)
    shutil.copy(sidecar(true), sidecar(forged))
    done = cluster.run("verify", forged, "--charter", cluster.state / "charter.toml", check=False)
    require(done.returncode, done.stdout)


@known_issue("verify stops at the newest scan whose rows match")
def test_a_true_file_verifies_after_a_wider_scan_of_its_model(start):
    cluster = start(variants=1500)
    trial = cluster.scan(*HEIGHT, "--chr", "22")
    sidecar(trial).unlink()
    cluster.run("verify", trial)
    finish(cluster, *HEIGHT)
    done = cluster.run("verify", trial, check=False)
    require(done.returncode == 0, done.stderr)


@known_issue("an export embeds an edition of the charter that no site has endorsed yet")
def test_a_new_analysts_export_verifies_with_the_earlier_charter(start, tmp_path):
    cluster = start()
    scan, out = finish(cluster, *HEIGHT), tmp_path / "height.tsv"
    earlier = shutil.copy(cluster.state / "charter.toml", tmp_path / "earlier.toml")
    for gateway in names(cluster, "gateway"):
        own_charter(cluster, gateway)
    ben = add_analyst(cluster, "ben")
    words = ("scan", "results", scan, "--out", out, "--profile", ben)
    if cluster.run(*words, check=False).returncode == 0:
        done = cluster.run("verify", out, "--charter", earlier, check=False)
        require(done.returncode == 0, done.stderr)


@known_issue("verify takes a line that reaches its limit of 16 MiB for two lines")
def test_a_row_that_is_joined_to_a_very_long_line_is_noticed(start, tmp_path):
    cluster = start()
    true, forged = cluster.scan(*HEIGHT), tmp_path / "forged.tsv.gz"
    lines = true.read_text().splitlines()
    cells = lines[5].split("\t")
    cells[5] += "." + "0" * ((16 << 20) - len(lines[5]) - 1)
    lines[5:7] = ["\t".join(cells) + lines[6]]
    forged.write_bytes(gzip.compress("\n".join([*lines, ""]).encode()))
    require_rejected(cluster, true, forged)


SWAP_ALLELES = """
import json, sys, pandas, pyarrow, pyarrow.parquet as parquet
true, forged = sys.argv[1:]
rows = pandas.read_parquet(true)
described = json.loads(pyarrow.Table.from_pandas(rows).schema.metadata[b"pandas"])
for column in described["columns"]:
    column["name"] = {"REF": "ALT", "ALT": "REF"}.get(column["name"], column["name"])
table = parquet.read_table(true).replace_schema_metadata({"pandas": json.dumps(described)})
parquet.write_table(table, forged)
assert list(pandas.read_parquet(forged).REF) == list(rows.ALT)
"""


@known_issue("verify does not check a Parquet file's footer")
def test_a_parquet_file_that_pandas_reads_with_swapped_alleles_is_rejected(start, tmp_path):
    cluster = start()
    true = cluster.results(finish(cluster, *HEIGHT), tmp_path / "true.parquet")
    forged = tmp_path / "forged.parquet"
    subprocess.run([programs("analyst") / "python", "-c", SWAP_ALLELES, true, forged], check=True)
    require_rejected(cluster, true, forged)


@known_issue("audit check excuses any number of lines without a hash at the end")
def test_lines_that_are_added_to_the_audit_log_are_found(start):
    cluster = start()
    finish(cluster, *HEIGHT)
    cluster.kill("site01-gateway")
    folder = disk(cluster, "site01-gateway") / "audit"
    cluster.run("audit", "check", folder)
    log = max(folder.glob("*.log"))
    when = log.read_text().splitlines()[-1].split()[0]
    log.write_text(log.read_text() + f"{when}\thub\tscan 0123456789ab by eve: trait hiv\n" * 20)
    require(cluster.run("audit", "check", folder, check=False).returncode, "the check passes")


@known_issue("an approval goes to the other sites only if all of them are ready", strict=False)
def test_an_approval_is_in_the_audit_log_of_every_connected_site(start, tmp_path):
    study = Study(tmp_path, sites=6)
    study.table.loc[0, "y"] = 999
    cluster = start(study.write(), SMALL_GROUPS)
    own, other = sorted(cluster.status()["groups"])
    scan = cluster.submit("--pheno", "y", "--sites", ",".join(own))
    assert cluster.outcome(scan)["state"] == "held"
    cluster.kill(f"{other[0]}-gateway")
    cluster.approve(scan, "minute 12")
    cluster.wait(scan)
    require(soon(lambda: "minute 12" in audit_log(cluster, other[1])), "a connected site lacks it")


def require_whole(cluster, folder):
    done = cluster.run("audit", "check", folder, check=False)
    require(done.returncode == 0, done.stdout + done.stderr)


@known_issue("a gateway that starts takes the last hash only from the files in the log's folder")
def test_an_audit_log_is_whole_although_it_was_archived_before_a_restart(start, tmp_path):
    cluster = start()
    finish(cluster, *HEIGHT)
    cluster.kill(GATEWAY)
    folder, archive = disk(cluster, GATEWAY) / "audit", tmp_path / "archive"
    archive.mkdir()
    for day in list(folder.glob("*.log")):
        day.rename(archive / f"1-{day.name}")
    cluster.start(GATEWAY)
    finish(cluster, *HEIGHT)
    cluster.kill(GATEWAY)
    for day in folder.glob("*.log"):
        shutil.copy(day, archive / f"2-{day.name}")
    require_whole(cluster, archive)


@known_issue("the log's files are named by the clock, and are checked in the order of their names")
def test_an_audit_log_is_whole_although_the_clock_was_set_back(start):
    cluster = start()
    restart_with_clock(cluster, GATEWAY, "+2d")
    finish(cluster, *HEIGHT)
    restart(cluster, GATEWAY)
    finish(cluster, *HEIGHT)
    cluster.kill(GATEWAY)
    require_whole(cluster, disk(cluster, GATEWAY) / "audit")


@known_issue("after a failed write the chain goes on from the line before", strict=False)
def test_an_audit_log_is_whole_although_a_write_stopped_before_its_line_break(start, undo):
    """A limit on the size of files stands in for a full disk, since it can cut at any byte."""

    def limit_files(size):
        resource.prlimit(gateway.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    cluster = start()
    cluster.kill(GATEWAY)
    command, quiet = [COFIT, "gateway", "--config", cluster.config(GATEWAY)], subprocess.DEVNULL
    # The gateway inherits that Python ignores the signal for a file that is too large.
    options = {"stdout": quiet, "stderr": quiet, "restore_signals": False}
    gateway = undo.enter_context(subprocess.Popen(command, **options))
    undo.callback(gateway.kill)
    finish(cluster, *HEIGHT)
    limit_files(1)
    cluster.submit(*HEIGHT)
    time.sleep(2)  # Some write to the log must fail first.
    log = max((disk(cluster, GATEWAY) / "audit").glob("*.log"))
    # The next line opens the log again, and so is as long as the first.
    limit_files(cut := log.stat().st_size + log.read_bytes().index(b"\n"))
    if not soon(lambda: log.stat().st_size == cut):
        inconclusive("the gateway did not write up to the limit")
    limit_files(resource.RLIM_INFINITY)
    soon(lambda: log.stat().st_size > cut + 1000)
    require_whole(cluster, log.parent)
