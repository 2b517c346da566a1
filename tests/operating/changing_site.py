"""A site whose genotype files, settings and variant list a test changes while its nodes run."""

import json
import shutil

import numpy as np
from e2e.cluster import until
from e2e.ports import free_port
from e2e.settings import amend
from faults.shards import metrics_at
from known_issues.study import MODEL, Study, snps, variant_id, write_records
from oracle import compare

GATEWAY, WORKERS = "a-gateway", ["a-worker-1", "a-worker-2"]
NODES = [GATEWAY, *WORKERS]
# The nodes that import, each from its own copy of the files.
LAYOUTS = {"shared": [GATEWAY], "shards": WORKERS, "both": NODES}


def new_study(folder):
    """Its two chromosomes fill two chunks, so that each of two shards has one."""
    study = Study(folder, snps(128) + snps(30, "2"), sites=3, people=120)
    study.write()
    return study


class ChangingSite:
    """Site a of a running cluster. `study` and `excluded` say what it should have."""

    def __init__(self, study, cluster, layout):
        self.study, self.cluster, self.importers = study, cluster, LAYOUTS[layout]
        self.excluded, self.port = [], free_port()
        amend(cluster.config(GATEWAY), metrics=f"127.0.0.1:{self.port}")
        self._write_settings(GATEWAY, {})
        for node in self.importers:
            self.deliver(node)
            if node != GATEWAY:
                amend(cluster.config(node), store=self.folder(node) / "store")
        self.restart(*NODES)
        self.await_workers()

    def folder(self, node):
        return self.study.folder / node

    def deliver(self, node):
        """Gives one node the present files, list and settings, and does not restart it."""
        folder, calls = self.folder(node), self.study.calls()
        for name in "12":
            records = {v: cells for v, cells in calls.items() if v.chromosome == name}
            write_records(folder / f"chr{name}.vcf.gz", self.study.ids(), records)
        shutil.copy(self.cluster.state / "variants.tsv", folder)
        table = {"files": [folder / "chr*.vcf.gz"], "variants": folder / "variants.tsv"}
        if self.excluded:
            table["exclude"] = folder / f"exclude{len(self.excluded)}.txt"
            table["exclude"].write_text("".join(variant_id(v) + "\n" for v in self.excluded))
        if node != GATEWAY:
            table["shard"] = [WORKERS.index(node), 2]
        self._write_settings(node, table)

    def _write_settings(self, node, table):
        config = self.cluster.config(node)
        lines = [f"{key} = {json.dumps(value, default=str)}\n" for key, value in table.items()]
        others = config.read_text().split("\n[genotypes]")[0]
        config.write_text(others + "".join(["\n[genotypes]\n", *lines] if table else []))

    def correct_ids(self):
        """Exchanges two plates' ids, so that the files' calls stay as they are."""
        rows = np.arange(len(self.study.table))
        rows[:40] = np.roll(rows[:40], 20)
        self.study.table = self.study.table.iloc[rows].reset_index(drop=True)

    def correct_calls(self, chromosome="2"):
        for variant, dosages in self.study.dosages.items():
            if variant.chromosome == chromosome:
                dosages[:40] = np.roll(dosages[:40], 7)

    def exclude_another(self):
        self.excluded.append(list(self.study.dosages)[len(self.excluded)])

    def shorten_list(self):
        """The other sites import against the new list at once."""
        self.study.dosages.popitem()
        path = self.cluster.state / "variants.tsv"
        path.write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))
        for site in "bc":
            self.run_import(f"{site}-gateway")

    def run_import(self, node, check=True):
        role = node.split("-")[1]
        return self.cluster.run("import", f"--{role}", self.cluster.config(node), check=check)

    def restart(self, *nodes):
        for node in nodes:
            self.cluster.kill(node)
        for node in nodes:
            self.cluster.start(node)

    def is_ready(self):
        return metrics_at(self.port, "cofit_worker_threads").get(None) == len(WORKERS)

    def await_workers(self):
        until(self.is_ready, "the workers")

    def freeze(self):
        """Returns why the freeze stopped, or None if it was taken."""
        listed = self.cluster.state / "variants.tsv"
        done = self.cluster.run("freeze", "--variants", listed, check=False)
        return done.stderr if done.returncode else None

    def require_present_fit(self):
        """A new scan must be the pooled fit of what the site should have."""
        dosages = self.study.dosages
        whole = {variant: dosages[variant] for variant in self.excluded}
        dosages |= {v: np.where(self.study.at("a"), np.nan, d) for v, d in whole.items()}
        truth = self.study.accept()
        dosages |= whole
        compare(truth, MODEL, self.cluster.scan(*MODEL.arguments()), jobs=1).require()

    def freeze_and_check(self):
        assert not (problem := self.freeze()), problem
        self.require_present_fit()
