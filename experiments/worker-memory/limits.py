"""Tries two ways to hold the largest site's worker to 1 GB in the week, and prints what each costs."""

import os
import shutil
import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

sys.path[:0] = [str(Path(__file__).parents[2] / name) for name in ("bench", "tests")]

from e2e.cluster import Cluster, synth
from e2e.settings import amend
from marginal import submit
from meter import Meter
from week_start import SITES
from workloads import week, with_own_components

# Each has the worker's environment and settings.
WAYS = {
    "default": ({}, {}),
    "memory returned at once": ({"MIMALLOC_PURGE_DELAY": "0"}, {}),
    "memory_mb = 1000": ({}, {"memory_mb": 1000}),
}

with tempfile.TemporaryDirectory() as folder:
    data, state = (
        synth(Path(folder, "data"), preset="borealis", variants=1536),
        Path(folder, "state"),
    )
    for site in (data / "sites").iterdir():
        if site.name not in SITES:
            shutil.rmtree(site)
    for way, (environment, settings) in [*WAYS.items()] * 3:
        with Cluster(data, state, timeout=None) as cluster:
            name = cluster.node(role="worker", site="site01")["name"]
            amend(cluster.config(name), **settings)
            cluster.kill(name)
            with patch.dict(os.environ, environment):
                cluster.start(name)
            with Meter([cluster.node(name=name)]) as meter:
                for scan in submit(cluster, [with_own_components(it, "borealis") for it in week()]):
                    cluster.wait(scan)
        shutil.rmtree(state)
        cpu, peak = meter.cpu["worker"], meter.peak["worker"] / 1e6
        print(f"{way}: {cpu:.1f} CPU seconds, {peak:.0f} MB", flush=True)
