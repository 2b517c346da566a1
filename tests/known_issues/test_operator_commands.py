"""A command that succeeds has done what it says, and has overwritten nothing irreplaceable."""

import shutil
import socket

from e2e.cluster import Cluster, cofit
from e2e.ports import free_port
from e2e.settings import amend, settings_of
from faults.plain_postgres import Server
from operating.support import restart

from .marker import known_issue, require
from .study import MODEL, Study, snps, write_records
from .support import COORDINATOR, HEIGHT, completes_soon, finish, ledger


def nobodys_database():
    return f"postgres://cofit:secret@127.0.0.1:{free_port()}/cofit"


@known_issue("local up ignores --ledger for an existing cluster")
def test_local_up_does_not_succeed_on_another_ledger_than_it_was_given(start):
    cluster = start()
    cluster.down()
    words = ["local", "up", cluster.data, "--state", cluster.state, "--ledger", nobodys_database()]
    require(cofit(*words, check=False).returncode, "it runs on the embedded ledger")


@known_issue("a local cluster's settings have absolute paths")
def test_a_copy_of_a_local_cluster_leaves_the_original_alone(start, undo, tmp_path):
    cluster = start()
    cluster.down()
    before = ledger(cluster, "check", check=True).stdout
    copy = Cluster(cluster.data, shutil.copytree(cluster.state, tmp_path / "copy"))
    undo.callback(copy.close)
    if copy.run("local", "up", copy.data, "--state", copy.state, check=False).returncode == 0:
        finish(copy, *HEIGHT)
    require(ledger(cluster, "check").stdout == before, "the scan is in the original's ledger")


@known_issue("local up takes a cluster without nodes.toml for a new one")
def test_local_up_keeps_the_only_charter(start):
    cluster = start()
    cluster.down()
    charter = (cluster.state / "charter.toml").read_text()
    (cluster.state / "nodes.toml").unlink()
    cluster.run("local", "up", cluster.data, "--state", cluster.state, check=False)
    require((cluster.state / "charter.toml").read_text() == charter, "the charter is replaced")


@known_issue("a file that is missing from a pattern counts as a change, and not as an absence")
def test_a_store_is_kept_while_one_file_of_its_pattern_is_away(start, tmp_path):
    study = Study(tmp_path, snps(30) + snps(30, "2"), sites=3)
    study.write(own_genotypes="a")
    for name in "12":
        records = {v: calls for v, calls in study.calls().items() if v.chromosome == name}
        write_records(study.file(f"genotypes.chr{name}.vcf.gz"), study.ids(), records)
    cluster = start(study.data)
    amend(cluster.config("a-gateway"), files=[study.file("genotypes.chr*.vcf.gz")])
    restart(cluster, "a-gateway", "a-worker-1")
    finish(cluster, *MODEL.arguments())
    study.file("genotypes.chr1.vcf.gz").unlink()
    restart(cluster, "a-gateway", "a-worker-1")
    require(completes_soon(cluster, cluster.submit("--pheno", "y")), "the store was replaced")


def doctor_fails(cluster, name):
    return cofit("doctor", cluster.config(name), check=False).returncode != 0


@known_issue("doctor takes any listener for the node", strict=False)
def test_doctor_fails_for_a_gateway_whose_port_is_taken(start):
    cluster = start()
    cluster.kill("site01-gateway")
    host, port = settings_of(cluster.config("site01-gateway"))["listen"].split(":")
    with socket.create_server((host, int(port))):
        require(doctor_fails(cluster, "site01-gateway"), "doctor passes")


@known_issue("doctor cannot ask a node which settings it has read")
def test_doctor_says_that_edited_settings_need_a_restart(start):
    config = start().config("site01-gateway")
    amend(config, allowed_columns=["height"])
    require("restart" in cofit("doctor", config, check=False).stdout, "doctor asks for no restart")


@known_issue("doctor compares only the number of variants with the freeze", strict=False)
def test_doctor_fails_for_a_gateway_whose_genotypes_are_not_the_frozen_ones(start, tmp_path):
    study = Study(tmp_path, sites=3)
    cluster = start(study.write())
    cluster.kill("a-gateway")
    write_records(study.file("genotypes.vcf.gz"), study.ids(), study.calls("b"))
    cofit("import", "--gateway", cluster.config("a-gateway"))
    cluster.start("a-gateway")
    require(doctor_fails(cluster, "a-gateway"), "doctor passes")


@known_issue("doctor does not ask whether a synchronous replica is connected", strict=False)
def test_doctor_fails_for_a_ledger_that_cannot_commit(start, undo):
    server = undo.enter_context(Server())
    cluster = start(ledger=server.url())
    server.configure(synchronous_standby_names="absent")
    require(doctor_fails(cluster, COORDINATOR), "doctor passes")
