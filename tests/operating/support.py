import json
import os
import signal
import socket
import time
from pathlib import Path

from e2e.cluster import cofit, until

ROOT = Path(__file__).parents[2]


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def restart(cluster, *names):
    for name in names:
        cluster.kill(name)
        cluster.start(name)


def names(cluster, *roles):
    return [node["name"] for node in cluster.nodes() if node["role"] in roles]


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
