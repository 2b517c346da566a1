"""`cofit doctor` finds each planted mistake, and leaves a running consortium alone."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, synth, until
from e2e.ports import free_port
from e2e.settings import amend, settings_of

from .support import doctor
from .test_file_access import without

GATEWAY, WORKER, COORDINATOR = "site01-gateway", "site01-worker-1", "coordinator-1"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("doctor")
    synth(folder / "data", sites=3, people=600, variants=300)
    with Cluster(folder / "data", folder / "state", NO_ADMISSION, workers=1) as cluster:
        yield cluster


@pytest.fixture
def examine(cluster, tmp_path):
    """Runs the doctor on a copy of a node's settings, with some changed."""

    def examine(node, **settings):
        copy = Path(shutil.copy(cluster.config(node), tmp_path))
        amend(copy, **settings)
        return doctor(copy)

    return examine


def says(finding, level, *phrases):
    lines = [line for line in finding.split("\n") if line.startswith(level)]
    return lines and all(phrase in finding for phrase in phrases)


def test_a_healthy_consortium_has_no_findings_and_keeps_its_links(cluster):
    for config in [
        cluster.profile,
        *(cluster.config(node["name"]) for node in cluster.nodes()),
    ]:
        # A busy machine can make a site seem silent for a moment.
        until(lambda: "warn" not in doctor(config).get("site", ""), "the sites to be ready")
        findings = doctor(config)
        assert not any("fail:" in finding for finding in findings.values()), findings
        assert all(
            "warn:" not in text or subject == "site" or "free" in text
            for subject, text in findings.items()
        )
    assert "site02" not in doctor(cluster.config(GATEWAY))["site"]
    assert cluster.log(GATEWAY).count("connected") == 1
    assert "lost its link" not in cluster.log(COORDINATOR)


def test_settings(examine, tmp_path):
    assert says(examine(GATEWAY, phenotype="x")["settings"], "fail", "unknown field `phenotype`")
    assert says(doctor(tmp_path / "none.toml")["settings"], "fail", "none.toml")
    assert says(examine(GATEWAY, worker_keys=[])["worker_keys"], "fail")
    assert says(examine(COORDINATOR, listen="7400")["listen"], "fail", "0.0.0.0:PORT")
    assert says(examine(WORKER, threads=9999)["threads"], "warn")


def test_a_secret_is_not_echoed(cluster):
    key = Path(settings_of(cluster.profile)["key"])
    secret = key.read_text().split()[0].partition(":")[2]
    for words in [("doctor",), ("charter", "check"), ("gateway", "--config")]:
        done = cofit(*words, key, check=False)
        assert "line 1" in done.stdout + done.stderr and secret not in done.stdout + done.stderr


def test_keys(cluster, examine, tmp_path):
    key = tmp_path / "new.key"
    assert says(examine(GATEWAY, key=key)["key"], "fail", "cofit key new")
    public = cofit("key", "new", key).stdout.strip()
    key.chmod(0o644)
    findings = examine(GATEWAY, key=key)
    assert says(findings["key"], "warn", "chmod 600", public)
    assert says(findings["charter"], "fail", "no site")
    assert says(examine(WORKER, key=key)["gateway"], "fail", "worker_keys")
    assert says(examine(WORKER, gateway_key=public)["gateway"], "fail", "gateway_key")


def test_connections(cluster, examine, tmp_path):
    text, other = (cluster.state / "charter.toml").read_text(), tmp_path / "charter.toml"
    other.write_text(text.replace("min_carriers = 20", "min_carriers = 6"))
    assert says(examine(GATEWAY, charter=other)["coordinator"], "fail", "cofit charter check")
    nobody = f"127.0.0.1:{free_port()}"
    other.write_text(text.replace(settings_of(cluster.config(COORDINATOR))["listen"], nobody))
    assert says(examine(GATEWAY, charter=other)["coordinator"], "fail", nobody, "start the")
    assert says(examine(WORKER, gateway=nobody)["gateway"], "fail", "start the gateway")


