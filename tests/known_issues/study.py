"""Small cohorts whose true values a test knows, while it spoils the files of one site."""

import itertools
import subprocess

import numpy as np
import pandas as pd
from e2e.cluster import Failed
from e2e.cohorts import write_phenotypes
from oracle import Data, Scan, Variant, compare

from .marker import require
from .support import estimates

MODEL = Scan("y", ["age"])
ALLELES = ["AG", "CT", "GA", "TC", "AC", "GT"]
FIELDS = {"GT": "Number=1,Type=String", "DS": "Number=A,Type=Float"}


def snps(count, chromosome="1", first=1_000_000):
    return [Variant(chromosome, first + 1000 * k, *ALLELES[k % 6]) for k in range(count)]


def call(dosage):
    return "./." if np.isnan(dosage) else ["0/0", "0/1", "1/1"][int(dosage)]


def variant_id(variant):
    return ":".join(map(str, variant))


def write_records(path, people, records, fields=None):
    """Writes a .vcf.gz. `records` has a cell for each person under each variant, and `fields` has
    the declaration of each FORMAT field."""
    fields = fields or {"GT": FIELDS["GT"]}
    variants = sorted(records, key=lambda variant: (variant.chromosome.zfill(2), variant.position))
    lines = ["##fileformat=VCFv4.2"]
    lines += [f"##contig=<ID={name}>" for name in dict.fromkeys(v.chromosome for v in variants)]
    lines += [f'##FORMAT=<ID={name},{kind},Description="">' for name, kind in fields.items()]
    lines.append("\t".join([*"#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT".split(), *people]))
    for v in variants:
        start = f"{v.chromosome} {v.position} {variant_id(v)} {v.ref} {v.alt} . . ."
        lines.append("\t".join([*start.split(), ":".join(fields), *records[v]]))
    path.parent.mkdir(parents=True, exist_ok=True)
    with open(path, "wb") as out:
        subprocess.run(["bgzip"], input="\n".join([*lines, ""]).encode(), stdout=out, check=True)
    return path


class Study:
    """Sites a, b, c and so on. `table` and `dosages` have the truth, in a row for each person."""

    def __init__(self, folder, variants=snps(30), sites=5, people=300):
        self.folder, self.data, self.random = folder, folder / "data", np.random.default_rng(1)
        self.sites = list("abcdefghijklmno"[:sites])
        sizes = np.broadcast_to(people, sites)
        self.home = np.repeat(self.sites, sizes)
        ids = [f"{site}{row}" for site, size in zip(self.sites, sizes) for row in range(size)]
        self.table = pd.DataFrame({"IID": ids, "age": self.random.integers(40, 70, len(ids))})
        self.table["y"] = self.normal()
        self.dosages = {v: self.random.binomial(2, 0.3, len(ids)) * 1.0 for v in variants}
        self._accepted, self._serial = [], itertools.count()

    def normal(self):
        return self.random.normal(size=len(self.home)).round(4)

    def at(self, sites):
        return np.isin(self.home, list(sites))

    def ids(self, site="a"):
        return list(self.table.IID[self.at(site)])

    def calls(self, site="a"):
        """The site's true records, for `write_records`. It has none where it has no dosage."""
        here = {variant: values[self.at(site)] for variant, values in self.dosages.items()}
        return {v: list(map(call, d)) for v, d in here.items() if not np.isnan(d).all()}

    def file(self, name, site="a"):
        return self.data / "sites" / site / name

    def write(self, own_genotypes=""):
        """Writes sound files, but no genotypes for the sites whose files the test writes."""
        for site in self.sites:
            write_phenotypes(self.data / "sites" / site, self.table[self.at(site)])
            if site not in own_genotypes:
                write_records(self.file("genotypes.vcf.gz", site), self.ids(site), self.calls(site))
        self._write_list(self.data)
        return self.data

    def _write_list(self, data):
        variants = sorted(self.dosages, key=lambda v: (v.chromosome.zfill(2), v.position))
        rows = [f"{v[0]}\t{v[1]}\t{variant_id(v)}\t{v.ref}\t{v.alt}\n" for v in variants]
        (data / "variants.tsv").write_text("CHROM\tPOS\tID\tREF\tALT\n" + "".join(rows))

    def accept(self):
        """Makes the pooled fit of the present values one of the right answers, and returns them."""
        data = self.folder / f"truth{next(self._serial)}"
        for site in self.sites:
            folder, here = data / "sites" / site, self.at(site)
            write_phenotypes(folder, self.table[here])
            cells = {
                variant: ["." if np.isnan(d) else f"{d:g}" for d in values[here]]
                for variant, values in self.dosages.items()
            }
            write_records(folder / "genotypes.vcf.gz", self.ids(site), cells, {"DS": FIELDS["DS"]})
        self._write_list(data)
        self._accepted.append(Data(data))
        return self._accepted[-1]

    def accept_without(self, variants, site="a"):
        """Accepts the truth, and also a fit that leaves out a site's doubtful records."""
        self.accept()
        for variant in variants:
            self.dosages[variant][self.at(site)] = np.nan
        self.accept()

    def first_wrong(self, rows, model=MODEL):
        """How the first row that is no accepted fit differs from the first of those, if any is."""
        if not self._accepted:
            self.accept()

        def problems(data, rows):
            return compare(data, model, rows, partial=True, jobs=1).problems

        if not any(problems(data, rows) for data in self._accepted[:1]):
            return None
        for row in rows:
            if all(found := [problems(data, [row]) for data in self._accepted]):
                return found[0][0]

    def check(self, cluster, model=MODEL):
        """The final check: a scan has no estimate but those of an accepted fit."""
        wrong = self.first_wrong(estimates(cluster, *model.arguments()), model)
        require(not wrong, wrong)

    def start_and_check(self, start, model=MODEL):
        """The same for a new cluster, which may also refuse the files."""
        try:
            cluster = start(self.data)
        except Failed:
            return
        self.check(cluster, model)
