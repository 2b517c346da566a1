"""The models that the analysts fit."""

from typing import NamedTuple

COMPONENTS = [f"PC{number}" for number in range(1, 11)]
REGISTERED = ["age", "sex", *COMPONENTS]
# These traits of `cofit synth --hard-traits` are of one sex.
TRAITS_OF_ONE_SEX = ("common03", "common08", "common13", "common16", "rare03", "quant02")


class Model(NamedTuple):
    covar: tuple[str, ...]
    site_covar: tuple[str, ...]

    def options(self) -> list[str]:
        own = ["--site-covar", ",".join(self.site_covar)] if self.site_covar else []
        return ["--covar", ",".join(self.covar), *own, "--site-intercepts"]


def model(pcs: str, *added: str) -> Model:
    """Returns the usual twelve columns and `added`, with each site's `own` PCs or `shared` ones."""
    columns = ["age", "sex", *COMPONENTS[:9], *added]
    own = {"own": [name for name in columns if name in COMPONENTS], "shared": []}[pcs]
    return Model(tuple(name for name in columns if name not in own), tuple(own))


def endpoints(pcs: str, count: int) -> dict[str, Model]:
    """Returns the model of each trait of `cofit synth --endpoints`."""
    return {f"endpoint{number:04}": model(pcs) for number in range(1, count + 1)}


def week(pcs: str, has_hard_traits: bool = False) -> dict[str, Model]:
    """Returns the model of each of 30 traits: 18 common diseases, 6 rare ones and 6 quantities.
    Twenty have the usual covariates, five add PC10, and five add BMI, which some people lack."""
    usual = ["disease", "rare_disease", "height", *(f"common{i:02}" for i in range(1, 12))]
    usual += [f"{kind}{i:02}" for kind in ("rare", "quant") for i in (1, 2, 3)]
    traits = {
        model(pcs): usual,
        model(pcs, "PC10"): ["common12", "common13", "common14", "rare04", "quant04"],
        model(pcs, "bmi"): ["common15", "common16", "common17", "rare05", "quant05"],
    }
    models = {trait: its_model for its_model, names in traits.items() for trait in names}
    for trait in TRAITS_OF_ONE_SEX if has_hard_traits else ():
        covar = tuple(name for name in models[trait].covar if name != "sex")
        models[trait] = models[trait]._replace(covar=covar)
    return models
