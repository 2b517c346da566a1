"""The first command that a newcomer runs."""

import os

from oracle import Data, Scan, compare, read_results

from .cluster import cofit, processes_under, synth
from .cohorts import COVARIATES


def test_the_demo_finds_a_true_locus_and_leaves_only_its_results(tmp_path):
    here = tmp_path / "here"
    here.mkdir()
    done = cofit("demo", cwd=here, env={**os.environ, "TMPDIR": str(here)})
    assert not processes_under(here)
    (results,) = here.glob("*.tsv")
    assert all(path.name.startswith(results.stem) for path in here.iterdir())

    data = synth(tmp_path / "data")  # The demo's consortium is the default one.
    pooled = Data(data)
    by_size = sorted(pooled.sites, key=lambda site: -len(pooled.sites[site].people))
    groups = [by_size[:5], by_size[5:]]
    scan = Scan("disease", COVARIATES, site_intercepts=True, groups=groups, needs_voters=True)
    compare(pooled, scan, results, sample=200, jobs=4).require()
    rows = [row for row in read_results(results) if row["STATUS"] == "OK"]
    top = max(rows, key=lambda row: float(row["LOG10P"]))
    assert len(top["SITES"].split(",")) == 14 and top["ID"] in done.stdout
    true_loci = (data / "true_loci.tsv").read_text()
    assert any(f"disease\t{word}\t" in true_loci for word in done.stdout.split())
