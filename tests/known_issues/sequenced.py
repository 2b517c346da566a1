"""Small sequenced cohorts, in which a test chooses every carrier of its genes' variants."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np
import pandas as pd
from e2e.cluster import Cluster
from oracle import Variant

from .study import Study, snps, variant_id

RARE = snps(12, first=2_000_000)
SITE_PEOPLE = 600


class Sequenced(Study):
    """Six sites, and a trait `y`. A rare variant is listed if its public frequency says so."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, snps(30), sites=6, people=SITE_PEOPLE)
        self.count, self.genes = len(self.home), dict[str, list[Variant]]()

    def add(self, gene: str, carriers: Iterable[int]) -> Variant:
        variant = RARE[sum(map(len, self.genes.values()))]
        self.genes.setdefault(gene, []).append(variant)
        self.dosages[variant] = np.bincount(list(carriers), minlength=self.count) * 1.0
        return variant

    def write_sequenced(self, listed: Iterable[Variant] = ()) -> Path:
        self.write()
        for site in self.sites:
            self.file("declarations.toml", site).write_text('absent = "ref"\n')
        lines = (self.data / "variants.tsv").read_text().splitlines(keepends=True)
        (self.data / "variants.tsv").write_text("".join(lines[:31]))
        self.write_genes(listed)
        return self.data

    def write_genes(self, listed: Iterable[Variant] = ()) -> None:
        named = {gene: list(map(variant_id, of)) for gene, of in self.genes.items()}
        common = set(map(variant_id, listed))
        files = {
            "annotations": [f"{it} {gene} lof" for gene, of in named.items() for it in of],
            "sets": [
                f"{gene} 1 {of[0].position} {','.join(named[gene])}"
                for gene, of in self.genes.items()
            ],
            "frequencies": [
                f"{it} {0.02 if it in common else 1e-4}" for of in named.values() for it in of
            ],
            "masks": ["M1 lof"],
        }
        (self.data / "genes").mkdir(exist_ok=True)
        for name, lines in files.items():
            (self.data / f"genes/{name}.txt").write_text("\n".join([*lines, ""]))

    def residual(self, person: int) -> float:
        return float(self.table.y[person] - self.table.y.mean())


def scan_rows(cluster: Cluster, *options: str) -> tuple[str, pd.DataFrame]:
    """Scans `y`. In a model without covariates, `PRODUCT` is a row's sum of alleles times residuals."""
    cluster.wait(scan := cluster.submit("--pheno", "y", *options))
    rows = pd.read_csv(cluster.results(scan), sep="\t")
    places = rows[["CHROM", "POS", "REF", "ALT"]].astype(str).agg(":".join, axis=1)
    alleles = (2 * rows.N * rows.ALT_FREQ).round()
    rows["PRODUCT"] = rows.BETA * (alleles - alleles**2 / rows.N)
    return scan, rows.set_index(rows.ID.where(rows.REF == "N", places))


def mask_rows(cluster: Cluster, scan: str) -> pd.DataFrame:
    """Returns each gene's widest mask."""
    genes, masks = cluster.state / "genes.tsv", cluster.state / "masks.tsv"
    cluster.run("scan", "genes", scan, "--out", genes, "--masks-out", masks)
    return pd.read_csv(masks, sep="\t").drop_duplicates("GENE").set_index("GENE")
