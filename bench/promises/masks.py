"""Genes with pools, and what their burden masks should give, by `docs/genes.md`.

Which masks the sites withhold is not judged. `reach` counts those that they fitted.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache
from pathlib import Path

import numpy as np
from e2e.cluster import cofit
from faults.history import Export
from oracle import Data, Design, Model, Variant, reference
from oracle.comparison import TOLERANCE
from oracle.data import Site
from oracle.fill import filled

REGION = "1,2,3"
# A gene has this many listed variants, and its pool this many rarer ones.
LISTED_UNITS, POOLED_VARIANTS = 4, 12
CLASS, ANNOTATIONS = "lof", "annotations.txt"


def add_genes(folder: Path) -> None:
    """Takes some of the rarest variants off the list, and has every site pool them."""
    data, genes, pooled = Data(folder), {}, set()
    for chromosome in REGION.split(","):
        listed, rarer = _rare_snps(data, chromosome)
        for number in range(min(len(listed) // LISTED_UNITS, len(rarer) // POOLED_VARIANTS)):
            members = rarer[number * POOLED_VARIANTS :][:POOLED_VARIANTS]
            genes[f"G{chromosome}x{number}"] = (
                listed[number * LISTED_UNITS :][:LISTED_UNITS] + members
            )
            pooled.update(members)
    kept = ((v, name) for v, name in data.listed.items() if v not in pooled)
    files = {
        "plain.tsv": ["CHROM\tPOS\tID\tREF\tALT"]
        + [f"{v.chromosome}\t{v.position}\t{name}\t{v.ref}\t{v.alt}" for v, name in kept],
        ANNOTATIONS: [f"{_name(v)} {gene} {CLASS}" for gene, units in genes.items() for v in units],
        "sets.txt": [
            f"{gene} {units[0].chromosome} {units[0].position} {','.join(map(_name, units))}"
            for gene, units in genes.items()
        ],
        "frequencies.txt": [f"{_name(variant)} 1e-4" for variant in pooled],
        "masks.txt": [f"M1 {CLASS}"],
    }
    for name, lines in files.items():
        (folder / name).write_text("\n".join([*lines, ""]))
    plain, *inputs = (folder / name for name in files)
    options = zip(["--anno-file", "--set-list", "--aaf-file", "--mask-def"], inputs)
    people = sum(len(site.people) for site in data.sites.values())
    (listing := folder / "variants.tsv").unlink()
    cofit("variants", "pools", plain, *sum(options, ()), "--people", people, "--out", listing)
    for site in data.sites.values():
        with open(site.folder / "declarations.toml", "a") as declarations:
            declarations.write(f'annotations = "{folder / ANNOTATIONS}"\n')


def _name(variant: Variant) -> str:
    return ":".join(map(str, variant))


def _rare_snps(data: Data, chromosome: str) -> tuple[list[Variant], list[Variant]]:
    """Those that are just rare enough for a mask, and those with a few carriers."""
    listed, rarer = [], []
    for variant in (it for it in data.listed if it.chromosome == chromosome):
        if variant.ref + variant.alt in ("AC", "AG", "CA", "CT", "GA", "GT", "TC", "TG"):
            dosages = np.concatenate([*data.dosages(variant).values()])
            frequency = np.nansum(dosages) / len(dosages) / 2
            listed += [variant] if 0.005 < frequency < 0.0095 else []
            rarer += [variant] if 0 < frequency < 0.003 else []
    return listed, rarer


class _Pools:
    """Stands for a file of genotypes, whose records are a site's pools."""

    def __init__(self, site: Site, members: list[list[Variant]]) -> None:
        self.site, self.members = site, members

    def open(self) -> Callable[[int], np.ndarray]:
        def read(number: int) -> np.ndarray:
            found = (it for it in map(self.site.dosages, self.members[number]) if it is not None)
            return np.nan_to_num([*found]).max(axis=0)

        return read


def with_pools(data: Data) -> Data:
    """Gives each site its pools, if the list has any."""
    pools = {name: variant for variant, name in data.listed.items() if variant.ref == "N"}
    members = defaultdict(list)
    for line in (data.folder / ANNOTATIONS).read_text().splitlines() if pools else []:
        name, gene, _ = line.split()
        if (variant := Variant.of(*name.split(":"))) not in data.listed:
            members[pools[f"{gene}.{CLASS}"]].append(variant)
    for site in data.sites.values():
        file = _Pools(site, [*members.values()])
        site.places |= {pool: (file, number) for number, pool in enumerate(members)}
    return data


@cache
def changed_pools(before: Data, after: Data) -> set[str]:
    """The names of the pools in which anybody's dosage has changed."""
    pools = {variant: name for variant, name in after.listed.items() if variant.ref == "N"}
    every = lambda data, pool: np.concatenate([*data.dosages(pool).values()])
    return {it for pool, it in pools.items() if (every(before, pool) != every(after, pool)).any()}


def problems(data: Data, model: Model, masks: list[dict], rows: Export) -> Iterator[str]:
    """`rows` is the scan's last export, and `data` are the inputs that it fits."""
    design, variants = Design(data, model, list(data.sites)), {}
    for row in (rows.row(line) for line in rows.lines if "\tOK\t" in line):
        variants[row["ID"]] = Variant.of(row["CHROM"], row["POS"], row["REF"], row["ALT"])

    def column(unit: str) -> np.ndarray:
        found = data.dosages(variants[unit])
        parts = [found[site][chosen] for site, chosen in design.analysed.items()]
        return filled(np.concatenate(parts), design.groups)

    for mask in (mask for mask in masks if mask["BETA"] != "NA"):
        if withheld := set(units := mask["UNITS"].split(",")) - variants.keys():
            yield f"{mask['GENE']} has {withheld}, which have no estimate"
            continue
        (fit,) = reference.fit_all(design, [sum(map(column, units))])
        error = max(abs(float(mask["BETA"]) - fit.beta), abs(float(mask["SE"]) - fit.se))
        if mask["METHOD"] != fit.method or not error <= TOLERANCE:
            yield f"{mask} should be {fit}"
