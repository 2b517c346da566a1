"""Gateways and analysts dial out through a real proxy, in a consortium set up by `site init`.

Only the proxy can resolve the coordinator's name, so whatever reaches it has used the proxy.
"""

import json
import os
import subprocess
from contextlib import ExitStack

import pytest
from e2e.cluster import COFIT, Cluster, cofit, synth, until
from e2e.cohorts import restore_ref
from e2e.consumers import programs
from e2e.ports import free_port
from e2e.settings import amend
from oracle import Data, Scan, compare

from .support import ROOT, doctor
from .tinyproxy import PASSWORD, Tinyproxy, resolving

HUB, GATEWAY = "hub.cofit.test", "gateway.cofit.test"
MODEL = ("--pheno", "disease", "--covar", "age,sex", "--site-intercepts")


class ProxiedConsortium(Cluster):
    """Every node and the analyst have `HTTPS_PROXY` in their environment."""

    def up(self):
        self.state.mkdir()
        self.stack, port = ExitStack(), free_port()
        self.proxy = Tinyproxy(self.state, resolving(self.state, HUB), [port])
        self.proxy.start()
        self.stack.callback(self.proxy.kill)
        inherited = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        self.env = {**inherited, **resolving(self.state, GATEWAY), "HTTPS_PROXY": self.proxy.url}
        self.env["COFIT_PAUSE_POINTS"] = str(self.state / "pause-points")
        self.sites = sorted((self.data / "sites").iterdir())

        hub, ada = (self.run("key", "new", f"{n}.key").stdout.strip() for n in ("hub", "ada"))
        members = ["--coordinator", f"hub,{hub},{HUB}:{port}", "--analyst", f"ada,{ada}"]
        for site in self.sites:
            listen = f"{GATEWAY}:{free_port()}"
            self.run("site", "init", "--allow-all", "geno*.pgen", "--listen", listen, cwd=site)
            members += ["--site", f"{site.name},{(site / 'site.pub').read_text().strip()},3000"]
        self.run("charter", "init", "--name", "proxied", "--policy", "standard", *members)
        lists = [site / "our-variants.tsv" for site in self.sites]
        self.run("variants", "union", *lists, "--out", "variants.tsv")
        self.profile.write_text('charter = "charter.toml"\nkey = "ada.key"\n')
        settings = {"charter": "charter.toml", "key": "hub.key", "ledger": "ledger"}
        (self.state / "coordinator.toml").touch()
        amend(self.state / "coordinator.toml", listen=f"127.0.0.1:{port}", **settings)

        self.launch(self.state, "coordinator")
        for site in self.sites:
            for name in ("charter.toml", "variants.tsv"):
                (site / name).write_bytes((self.state / name).read_bytes())
            self.launch(site, "gateway")
            self.launch(site, "worker")
        is_ready = lambda: self.doctor().get("site", "").count("ok: ") == len(self.sites)
        until(is_ready, "the sites")
        self.run("freeze", "--variants", "variants.tsv")

    def launch(self, folder, role):
        command = [COFIT, role, "--config", f"{role}.toml", "--threads", "1"]
        with (folder / f"{role}.log").open("w") as log:
            process = subprocess.Popen(command, cwd=folder, env=self.env, stderr=log)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)

    def close(self):
        self.stack.close()

    def run(self, *words, check=True, cwd=None, **variables):
        env = {**self.env, "COFIT_PROFILE": str(self.profile), **variables}
        return cofit(*words, check=check, cwd=cwd or self.state, env=env)

    def doctor(self, config=None, **variables):
        return doctor(config or self.profile, env={**self.env, **variables})


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    folder = tmp_path_factory.mktemp("proxy")
    data = synth(folder / "data", sites=3, people=9000, variants=12000)
    restore_ref(data / "sites/site02/genotypes", data / "variants.tsv")
    with ProxiedConsortium(data, folder / "state") as consortium:
        yield consortium


def test_a_scan_outlives_a_restart_of_the_proxy(consortium):
    site = consortium.sites[0]
    with consortium.only_one("batch"):
        scan = consortium.submit(*MODEL)
        until(lambda: consortium.scan_status(scan)["published"], "the first rows")
        consortium.proxy.kill()
    until(lambda: "through the proxy" in (site / "gateway.log").read_text(), "a failed dial")
    assert "that it is running" in consortium.doctor()["proxy"]
    consortium.proxy.start()
    consortium.wait(scan)

    model = Scan("disease", ["age", "sex"], site_intercepts=True, min_carriers=20)
    compare(Data(consortium.data), model, consortium.results(scan)).require()
    assert consortium.proxy.requested_hosts() == {HUB}, "links inside a site are direct"
    assert PASSWORD not in (site / "gateway.log").read_text()


def test_the_python_package_uses_the_proxy(consortium):
    env = {**consortium.env, "COFIT_BIN": str(COFIT), "PYTHONPATH": str(ROOT / "python/src")}
    code = (
        "import cofit, sys; print(*(trait.name for trait in cofit.connect(sys.argv[1]).traits()))"
    )
    python = [programs("analyst") / "python", "-c", code, consortium.profile]
    assert "disease" in subprocess.check_output(python, env=env, text=True).split()


def test_the_doctor_names_the_proxy_and_its_answer(consortium, tmp_path):
    gateway, url = consortium.sites[0] / "gateway.toml", consortium.proxy.url
    found = consortium.doctor(gateway)
    assert found["proxy"].startswith("ok: the proxy 127.0.0.1:") and "HTTPS_PROXY" in found["proxy"]
    assert "proxy" not in consortium.doctor(gateway.with_name("worker.toml"))

    strict = Tinyproxy(tmp_path, {}, allowed_ports=[443])
    strict.start()
    try:
        for wrong, words in [
            (f"127.0.0.1:{consortium.proxy.port}", "407 Proxy Authentication Required"),
            (url.replace(PASSWORD, f"{PASSWORD}s"), "USER:PASSWORD"),
            (url.replace("http:", "socks5:"), "its URL cannot be used"),
            (strict.url, "allow CONNECT to this host and port"),
        ]:
            finding = consortium.doctor(gateway, HTTPS_PROXY=wrong)["proxy"]
            error = consortium.run("scan", "list", check=False, HTTPS_PROXY=wrong).stderr
            assert finding.startswith("fail: ") and words in finding and words in error
            assert PASSWORD not in finding + error
    finally:
        strict.kill()


def test_the_environment_can_be_overridden(consortium):
    dead = {"HTTPS_PROXY": f"http://127.0.0.1:{free_port()}"}
    can_resolve = resolving(consortium.state, HUB)
    profile = consortium.state / "other.toml"
    profile.write_text(consortium.profile.read_text())

    def connects(**variables):
        return consortium.doctor(profile, **variables).get("coordinator", "").startswith("ok: ")

    assert not connects(**dead, **can_resolve)
    assert connects(**dead, **can_resolve, NO_PROXY="localhost,.cofit.test")
    assert connects(HTTPS_PROXY="", https_proxy=consortium.proxy.url)
    for setting, variables in [("none", can_resolve), (consortium.proxy.url, {})]:
        amend(profile, proxy=setting)
        assert connects(**dead, **variables)
        listed = consortium.run("scan", "list", "--json", "--profile", profile, **dead, **variables)
        assert "scans" in json.loads(listed.stdout)