@pytest.mark.parametrize("offset, way", [("+90", "ahead of"), ("-90", "behind")])
def test_a_wrong_clock(cluster, offset, way):
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    env = {"LD_PRELOAD": str(library), "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    assert says(doctor(cluster.profile, env=env)["clock"], "warn", way, "NTP")


def test_phenotypes_of_other_people(cluster, examine, tmp_path):
    text, table = (cluster.data / "sites/site01/phenotypes.tsv").read_text(), tmp_path / "p.tsv"
    table.write_text(text.replace("\ns1p", "\nFAM_s1p"))
    findings = examine(GATEWAY, phenotypes=table, allowed_columns=["age", "Height"])
    assert says(findings["people"], "fail", "0 of") and "s1p" not in str(findings)
    assert says(findings["allowed_columns"], "warn", "no Height")
    table.write_text(text.replace("\ns1p1", "\ns1p01"))
    assert says(examine(GATEWAY, phenotypes=table)["people"], "warn", "leading zeros")
    table.write_text(text.replace("IID", "ID"))
    assert says(examine(GATEWAY, phenotypes=table)["phenotypes"], "fail", "IID")


def test_withdrawals_that_would_not_work(examine, tmp_path):
    withdrawn = tmp_path / "withdrawn.txt"
    assert says(examine(GATEWAY, withdrawn=withdrawn)["withdrawn"], "fail", "empty")
    withdrawn.write_text("s1p1\nS1P2\n")
    assert says(examine(GATEWAY, withdrawn=withdrawn)["withdrawn"], "fail", "line 2 has an id")
    withdrawn.write_text("s1p1 s1p2\n")
    assert says(examine(GATEWAY, withdrawn=withdrawn)["withdrawn"], "warn", "several people")


def test_stores(cluster, examine, tmp_path):
    store = tmp_path / "store"
    assert says(examine(GATEWAY, store=store)["store"], "warn", "cofit import")
    assert says(examine(WORKER, store=store)["store"], "fail", "shares")
    assert says(
        examine(GATEWAY, store=store, files=["none.pgen"])["genotypes"], "fail", "none.pgen"
    )
    assert not store.exists()

    shutil.copytree(settings_of(cluster.config(WORKER))["store"], store)
    assert says(examine(GATEWAY, store=store, files=["none.pgen"])["genotypes"], "warn", "repair")
    largest = max(store.rglob("*"), key=lambda path: path.stat().st_size)
    with largest.open("r+b") as file:
        file.seek(largest.stat().st_size // 2)
        file.write(b"damage" * 10)
    assert says(examine(WORKER, store=store)["store"], "fail", "disk")


def test_disks(cluster, examine, tmp_path):
    findings = examine(GATEWAY, state_dir="/dev/null/state", history_dir="/dev/null/state/archive")
    assert says(findings["state_dir"], "fail", "cannot write")
    assert says(findings["history_dir"], "warn", "back it up")
    assert says(examine(COORDINATOR, ledger=tmp_path / "new")["ledger"], "warn", "restore")
    assert not (tmp_path / "new").exists()


def test_a_disk_that_is_too_small(cluster, tmp_path):
    small = tmp_path / "small"
    small.mkdir()
    config = Path(shutil.copy(cluster.config(GATEWAY), tmp_path))
    amend(config, history_dir=small)
    mount = f'mount -t tmpfs -o size=1m none {small} && exec "$@"'
    words = ["--map-root-user"] * (os.geteuid() != 0) + ["--mount", "sh", "-c", mount, "sh"]
    if subprocess.run(["unshare", *words, "true"]).returncode:
        pytest.skip("this needs the right to mount a small disk")
    done = cofit(*words, COFIT, "doctor", config, program="unshare")
    assert "free disk space until there is 2.00 GB, or change `history_dir`" in done.stdout


def test_a_consortium_that_imputes(tmp_path):
    size = ["--sites=3", "--people=900", "--variants=1500"]
    cofit("synth", "--out", tmp_path / "data", *size, "--arrays")
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        gateway = cluster.config("site03-gateway")
        for config in (gateway, cluster.config("custodian")):
            assert "fail:" not in str(doctor(config))
        cluster.kill("custodian")
        assert says(doctor(gateway)["custodian"], "fail", "start the custodian")

        config = cluster.config("custodian")
        settings = settings_of(config)
        (Path(settings["state_dir"]) / "model").unlink()
        released = sorted(Path(settings["release_log"]).iterdir())
        assert says(doctor(config).get("model", ""), "ok", "will build")
        amend(config, min_pool=settings["min_pool"] + 1)
        assert says(doctor(config)["model"], "fail", "min_pool")
        assert sorted(Path(settings["release_log"]).iterdir()) == released


def test_a_worker_with_another_sites_store(cluster, examine):
    foreign = settings_of(cluster.config("site02-worker-1"))["store"]
    assert says(examine(WORKER, store=foreign)["gateway"], "fail", "other samples")


def test_a_pid_file_can_be_used_in_a_path(cluster):
    script = 'test -d "/proc/$(cat "$0")"'
    subprocess.run(["sh", "-c", script, cluster.state / "run" / f"{GATEWAY}.pid"], check=True)


def test_an_edition_that_the_running_coordinator_has_not_taken(cluster, examine, tmp_path):
    file = shutil.copy(cluster.state / "charter.toml", tmp_path / "charter.toml")
    key = cofit("key", "new", tmp_path / "ben.key").stdout.strip()
    cofit("charter", "add", file, "--analyst", f"ben,{key}")
    assert "has not taken this edition" in examine(COORDINATOR, charter=file)["charter"]


def test_a_folder_of_consents_that_the_gateway_cannot_write(cluster, tmp_path):
    # Root can write anywhere unless it gives up that right.
    as_user = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
    (tmp_path / "history/consent").mkdir(0o555, parents=True)
    if subprocess.run([*as_user, "test", "!", "-w", tmp_path / "history/consent"]).returncode:
        pytest.skip("root may not give up its right to write anywhere here")
    config = Path(shutil.copy(cluster.config(GATEWAY), tmp_path))
    amend(config, history_dir=tmp_path / "history")
    done = subprocess.run([*as_user, COFIT, "doctor", config], capture_output=True, text=True)
    assert done.returncode and f"chown -R USER {tmp_path}/history/consent" in done.stdout


@pytest.mark.parametrize(
    "node, setting, path",
    [
        (GATEWAY, "history_dir", "checks/records"),
        (GATEWAY, "state_dir", "audit"),
        (GATEWAY, "state_dir", "columns"),
        (COORDINATOR, "ledger", "ledger.sqlite"),
    ],
)
def test_what_another_user_has_put_back(cluster, tmp_path, node, setting, path):
    as_user, folder = without("dac_override"), tmp_path / "restored"
    config = Path(shutil.copy(cluster.config(node), tmp_path))
    if setting == "ledger":
        ledger = settings_of(config)["ledger"]
        cofit("ledger", "backup", folder, "--ledger", ledger)
    else:
        (folder / path).mkdir(parents=True)
    amend(config, **{setting: folder})
    for mode, is_wrong in [(0o755, False), (0o555, True)]:
        (folder / path).chmod(mode)
        done = subprocess.run([*as_user, COFIT, "doctor", config], capture_output=True, text=True)
        assert (f"chown -R USER {folder}" in done.stdout) == is_wrong, done.stdout
    assert done.returncode


@pytest.mark.parametrize(
    "path, level",
    [
        ("audit.end", "fail"),
        ("audit.open", "fail"),
        ("audit/2020-01-02.log", "fail"),
        ("audit/2020-01-01.log", None),
        ("requests/note", "warn"),
    ],
)
def test_only_what_stops_a_gateway_is_a_failure(cluster, tmp_path, path, level):
    without("dac_override")
    rights = "--bounding-set=-dac_override,-dac_read_search"
    as_user, folder = ["setpriv", rights] if os.geteuid() == 0 else [], tmp_path / "restored"
    logs = ("audit.end", "audit.open", "audit/2020-01-01.log", "audit/2020-01-02.log")
    for name in (*logs, "requests/note"):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).touch(0 if name == path else 0o644)
    config = Path(shutil.copy(cluster.config(GATEWAY), tmp_path))
    amend(config, state_dir=folder)
    done = subprocess.run([*as_user, COFIT, "doctor", config, "--json"], capture_output=True)
    findings = json.loads(done.stdout)["findings"]
    unusable = [it for it in findings if "chown" in str(it["remedy"])]
    found = {it["remedy"].split()[-1]: it["level"] for it in unusable}
    assert found == ({str(folder / path.partition("/")[0]): level} if level else {})


def test_site_init_makes_the_operator_choose_the_columns(cluster, tmp_path):
    site = cluster.data / "sites/site01"
    init = "site", "init", site / "genotypes.pgen", "--phenotypes", site / "phenotypes.tsv"
    refused = cofit(*init, cwd=tmp_path, check=False)
    assert "--allow A,B,C, or --allow-all" in refused.stderr and not list(tmp_path.iterdir())
    for choice, columns in [(["--allow", "age,PC1-PC2"], "age PC1 PC2"), (["--allow-all"], "*")]:
        (tmp_path / "gateway.toml").unlink(missing_ok=True)
        cofit(*init, *choice, cwd=tmp_path)
        assert settings_of(tmp_path / "gateway.toml")["allowed_columns"] == columns.split()
    earlier = cluster.config(GATEWAY).read_text().replace('allowed_columns = ["*"]', "")
    (tmp_path / "earlier.toml").write_text(earlier)
    assert says(doctor(tmp_path / "earlier.toml")["allowed_columns"], "warn", "every column")


def test_a_password_is_not_shown_as_part_of_a_directorys_name(examine):
    findings = examine(COORDINATOR, ledger="host=127.0.0.1 password=Xk3")
    assert says(findings["ledger"], "fail", "postgres://USER") and "Xk3" not in str(findings)
