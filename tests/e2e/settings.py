"""The settings files of a local cluster's nodes, read and changed as an operator would."""

import json
import re
import tomllib

from .cluster import audit_files, until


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


def give_room_for_32_scans(cluster, site="site01"):
    """Restarts one of a site's workers with so little memory that just 32 scans have slots."""

    def last_report():
        logs = audit_files(cluster.node(name=f"{site}-gateway")["state_dir"])
        text = "".join(log.read_text() for log in logs)
        return re.findall(r"sent its room for scans: (\d+)", text)[-1]

    people = len((cluster.data / "sites" / site / "phenotypes.tsv").read_text().splitlines())
    worker = f"{site}-worker-1"
    amend(cluster.config(worker), memory_mb=round(125 + 0.012 * people))
    cluster.kill(worker)
    cluster.start(worker)
    until(lambda: last_report() == "32", "the site to report its room")
