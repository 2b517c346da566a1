import json
import socket
from pathlib import Path

from e2e.cluster import cofit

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
