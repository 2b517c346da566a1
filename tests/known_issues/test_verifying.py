"""`verify` passes exactly what is true, and the audit log has every approval."""

import gzip
import shutil
import subprocess

from disclosure.cohort import audit_log
from e2e.cluster import SMALL_GROUPS
from e2e.consumers import programs
from operating.support import names

from .marker import known_issue, require
from .study import Study
from .support import HEIGHT, add_analyst, finish, own_charter, soon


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
