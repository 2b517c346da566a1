"""A small consortium with ancestry and a chromosome X, whose sites' offsets and PCs can be read."""

import re
import subprocess

import numpy as np
import pandas as pd

from .cluster import Cluster
from .cohorts import declare, write_phenotypes, write_sexes
from .test_polygenic import before_any_batch, planned

CHROMOSOMES = np.repeat([1, 2, 3, 23], [400, 300, 300, 6])


class GeneticCohort:
    """Tests may change `people` and `dosages` before they call `start` or `write`."""

    def __init__(self, folder, **sizes):
        self.folder, self.sizes, self.random = folder, sizes, np.random.default_rng(0)
        self.site = np.repeat(list(sizes), list(sizes.values()))
        count, rng = len(self.site), self.random
        shares, is_male = rng.dirichlet([0.5] * 3, count), np.arange(count) % 2 == 0
        frequencies = shares @ rng.uniform(0.15, 0.45, (3, len(CHROMOSOMES)))
        copies = np.where(is_male[:, None] & (CHROMOSOMES == 23), 1, 2)
        self.dosages = rng.binomial(copies, frequencies) * (2 // copies)
        age, noise = rng.normal(size=(2, count))
        effects = rng.normal(0, 0.04, len(CHROMOSOMES))
        liability = (self.dosages - self.dosages.mean(0)) @ effects + 0.3 * age + noise
        self.people = pd.DataFrame({"IID": [f"{it}{i}" for i, it in enumerate(self.site)]}).assign(
            height=liability.round(4),
            disease=1 * (liability > 1),
            age=age.round(3),
            sex=2 - is_male,
        )

    def write(self, site):
        folder, people = self.folder / "data/sites" / site, self.people[self.site == site]
        write_phenotypes(folder, people)
        lines = [
            "##fileformat=VCFv4.2",
            '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">',
            "\t".join(["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *people.IID]),
        ]
        for index, cells in enumerate(self.dosages[self.site == site].T.tolist()):
            place = f"{CHROMOSOMES[index]}\t".replace("23", "X") + f"{10_000 * (index + 1)}"
            lines.append("\t".join([place, f"v{index}\tA\tG\t.\t.\t.\tDS", *map(str, cells)]))
        with open(folder / "genotypes.vcf.gz", "wb") as out:
            text = "\n".join([*lines, ""]).encode()
            subprocess.run(["bgzip", "-l", "1"], input=text, stdout=out, check=True)
        write_sexes(folder / "sexes.tsv", people.IID, people.sex == 1)
        declare(folder, sex="sexes.tsv", haploid_ds="0-2")
        (folder / "withdrawn.txt").touch()

    def start(self):
        for site in self.sizes:
            self.write(site)
        self.cluster = Cluster(self.folder / "data", self.folder / "state")
        return self.cluster

    def rows(self, scan):
        self.cluster.wait(scan)
        return pd.read_csv(self.cluster.results(scan), sep="\t", dtype={"CHROM": str})

    def submit(self, words):
        return self.cluster.submit("--site-intercepts", "--pheno", *words.split())

    def scan(self, words):
        return self.rows(self.submit(words))

    def kept(self, site, pattern):
        return list((self.cluster.state / f"state/{site}-gateway").glob(pattern))

    def rows_and_offsets(self, words):
        """Runs a scan with `--polygenic`, and returns everybody's offsets by chromosome too."""
        offsets = {}
        with before_any_batch(self.cluster):
            planned(self.cluster, scan := self.submit(f"{words} --polygenic"))
            for site, size in self.sizes.items():
                stored = b"".join(it.read_bytes() for it in self.kept(site, f"columns/{scan}*"))
                for name in re.finditer(rb"offset on chromosome (\d+)[\x80-\xff].", stored, re.S):
                    values = np.frombuffer(stored, "<f8", size, name.end())
                    offsets.setdefault(int(name[1]), []).extend(values)
        return self.rows(scan), pd.DataFrame(offsets)

    def components(self, site):
        (path,) = self.kept(site, "site-pcs/*")
        layout = [("length", "u2"), ("values", "<f8", self.sizes[site])]
        return np.frombuffer(path.read_bytes()[1:-32], layout)["values"].T
