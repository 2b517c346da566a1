"""The cohorts' cardiometabolic traits, with the gaps that real ones have."""

import numpy as np

from .people import PEOPLE, POPULATION, SITE, SITES, Array, first_siblings

Columns = dict[str, Array]

ANCESTRY_LABELS = {"FIN": "EUR", "AAM": "AFR", "HIS": "AMR", "MIX": "OTHER"}
SHARE_OF_MEN = {"veterans": 0.91, "women": 0.0, "cardiac": 0.7}
PCS = [f"PC{number}" for number in range(1, 11)]
LACKING_COLUMNS = {
    "cardiac": "ldl_adj hdl tg tc_adj nonhdl whr glucose hba1c insulin egfr ckd crp urate "
    "stroke af hf pad hcm cad_inc fu_years",
    "founder": "whr insulin crp",
    "biobank": "insulin",
    "veterans": "insulin whr",
    "eastasia1": "insulin whr",
    "southasia": "insulin crp cad_inc fu_years",
    "eastasia2": "hba1c insulin hcm",
    "africanam": "hcm",
}
# The columns of each entry are missing together at this rate, as when a person gave no blood.
GAPS = [
    ("ldl_adj hdl tg tc_adj crp urate egfr ckd glucose", 0.05),
    ("height bmi", 0.004),
    ("bmi", 0.001),
    ("sbp_adj dbp_adj htn", 0.02),
    ("hba1c", 0.08),
    ("insulin", 0.3),
    ("ldl_adj tc_adj", 0.002),
    *((name, 0.004) for name in "ldl_adj hdl tg tc_adj crp urate glucose whr smoker".split()),
]
# The share of a latent trait's variance that each of its causal variants explains.
CAUSAL_VARIANCES = np.repeat([0.004, 0.0006], [6, 100])


