"""Generates the cohorts of `week.py`, once each."""

from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd
from e2e.cluster import synth

OFFSETS = "step1"
# Lies beyond the first pseudoautosomal region in every build.
FIRST_POSITION_ON_X = 3_000_000


class Cohort(NamedTuple):
    preset: str
    is_small: bool = False
    format: str = "pgen"
    # Whether all variants are moved to X, and the sites have offsets for that chromosome.
    is_on_x: bool = False
    # Whether the traits are highly polygenic, and missing for many people.
    is_hard: bool = False
    # Whether non-carriers of rare alleles have dosages of exactly zero, even on `diverse`.
    has_exact_zeros: bool = False

    @property
    def name(self) -> str:
        words = [self.preset, self.is_small and "small", self.format != "pgen" and self.format]
        words += [self.is_on_x and "x", self.is_hard and "hard", self.has_exact_zeros and "zeros"]
        return "-".join(filter(None, words))

    def write(self, data: Path, program: Path, traits: list[str], **size: int) -> None:
        """Does nothing if the cohort is in `data` already. `traits` are those that need offsets."""
        folder = data / self.name
        if not (folder / "variants.tsv").exists():
            switches = ["--hard-traits"] * self.is_hard + ["--exact-zeros"] * self.has_exact_zeros
            synth(folder, program, *switches, preset=self.preset, format=self.format, **size)
            if self.is_on_x:
                move_to_x(folder)
                for site in (folder / "sites").iterdir():
                    _write_offsets(site, traits)


def move_to_x(folder: Path) -> None:
    positions: dict[tuple[str, int], int] = {}
    for path in [folder / "variants.tsv", *folder.glob("sites/*/genotypes.pvar")]:
        table = pd.read_csv(path, sep="\t")
        places = zip(table.iloc[:, 0].astype(str).str.removeprefix("chr"), table["POS"])
        numbers = [positions.setdefault(place, len(positions)) for place in places]
        table[table.columns[0]] = "X"
        table["POS"] = FIRST_POSITION_ON_X + 1000 * np.array(numbers)
        table.to_csv(path, sep="\t", index=False)
    # The import takes everybody as diploid. A scan halves those whom its own column calls male.
    for path in folder.glob("sites/*/genotypes.psam"):
        pd.read_csv(path, sep="\t").assign(SEX=2).to_csv(path, sep="\t", index=False)


def _write_offsets(site: Path, traits: list[str]) -> None:
    people = pd.read_csv(site / "genotypes.psam", sep="\t")["#IID"]
    values = " ".join(
        f"{x:.3f}" for x in np.random.default_rng(len(people)).normal(0, 0.3, len(people))
    )
    lines = ["FID_IID " + " ".join("0_" + people), *(f"{n} {values}" for n in range(1, 24)), ""]
    (site / "all.loco").write_text("\n".join(lines))
    (site / f"{OFFSETS}_pred.list").write_text("".join(f"{name} all.loco\n" for name in traits))
