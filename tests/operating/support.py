import json
import os
import re
import signal
import socket
import time
import tomllib
from pathlib import Path

from e2e.cluster import cofit, until

ROOT = Path(__file__).parents[2]


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def config_of(cluster, name):
    return cluster.state / "config" / f"{name}.toml"


def settings_of(config):
    return tomllib.loads(config.read_text())


def amend(config, **settings):
    """Sets top-level settings, and those in tables that are there already."""
    text = config.read_text()
    for name, value in settings.items():
        line = f"{name} = {json.dumps(value, default=str)}"
        text, count = re.subn(f"(?m)^{name} = .*", lambda _: line, text)
        text = text if count else f"{line}\n{text}"
    config.write_text(text)


def restart(cluster, *names):
    for name in names:
        cluster.kill(name)
        cluster.start(name)


def names(cluster, *roles):
    return [node["name"] for node in cluster.nodes() if node["role"] in roles]


def log_of(cluster, name):
    return Path(cluster.node(name=name)["state_dir"], "node.log").read_text()


def doctor(config, **options):
    """The findings, by subject. Holds every run to the rules for remedies and exit codes."""
    done = cofit("doctor", config, "--json", check=False, **options)
    findings, by_subject = json.loads(done.stdout)["findings"], {}
    assert (done.returncode != 0) == any(found["level"] == "fail" for found in findings)
    for found in findings:
        assert bool(found["remedy"]) == (found["level"] != "ok"), found
        line = f"{found['level']}: {found['finding']} -> {found['remedy']}\n"
        by_subject[found["subject"]] = by_subject.get(found["subject"], "") + line
    return by_subject


def hold_midway(cluster, scan_id, worker):
    """Lets a paused worker run in short bursts until some rows are out, and leaves it paused."""
    pid = cluster.node(name=worker)["pid"]

    def burst():
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.03)
        os.kill(pid, signal.SIGSTOP)
        status = cluster.scan_status(scan_id)
        return status["published"] > 0 and status

    status = until(burst, "the first rows")
    assert status["state"] == "running" and status["published"] < status["variants"]
