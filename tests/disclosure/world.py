"""A consortium with planted victims, and an attacker who only submits scans and reads results.

The attacker is granted what a paper's first table prints: each trait's mean and variance. A site
sees the sums behind the rows as well, so whatever a reader can do, a curious site can do too.
"""

from dataclasses import dataclass

import numpy as np
import pandas as pd
from e2e.cohorts import write_phenotypes, write_vcf

SITES = list("abcdefghi")  # Largest first, so the groups are abc, def and ghi.
COMMON = [f"common{k}" for k in range(40)]
LEVELS = [f"level{k}" for k in range(10)]


class World:
    def __init__(self):
        self.random = np.random.default_rng(7)
        homes = [(site, row) for k, site in enumerate(SITES) for row in range(480 - 20 * k)]
        self.people = pd.DataFrame(homes, columns=["site", "row"])
        self.people["IID"] = self.people.site + self.people.row.astype(str)
        self.people.index = self.people.IID.to_numpy()
        self.genotypes = pd.DataFrame({name: self.common() for name in COMMON}, self.people.index)
        self.lacking = {}  # The sites whose files lack a variant.
        self._plant_variants()
        self._plant_columns()

    def common(self):
        return self.random.binomial(2, 0.35, len(self.people)).astype(float)

    def among(self, sites, rows=range(1000)):
        return self.people.site.isin(list(sites)) & self.people.row.isin(rows)

    def only(self, *ids):
        return self.people.IID.isin(ids)

    def _plant_variants(self):
        g = self.genotypes
        g["singleton"] = self.only("c5") * 1.0
        g["five carriers"] = self.only("a1", "b2", "d3", "e4", "h5") * 1.0
        g["one in ghi"] = (self.among("abcdef", range(20, 40)) | self.only("h7")) * 1.0
        g["one missing call"] = (self.among(SITES, range(50, 90)) * 1.0).mask(self.only("b9"))
        g["lacked by abc"], g["lacked by e"] = self.common(), self.common()
        self.lacking = {"lacked by abc": "abc", "lacked by e": "e"}
        g["failed batch"] = np.where(self.among("defg", range(140, 300)), np.nan, self.common())
        g["other batch"] = np.where(self.among("abfh", range(230, 320)), np.nan, self.common())
        g["twin"] = g["common0"].mask(self.only("f6"), (g["common0"] + 1) % 3)
        g["uncalled at e"] = g["lacked by e"].mask(self.among("e"))

    def _plant_columns(self):
        table, normal = self.people, lambda: self.random.normal(size=len(self.people))
        table["age"] = self.random.uniform(-1, 1, len(table))
        table["height"] = 170 + 5 * table.age + 8 * normal() + 6 * (table.site == "d")
        table["odd"] = table.row % 2
        table["at_d"] = (table.site == "d") * 1
        table["age_mended"] = table.age + 0.5 * self.only("g3")
        table["age_nudged"] = table.age + 1e-4 * self.only("g3")
        table["rare"] = (self.among("abcdef", range(8)) | self.only("i4")) * 1
        for power in range(1, 6):
            table[f"age{power}"] = table.age**power
        for name in LEVELS:
            table[name] = normal()
            table[f"{name}_less_ten"] = table[name].mask(self.among("abcde", [11, 12]))
        man = self.random.random(len(table)) < 0.5
        blanks = {
            "less_one": self.only("b9"),
            "men": ~man | self.only("e8"),
            "women": man | self.only("e8"),
            "less_abc_and_one": self.among("abc", range(100, 200)) | self.only("d2"),
            "less_batch_and_one": self.among("defg", range(140, 300)) | self.only("a2"),
            **{f"no_{s}": self.among(s) for s in ("e", "eh", "adegh", "bci")},
        }
        for name, blank in blanks.items():
            table[f"height_{name}"] = table.height.mask(blank)
        self._plant_later_attacks(normal)

    def _plant_later_attacks(self, normal):
        table = self.people
        table["all_but_110"] = 1 * ~(self.among(SITES, range(300, 312)) | self.among("ab", [312]))
        # Site a hides the absence of four outsiders among a hundred of its own people.
        outsiders = self.only("b20", "d20", "f20", "h20")
        table["height_padded"] = table.height.mask(self.among("a", range(100)) | outsiders)
        table["mistyped"] = normal() + 30 * self.only("c8")

    def write(self, data):
        for site in SITES:
            self.write_site(data, site)
        rows = [f"1\t{1 + k}\t{name}\tA\tC\n" for k, name in enumerate(self.ids())]
        (data / "variants.tsv").write_text("CHROM\tPOS\tID\tREF\tALT\n" + "".join(rows))
        return data

    def write_site(self, data, site, without=()):
        here = self.among(site) & ~self.only(*without)
        variants = [
            (1 + k, "A", "C", self.genotypes.loc[here, name])
            for k, name in enumerate(self.genotypes)
            if site not in self.lacking.get(name, "")
        ]
        write_vcf(data / "sites" / site, self.people.IID[here], variants)
        write_phenotypes(data / "sites" / site, self.people[here].drop(columns=["site", "row"]))

    def ids(self):
        return [name.replace(" ", "_") for name in self.genotypes]

    def copies_at(self, sites):
        return self.genotypes.loc[self.among(sites), COMMON].sum()


WORLD = World()


class Held(Exception):
    """The sites hold the scan, for this reason."""


@dataclass
class Published:
    """A linear scan's rows, and the sums over genotypes that can be read back from them."""

    rows: pd.DataFrame
    mean: float
    residual_squares: float
    freedom: int
    slopes: np.ndarray

    @property
    def copies(self):
        """The sum of the dosages."""
        return (2 * self.rows.N_CALLED * self.rows.ALT_FREQ).round()

    @property
    def score(self):
        """The sum of dosage times the null fit's residual."""
        beta, se = self.rows.BETA, self.rows.SE
        return beta * self.residual_squares / (self.freedom * se**2 + beta**2)

    @property
    def weighted(self):
        """The sum of dosage times trait, in a scan without covariates."""
        return self.score + self.mean * self.copies


class Reader:
    def __init__(self, world, cluster):
        self.world, self.cluster, self.seen = world, cluster, {}

    def scan(self, trait, *covariates, sites=SITES, site_intercepts=False):
        words = ("--pheno", trait, "--model", "linear", "--sites", ",".join(sites))
        words += ("--covar", ",".join(covariates)) * bool(covariates)
        words += ("--site-intercepts",) * site_intercepts
        if words not in self.seen:
            summary = self._summary(trait, list(covariates), sites, site_intercepts)
            self.seen[words] = Published(self.rows(*words), *summary)
        return self.seen[words]

    def rows(self, *words):
        scan_id = self.cluster.submit(*words)
        status = self.cluster.outcome(scan_id)
        if status["state"] != "complete":
            assert status["state"] == "held" and status["published"] == 0, status
            assert not any(person in status["reason"].split() for person in self.world.people.IID)
            self.cluster.run("scan", "cancel", scan_id)
            raise Held(status["reason"])
        rows = pd.read_csv(self.cluster.results(scan_id), sep="\t")
        return rows.set_index(self.world.genotypes.columns)

    def _summary(self, trait, covariates, sites, site_intercepts):
        table = self.world.people[self.world.among(sites)].dropna(subset=[trait, *covariates])
        intercepts = pd.get_dummies(table.site) if site_intercepts else np.ones(len(table))
        design = np.column_stack([table[covariates], intercepts]).astype(float)
        slopes, (squares,), rank, _ = np.linalg.lstsq(design, table[trait], rcond=None)
        return table[trait].mean(), squares, len(table) - rank - 1, slopes
