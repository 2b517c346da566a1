"""Metrics and logs tell how the work goes, and nothing about a person."""

import json
import re
import socket
import subprocess
import urllib.request
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from e2e.cluster import COFIT, HANG_TIMEOUT_S, NO_ADMISSION, Cluster, cofit, synth, until
from e2e.ports import free_port
from e2e.settings import amend
from prometheus_client.parser import text_string_to_metric_families

from .support import ROOT, is_listening, names

VARIANTS = 1000
# Every id, every age and one word in a column of numbers hold one of these.
PLANTED = re.compile(r"PLANTED|7319[.,e]?5813|7\.3195813")


def plant(data):
    for site in (data / "sites").iterdir():
        for path in (site / "genotypes.psam", site / "phenotypes.tsv"):
            path.write_text(re.sub(r"(?m)^s(\d+)p", r"PLANTED\1_", path.read_text()))
        header, *rows = (line.split("\t") for line in path.read_text().splitlines())
        for number, row in enumerate(rows):
            row[header.index("age")] = f"7319.5813{number % 47:03}"
        rows[5][header.index("bmi")] = "PLANTED"
        path.write_text("".join("\t".join(row) + "\n" for row in [header, *rows]))


def scrape(port):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://127.0.0.1:{port}/metrics", timeout=HANG_TIMEOUT_S) as response:
        return response.read().decode()


def samples(port):
    families = text_string_to_metric_families(scrape(port))
    return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """A consortium with metrics and JSON logs, which has been through good scans and bad."""
    folder = tmp_path_factory.mktemp("monitoring")
    plant(synth(folder / "data", sites=3, people=900, variants=VARIANTS))
    with (
        Cluster(folder / "data", folder / "state", NO_ADMISSION, workers=1) as cluster,
        ExitStack() as stack,
    ):
        nodes, ports, processes = cluster.nodes(), {}, {}
        cluster.down()
        withdrawn = folder / "withdrawn.txt"
        withdrawn.write_text("PLANTED1_9\nPLANTED_NOBODY\n")
        amend(cluster.config("site01-gateway"), withdrawn=withdrawn)
        for name, role in ((node["name"], node["role"]) for node in nodes):
            ports[name] = free_port()
            amend(cluster.config(name), metrics=f"127.0.0.1:{ports[name]}")
            command = [COFIT, role, "--config", cluster.config(name), "--log-json"]
            with (folder / f"{name}.log").open("w") as log:
                processes[name] = stack.enter_context(subprocess.Popen(command, stderr=log))
            stack.callback(processes[name].kill)
        until(lambda: all(map(is_listening, ports.values())), "the nodes")

        first = cluster.submit("--pheno", "disease", "--covar", "age")
        until(lambda: "in doubt" in (cluster.scan_status(first)["reason"] or ""), "the doubt")
        doubt = cluster.scan_status(first)["reason"]
        doubt += cofit("doctor", cluster.config("site01-gateway"), check=False).stdout
        settings = ["--gateway", cluster.config("site01-gateway")]
        cofit("withdrawals", "confirm", *settings, "PLANTED_NOBODY")
        said = [doubt + cluster.wait(first).stderr]
        said.append(cluster.wait(cluster.submit("--pheno", "bmi"), check=False).stderr)
        table = cluster.data / "sites/site02/phenotypes.tsv"
        table.write_text(table.read_text() + table.read_text().splitlines()[3] + "\n")
        said.append(cluster.wait(cluster.submit("--pheno", "height"), check=False).stderr)
        assert "not a finite number" in said[1] and "duplicate IID" in said[2]
        for name in names(cluster, "gateway"):
            said.append(cofit("doctor", cluster.config(name), check=False).stdout)
        yield SimpleNamespace(folder=folder, ports=ports, processes=processes, said=said)


def test_the_metrics_count_the_work(run):
    hub, gateway = samples(run.ports["coordinator-1"]), samples(run.ports["site01-gateway"])
    assert hub["cofit_published_variants_total",] == VARIANTS
    assert (hub["cofit_scans", "complete"], hub["cofit_scans", "failed"]) == (1, 2)
    assert hub["cofit_ledger_ok",] == hub["cofit_site_worker_threads", "site01"] == 1
    assert (
        0 < gateway["cofit_upload_bytes_total",] < hub["cofit_site_received_bytes_total", "site01"]
    )
    assert gateway["cofit_link_up", "coordinator-1"] == gateway["cofit_workers",] == 1
    assert (
        samples(run.ports["site01-worker-1"])["cofit_worker_requests_total", "done"]
        >= VARIANTS / 128
    )

    page = (ROOT / "docs/monitoring.md").read_text()
    assert not {
        name for port in run.ports.values() for name, *_ in samples(port) if f"`{name}`" not in page
    }
    for port in run.ports.values():
        assert all(family.documentation for family in text_string_to_metric_families(scrape(port)))


def test_no_planted_id_or_value_is_in_logs_or_metrics(run):
    logs = [path.read_text() for path in run.folder.rglob("*.log")]
    assert any("masked words" in log for log in logs), "the audit logs are among them"
    for text in [*logs, *run.said, *map(scrape, run.ports.values())]:
        assert not PLANTED.search(text), text
    # The search would find them: as the file has them, and as a program prints a number.
    assert len(PLANTED.findall((run.folder / "data/sites/site01/phenotypes.tsv").read_text())) > 600
    assert all(PLANTED.search(form % 7319.5813042) for form in ("%r", "%.9e", "%.5f"))


def test_every_log_line_is_json(run):
    for name in run.ports:
        lines = [json.loads(line) for line in (run.folder / f"{name}.log").read_text().splitlines()]
        assert lines and all(
            line["timestamp"] and line["level"] and line["fields"]["message"] for line in lines
        )


def test_a_silent_or_endless_client_does_not_block_the_metrics(run):
    address = ("127.0.0.1", run.ports["site01-gateway"])
    with ExitStack() as sockets:
        # Served one after another, these would take longer than any test waits.
        for _ in range(500):
            last = sockets.enter_context(socket.create_connection(address))
        last.sendall(b"x" * 20000)
        assert "cofit_info" in scrape(address[1])


def test_a_lost_gateway_shows_at_both_ends(run):
    gateway = run.processes["site03-gateway"]
    gateway.kill()
    until(lambda: samples(run.ports["coordinator-1"])["cofit_site_ready", "site03"] == 0, "the hub")
    until(
        lambda: samples(run.ports["site03-worker-1"])["cofit_link_up", "gateway"] == 0, "the worker"
    )
    run.ports.pop("site03-gateway")


def test_the_log_level_can_be_set(run):
    """A second worker logs that it has joined, unless only warnings are wanted."""
    config = run.folder / "state/config/site01-worker-1.toml"
    amend(config, metrics=f"127.0.0.1:{free_port()}")
    command = [COFIT, "worker", "--config", config, "--log-level", "warn"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as worker:
        try:
            gateway = run.ports["site01-gateway"]
            until(lambda: samples(gateway)["cofit_workers",] == 2, "the worker to join")
        finally:
            worker.kill()
        assert worker.stderr.read() == ""
    assert "joined the gateway" in (run.folder / "site01-worker-1.log").read_text()
