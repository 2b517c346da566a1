"""`doctor` fails for a node that cannot work."""

import socket

from e2e.cluster import cofit
from e2e.settings import amend, settings_of
from faults.plain_postgres import Server

from .marker import known_issue, require
from .study import Study, write_records
from .support import COORDINATOR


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
