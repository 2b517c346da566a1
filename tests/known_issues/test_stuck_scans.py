"""With every node up, a scan completes: after upkeep, and whatever other analysts submit."""

import shutil
from pathlib import Path

import numpy as np
from e2e.cluster import SMALL_GROUPS, synth, until
from e2e.settings import amend, settings_of
from operating.support import restart

from .marker import known_issue, require
from .study import Study, write_records
from .support import (
    COORDINATOR,
    DISEASE,
    HEIGHT,
    WORKER,
    amend_charter,
    completes_soon,
    disk,
    finish,
    kill,
    own_charter,
    part_done,
    soon,
    start_nodes,
    state,
)

GATEWAY = "site01-gateway"


def require_completes(cluster, scan):
    is_complete = completes_soon(cluster, scan)
    require(is_complete, "the scan is {state}: {reason}".format(**cluster.scan_status(scan)))


@known_issue("a store is repaired only at the request of a worker that could open it")
def test_a_damaged_store_is_imported_again_although_the_worker_restarts(start):
    cluster = start()
    cluster.kill(WORKER)
    index = disk(cluster, GATEWAY) / "store/index"
    damaged = bytearray(index.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    index.write_bytes(damaged)
    cluster.start(WORKER)
    require_completes(cluster, cluster.submit(*HEIGHT))


@known_issue("a gateway keeps the first store that a worker offers, frozen or not", strict=False)
def test_a_worker_with_older_files_does_not_take_a_site_over(start, tmp_path):
    study = Study(tmp_path, sites=3)
    cluster, good, stale = start(study.write(), workers=2), "a-worker-1", "a-worker-2"
    older = write_records(tmp_path / "older.vcf.gz", study.ids(), study.calls("b"))
    kill(cluster, "a-gateway", good, stale)
    settings = cluster.config("a-gateway")
    settings.write_text(settings.read_text().split("[genotypes]")[0])
    for worker, file in {good: study.file("genotypes.vcf.gz"), stale: older}.items():
        amend(settings := cluster.config(worker), store=tmp_path / worker)
        source = f'files = ["{file}"]\nvariants = "{cluster.state}/variants.tsv"\n'
        settings.write_text(f"{settings.read_text()}\n[genotypes]\n{source}")
    start_nodes(cluster, "a-gateway", stale)
    cluster.outcome(cluster.submit("--pheno", "y", "--site-timeout", "3s"))
    cluster.start(good)
    require_completes(cluster, cluster.submit("--pheno", "y"))


@known_issue(
    "each site uses its own list of registered covariates, and a mismatch is final", strict=False
)
def test_a_scan_waits_for_a_site_that_has_yet_to_accept_a_registered_covariate(start):
    cluster = start(rules=SMALL_GROUPS)
    behind = own_charter(cluster, GATEWAY)
    amend_charter(cluster, "add", "--register", "age")
    restart(cluster, "site02-gateway", "site03-gateway", COORDINATOR)
    scan = cluster.submit(*HEIGHT, "--covar", "age")
    soon(lambda: state(cluster, scan) not in ("queued", "running"))
    shutil.copy(cluster.state / "charter.toml", behind)
    status = cluster.outcome(scan)
    require(status["state"] == "complete", status["reason"])


@known_issue("a rotating gateway has its earlier key only in memory")
def test_a_gateway_may_restart_before_every_site_has_accepted_its_new_key(start, tmp_path):
    cluster = start()
    own_charter(cluster, "site03-gateway")
    key, new = Path(settings_of(cluster.config(GATEWAY))["key"]), tmp_path / "next.key"
    public = cluster.run("key", "rotate", key, new).stdout.strip()
    amend_charter(cluster, "rotate", f"--site=site01,{public}")
    new.replace(key)
    finish(cluster, *HEIGHT)
    amend(cluster.config(WORKER), gateway_key=public)
    restart(cluster, GATEWAY, WORKER)
    require_completes(cluster, cluster.submit(*DISEASE))


@known_issue("a look-up needs one of the 32 slots of its analyst's long scans", strict=False)
def test_a_look_up_does_not_wait_for_32_long_scans(start_rig):
    rig = start_rig(variants=60_000)
    cluster = rig.cluster
    with rig.throttled(WORKER, share=0.1):
        long = [cluster.submit(*DISEASE, "--covar", "age,sex,PC1-PC9") for _ in range(32)]
        until(lambda: state(cluster, long[-1]) != "queued", "the long scans to start")
        look_up = cluster.submit(*HEIGHT, "--chr", "22")
        require(soon(lambda: state(cluster, look_up) != "queued"), "the look-up stays queued")


@known_issue(
    "a cancel makes the gateways forget what the genome-wide checks have seen", strict=False
)
def test_a_cancelled_and_resumed_scan_still_checks_the_sites(start, tmp_path):
    error = {"site-error": "site02:ambiguous-strand"}
    cluster = start(synth(tmp_path / "data", sites=6, people=3000, variants=20_000, **error))
    with part_done(cluster, *HEIGHT, "--covar", "age,sex", "--site-intercepts") as scan:
        cluster.run("scan", "cancel", scan)
    cluster.run("scan", "resume", scan)
    status = cluster.outcome(scan)
    assert status["state"] == "complete"
    require(any("site02" in notice for notice in status["notices"]), status["notices"])


@known_issue("people who are separated at one site make two scans differ at that site")
def test_a_site_covariate_that_separates_people_does_not_hold_a_scan(start, tmp_path):
    study = Study(tmp_path)
    study.table["y"] = (study.table.y > 1) * 1
    is_small = (study.table.index < 30) & (study.table.y == 0)
    study.table["batch"] = np.where(is_small, "small", "large")
    cluster = start(study.write(), SMALL_GROUPS)
    finish(cluster, "--pheno", "y", "--site-intercepts")
    status = cluster.outcome(cluster.submit("--pheno", "y", "--site-cat-covar", "batch"))
    require(status["state"] == "complete", status["reason"])


@known_issue("a record that the ledger lacks has no copy to be read back from", strict=False)
def test_a_damaged_record_of_an_unfinished_admission_does_not_stop_a_site(start):
    cluster = start(rules=SMALL_GROUPS)
    finish(cluster, *HEIGHT)
    history = Path(settings_of(cluster.config(GATEWAY))["history_dir"])
    record = next(history.rglob("*.record"))
    cluster.kill(GATEWAY)
    # What a crash during an admission leaves, once its content is lost.
    record.with_stem("0" * len(record.stem)).write_bytes(bytes(record.stat().st_size))
    cluster.start(GATEWAY)
    require_completes(cluster, cluster.submit(*DISEASE))
