"""What `make_further.py` and the tests of its consortia both run."""

import json
from pathlib import Path

MODEL = "--covar age,sex --site-intercepts".split()
LINEAR = ["--pheno", "height", *MODEL]
# This leaves out a few of the people of `LINEAR`, so it needs an approval.
APPROVED = [*LINEAR, "--keep-if", "height<204"]
SCORE_FIT = "--pheno disease --covar age,sex,PGS1 --site-intercepts".split()
GENE_STUDY = ["--name", "paper", *MODEL, "--masks"]


def write_analyses(cluster, out: Path) -> None:
    """Reads everything that the consortium of analyses has published into the folder `out`."""
    for name in ("linear", "approved"):
        cluster.results(name, out / f"{name}.tsv")
    for scan in json.loads(cluster.run("study", "status", "paper", "--json").stdout)["scans"]:
        name = scan["name"]
        cluster.results(scan["id"], out / f"{name}.tsv")
        genes, masks = out / f"{name}-genes.tsv", out / f"{name}-masks.tsv"
        cluster.run("scan", "genes", scan["id"], "--out", genes, "--masks-out", masks)
    cluster.run("fit", "--scan", "score", "--out", out / "fit.tsv")
