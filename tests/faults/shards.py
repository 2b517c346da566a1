"""A local cluster in which one site's workers keep shards, and whose gateway serves metrics."""

import json
import signal
import time
import urllib.request
from contextlib import ExitStack, contextmanager

from e2e.cluster import HANG_TIMEOUT_S, until
from e2e.ports import free_port
from e2e.settings import amend, settings_of
from prometheus_client.parser import text_string_to_metric_families

from .rig import repeating, signal_all


def metrics_at(port, name):
    """A node's samples of one metric, by the value of their first label."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://127.0.0.1:{port}/metrics", timeout=HANG_TIMEOUT_S) as page:
            families = text_string_to_metric_families(page.read().decode())
    except OSError:
        return {}
    samples = (s for family in families for s in family.samples if s.name == name)
    return {next(iter(s.labels.values()), None): s.value for s in samples}


class WatchedSite:
    """Restarts a site of a running cluster. `shards` has one `[i, n]` for each worker, if any."""

    def __init__(self, cluster, site, shards=()):
        self.cluster, self.port, gateway = cluster, free_port(), f"{site}-gateway"
        self.workers = [node["name"] for node in cluster.nodes(role="worker", site=site)]
        for name in [gateway, *self.workers]:
            cluster.kill(name)
        amend(cluster.config(gateway), metrics=f"127.0.0.1:{self.port}")
        genotypes = settings_of(cluster.config(gateway))["genotypes"]
        for name, shard in zip(self.workers, shards, strict=False):
            amend(cluster.config(name), store=cluster.state / f"{name}-shard")
            table = {**genotypes, "shard": shard}.items()
            with cluster.config(name).open("a") as settings:
                settings.write("\n[genotypes]\n")
                settings.writelines(f"{key} = {json.dumps(value)}\n" for key, value in table)
        for name in [gateway, *self.workers]:
            cluster.start(name)
        until(lambda: self.metric("cofit_workers") == len(self.workers), "the workers")

    def metrics(self, name):
        return metrics_at(self.port, name)

    def metric(self, name):
        return self.metrics(name).get(None, 0)

    @contextmanager
    def throttled(self, shares, period_s=0.3):
        """Lets each worker run for only its share of the time."""

        def cycle(pid, share):
            signal_all([pid], signal.SIGSTOP)
            time.sleep(period_s * (1 - share))
            signal_all([pid], signal.SIGCONT)
            time.sleep(period_s * share)

        with ExitStack() as stack:
            for name, share in zip(self.workers, shares, strict=True):
                pid = self.cluster.node(name=name)["pid"]
                if share < 1:
                    stack.enter_context(repeating(lambda pid=pid, share=share: cycle(pid, share)))
            yield
