"""Unpacks the stopped consortia that `make_consortia.py` has stored.

Each archive holds a fixture as `fixture.py` describes it, and also `audit`, which is one site's
audit log, and `backup`. A consortium on PostgreSQL has `ledger.sql` in place of `state/ledger`.
From 0.3.0 on, each scan's name is its request key, and `study.csv` is the table of a complete study.
"""

import json
import re
import tarfile
from contextlib import ExitStack, contextmanager

from faults.plain_postgres import Server

from .fixture import BUILDS, fixed_port_of, restore

ARCHIVES = sorted(BUILDS.glob("*/*.tar.xz"))
STUDY_OPTIONS = "--name paper --covar age --site-intercepts".split()


def name_of(archive):
    return f"{archive.parent.name}-{archive.name.removesuffix('.tar.xz')}"


@contextmanager
def stored_consortium(archive, scratch, trusted=True):
    """Gives the archive's cluster, not yet started, with `fixture`, `scans` and `postgres`."""
    fixture = scratch / "fixture"
    with tarfile.open(archive) as members:
        members.extractall(fixture)
    with ExitStack() as stack:
        stack.enter_context(fixed_port_of(fixture))
        cluster = restore(fixture, scratch, trusted=trusted)
        cluster.fixture, cluster.postgres = fixture, None
        cluster.scans = json.loads((fixture / "scans.json").read_text())
        if (dump := fixture / "ledger.sql").exists():
            cluster.postgres = stack.enter_context(Server())
            cluster.postgres.sql(dump.read_text())
            cluster.options["ledger"] = url = cluster.postgres.url()
            for path in cluster.state.rglob("*.toml"):
                path.write_text(re.sub(r'postgres://[^"]+', url, path.read_text()))
        yield cluster