class Simulator:
    """Draws the columns. Several of them share the latent traits that this draws first."""

    def __init__(self, genotypes: Array, random: np.random.Generator) -> None:
        self.genotypes, self.random, self.first_siblings = genotypes, random, first_siblings()
        self.frequencies = genotypes.mean(axis=1) / 2
        self.male = self.chance(np.array([SHARE_OF_MEN.get(site, 0.46) for site in SITE]))
        self.years = random.normal(57, 9, PEOPLE).clip(25, 85).round()
        self.age, self.smoker = (self.years - 57) / 9, self.chance(0.25)
        self.ldl, self.hdl, self.bmi, self.sbp, self.glucose = (self.latent() for _ in range(5))

    def chance(self, probability: float | Array) -> Array:
        return (self.random.random(PEOPLE) < probability).astype(float)

    def latent(self) -> Array:
        """Returns a heritable trait with a variance of about one, in which siblings are alike."""
        common = np.flatnonzero(abs(self.frequencies - 0.5) < 0.47)
        count = len(CAUSAL_VARIANCES)
        causal = self.random.choice(common, count, replace=len(common) < count)
        frequency, signs = self.frequencies[causal], self.random.choice([-1, 1], len(causal))
        effects = signs * np.sqrt(CAUSAL_VARIANCES / (2 * frequency * (1 - frequency)))
        genetic = effects @ self.genotypes[causal] - 2 * effects @ frequency
        familial, own = self.random.normal(size=(2, PEOPLE))
        total: Array = genetic + 0.45 * familial[self.first_siblings] + 0.8 * own
        return total

    def disease(self, prevalence: float, risk: float | Array = 0.0) -> Array:
        liability = self.latent() + risk + 0.3 * self.age
        return np.where(liability > np.quantile(liability, 1 - prevalence), 1.0, 0.0)

    def measurements(self) -> Columns:
        male, age, bmi, latent = self.male, self.age, self.bmi, self.latent
        ldl = (3.6 + 0.9 * self.ldl + 0.1 * age).clip(0.5).round(2)
        hdl = (1.4 * np.exp(0.22 * self.hdl - 0.2 * male)).round(2)
        tg = (1.4 * np.exp(0.5 * (latent() + 0.25 * bmi - 0.3 * self.hdl) + 0.1 * male)).round(2)
        return {
            "ldl_adj": ldl,
            "hdl": hdl,
            "tg": tg,
            "tc_adj": (ldl + hdl + tg / 2.2 + self.random.normal(0, 0.1, PEOPLE)).round(2),
            "bmi": (27 * np.exp(0.16 * bmi - 0.12 * (POPULATION == "EAS"))).round(1),
            "whr": (0.82 + 0.1 * male + 0.06 * latent() + 0.02 * bmi).round(3),
            "height": (162 + 13 * male + 6.5 * latent()).round(),
            "sbp_adj": (135 + 17 * self.sbp + 5 * age).round(),
            "dbp_adj": (81 + 6 * self.sbp + 7 * latent()).round(),
            "insulin": (50 * np.exp(0.5 * latent() + 0.25 * bmi)).round(1),
            "egfr": (92 * np.exp(0.17 * latent() - 0.08 * age)).round(1),
            "crp": (1.5 * np.exp(latent() + 0.3 * bmi)).clip(0.05).round(2),
            "urate": (270 + 80 * male + 62 * latent()).round(),
        }

    def diagnoses(self) -> Columns:
        """They come from registries, so nobody lacks one at a site that has it."""
        male, disease, random = self.male, self.disease, self.random
        t2d = disease(0.11, 0.4 * self.bmi + 0.3 * self.glucose + 0.4 * (POPULATION == "SAS"))
        cad = disease(0.1, 0.3 * self.ldl + 0.2 * self.sbp + 0.4 * male + 1.3 * (SITE == "cardiac"))
        event = random.exponential(90 * np.exp(-0.3 * self.ldl - 0.4 * male - 0.3 * self.age))
        censoring = random.uniform(2, 14, PEOPLE)
        glucose = 5.1 + 0.5 * self.glucose + 2 * t2d * random.exponential(size=PEOPLE)
        hba1c = 35 + 1.8 * self.glucose + 2.8 * self.latent() + 8 * t2d * random.gamma(2, 1, PEOPLE)
        return {
            "t2d": t2d,
            "cad": cad,
            "mi": np.where(cad == 1, np.where(self.chance(0.55), 1, np.nan), 0),
            "stroke": disease(0.035, 0.2 * self.sbp),
            "af": disease(0.05),
            "hf": disease(0.025, 0.5 * cad),
            "pad": disease(0.012, 0.4 * self.smoker),
            "hcm": disease(0.004),
            "cad_inc": np.where(cad == 1, np.nan, event < censoring),
            "fu_years": np.where(cad == 1, np.nan, (np.minimum(event, censoring) + 0.003).round(3)),
            "glucose": glucose.round(1),
            "hba1c": hba1c.round(1),
        }

    def covariates(self) -> Columns:
        """A site's first components separate its populations, and the rest are noise."""
        components = self.random.normal(size=(len(PCS), PEOPLE))
        for site, populations in SITES.items():
            here = SITE == site
            for component, population in zip(components, list(populations)[1:]):
                component[here] = 0.05 * component[here] + (POPULATION[here] == population)
        return {
            "age": self.years,
            "sex": 2 - self.male,
            "smoker": self.smoker,
            "ancestry": np.array([ANCESTRY_LABELS.get(it, it) for it in POPULATION]),
            "batch": self.random.choice(["b1", "b2", "b3"], PEOPLE),
            **dict(zip(PCS, (0.01 * components).round(6))),
        }

    def columns(self) -> Columns:
        """Returns each column over all people, with NaN for a missing value."""
        table = self.measurements() | self.diagnoses() | self.covariates()
        table["htn"] = 1.0 * ((table["sbp_adj"] >= 140) | (table["dbp_adj"] >= 90))
        table["ckd"] = 1.0 * (table["egfr"] < 65)
        for names, rate in GAPS:
            is_missing = self.chance(rate) == 1
            for name in names.split():
                table[name][is_missing] = np.nan
        table["ldl_adj"][table["tg"] > 4.5] = np.nan
        table["nonhdl"] = (table["tc_adj"] - table["hdl"]).round(2)
        table["pp"] = table["sbp_adj"] - table["dbp_adj"]
        for site, names in LACKING_COLUMNS.items():
            for name in names.split():
                table[name][SITE == site] = np.nan
        return table
