"""Draws logistic models in which covariates separate people, or all but do, in many ways."""

from dataclasses import dataclass, field

import numpy as np
from oracle.separation import separated
from scipy import special


@dataclass
class Drawn:
    """A trait and its covariates, each with a value for every person of the consortium."""

    site: np.ndarray
    trait: np.ndarray
    site_intercepts: bool
    covar: dict = field(default_factory=dict)
    site_covar: dict = field(default_factory=dict)
    site_cat_covar: dict = field(default_factory=dict)

    def has_site_intercepts(self):
        return bool(self.site_intercepts or self.site_covar or self.site_cat_covar)

    def design(self):
        """The pooled model's columns, as rows. Some may be aliased."""
        sites = [self.site == site for site in np.unique(self.site)]
        rows = [*(sites if self.has_site_intercepts() else [self.site >= 0]), *self.covar.values()]
        for here in sites:
            rows += [here * values for values in self.site_covar.values()]
            for levels in self.site_cat_covar.values():
                rows += [here & (levels == level) for level in np.unique(levels[here])]
        return np.array([row for row in rows if row.any()], float)

    def kept(self):
        """Who is not separated, by the linear programme."""
        return ~separated(self.design(), self.trait)


def _some(random, drawn):
    """Chooses a few people or many, and gives them all the same outcome."""
    chosen = random.random(len(drawn.site)) < random.choice([0.001, 0.005, 0.03, 0.3])
    chosen[random.integers(len(chosen))] = True
    drawn.trait[chosen] = random.integers(2)
    return chosen


def _either(random, drawn):
    return drawn.covar if random.random() < 0.5 else drawn.site_covar


def level(random, drawn):
    drawn.covar["level"] = (_some(random, drawn) ^ (random.random() < 0.3)) * 1.0


def nearly_level(random, drawn):
    """One person keeps the level from being separated."""
    chosen = _some(random, drawn)
    one = random.choice(np.flatnonzero(chosen))
    drawn.trait[one] = 1 - drawn.trait[one]
    drawn.covar["nearly"] = chosen * 1.0


def dose(random, drawn):
    """A dose that people of one outcome have, over up to five orders of magnitude."""
    amounts = np.round(10 ** random.uniform(-1, random.integers(1, 5), len(drawn.site)), 2)
    _either(random, drawn)["dose"] = _some(random, drawn) * amounts + random.choice([0, 0, 1000])


def code(random, drawn):
    """A code for missing values that people of one outcome have. It separates nobody."""
    values = np.round(random.normal(0, random.choice([0.01, 1]), len(drawn.site)), 5)
    coded = random.random(len(values)) < random.choice([0.002, 0.02])
    coded &= drawn.trait == (random.random() < 0.3)
    values[coded] = random.choice([-999, 99999, 9999999])
    _either(random, drawn)["code"] = values


def second_code(random, drawn):
    """A code that can be larger, and that people of both outcomes can have."""
    values = np.round(random.normal(0, random.choice([0.01, 1, 30]), len(drawn.site)), 4)
    coded = random.random(len(values)) < random.choice([0.004, 0.03])
    if random.random() < 0.6:
        coded &= drawn.trait == (random.random() < 0.3)
    values[coded] = random.choice([-9999, 999999, 9999999, 99999999])
    _either(random, drawn)["second_code"] = values


def one_sex(random, drawn):
    """Only one sex has cases, and the model has its product with the year of birth."""
    year = np.round(random.normal(1952, 8, len(drawn.site)))
    drawn.trait[drawn.covar["sex"] == random.integers(1, 3)] = 0
    drawn.covar["year"] = year
    _either(random, drawn)["product"] = year * drawn.covar["sex"]


def difference(random, drawn):
    """Neither of two columns separates anybody, but their difference does."""
    first = random.integers(-1000, 1000, len(drawn.site)) * 1.0
    _either(random, drawn)["first"] = first
    _either(random, drawn)["second"] = first + _some(random, drawn) * random.choice([10, 1000])


def threshold(random, drawn):
    """A score decides the trait, except for those who have exactly the threshold."""
    score = random.integers(-3, 4, len(drawn.site)) * (random.random(len(drawn.site)) < 0.3)
    drawn.trait[score != 0] = score[score != 0] > 0
    _either(random, drawn)["score"] = score + 26.0


def batches(random, drawn):
    """Two crossed factors with many levels, which can separate people together."""
    for name in ("batch", "plate"):
        drawn.site_cat_covar[name] = random.integers(0, random.integers(2, 12), len(drawn.site))


def components(random, drawn):
    """Each site's own principal components, which separate a site that has few cases."""
    for number in range(random.integers(2, 7)):
        drawn.site_covar[f"pc{number}"] = np.round(random.normal(0, 0.02, len(drawn.site)), 5)


def strong(random, drawn):
    """A marker that tells most cases from most controls."""
    noise = random.normal(size=len(drawn.site))
    _either(random, drawn)["marker"] = np.round(noise + random.uniform(2, 5) * drawn.trait, 3)


KINDS = [
    *(level, nearly_level, dose, code, one_sex),
    *(difference, threshold, batches, components, strong),
]


def draw(random, site, kinds):
    """Draws a model with age, sex and these `kinds` of covariates, for people at these sites."""
    age, sex = np.round(random.normal(55, 8, len(site)), 1), random.integers(1, 3, len(site)) * 1.0
    log_odds = special.logit(random.choice([0.005, 0.01, 0.03, 0.2])) + 0.03 * (age - 55)
    trait = (random.random(len(site)) < special.expit(log_odds)) * 1.0
    drawn = Drawn(site, trait, random.random() < 0.5, {"age": age, "sex": sex})
    for kind in kinds:
        kind(random, drawn)
    return drawn


def draw_with_codes(seed):
    """Draws a model with one or two codes for three sites. From the seed 10,000 on, it has both
    codes and two kinds of separation."""
    random = np.random.default_rng(seed)
    others = [level, nearly_level, dose, one_sex, difference, difference, threshold, components]
    kinds = [others[i] for i in random.choice(len(others), random.integers(1, 4), replace=False)]
    kinds += [[code], [second_code], [code, second_code]][random.integers(3)]
    if seed >= 10_000:
        kinds = [difference, [level, one_sex, dose][seed % 3], code, second_code]
    site = np.repeat(range(3), [450, 300, 150])
    return draw(random, site, [kinds[i] for i in random.permutation(len(kinds))])
