"""Makes the cohorts on which `reversed_alleles.py` tries the sites' vote.

Each cohort is a list of five sites' dosages, with a row for each variant. The first site is the odd one.
The real genotypes are those of Debian's packages of examples. The others come from msprime, under
the model of Gutenkunst et al. (2009), as stdpopsim defines it.
"""

import gzip
import subprocess
import tarfile
import tempfile
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Dosages = NDArray[np.float32]
Cohort = list[Dosages]

SITES = 5
MAX_REAL_VARIANTS = 60_000
SIMULATED_PEOPLE = 500
SHAPEIT = Path("/usr/share/doc/shapeit4/examples/test")
GEMMA = Path("/usr/share/doc/gemma/example")
BOLT = Path("/usr/share/doc/bolt-lmm/examples/examples.tar.xz")


def shell(script: str, folder: str = ".") -> str:
    command = ["bash", "-eo", "pipefail", "-c", script]
    return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout


def minor_frequency(dosages: Dosages) -> NDArray[np.floating]:
    frequency = np.nansum(dosages, axis=1) / np.maximum(1, 2 * np.isfinite(dosages).sum(axis=1))
    minor: NDArray[np.floating] = np.minimum(frequency, 1 - frequency)
    return minor


def common(cohort: Cohort, minimum: float = 0.01) -> Cohort:
    keep = minor_frequency(np.hstack(cohort)) > minimum
    return [site[keep] for site in cohort]


def dealt(dosages: Dosages) -> Cohort:
    """Deals the people out to the sites."""
    return common([dosages[:, site::SITES] for site in range(SITES)])


def from_bed(bed: bytes, bim: bytes) -> Cohort:
    """Reads the first variants that have a position, in the genome's order."""
    places = [(fields[0], int(fields[3])) for fields in map(bytes.split, bim.splitlines())]
    order = sorted((at for at, place in enumerate(places) if place[1] > 0), key=places.__getitem__)
    packed = np.frombuffer(bed, np.uint8, offset=3).reshape(len(places), -1)
    # The last byte of a variant may be padding.
    codes = packed[order[:MAX_REAL_VARIANTS], :-1, None] >> np.array([0, 2, 4, 6], np.uint8) & 3
    return dealt(np.array([2, np.nan, 1, 0], np.float32)[codes.reshape(len(codes), -1)])


def gemma(name: str) -> Cohort:
    bed, bim = (gzip.decompress((GEMMA / f"{name}.{it}.gz").read_bytes()) for it in ["bed", "bim"])
    return from_bed(bed, bim)


def bolt() -> Cohort:
    with tempfile.TemporaryDirectory() as folder, tarfile.open(BOLT) as archive:
        archive.extractall(folder)
        return from_bed(*(Path(folder, f"EUR_subset.{it}").read_bytes() for it in ["bed", "bim"]))


def sequenced(is_imputed: bool) -> Cohort:
    """Returns 503 Europeans of the 1000 Genomes Project. The first site's hundred may be imputed."""
    with tempfile.TemporaryDirectory() as folder:
        shell(
            f"""for n in reference unphased; do
                  bcftools view -m2 -M2 -v snps {SHAPEIT}/$n.vcf.gz | bcftools norm -d all -Ob -o $n.bcf
                  bcftools index $n.bcf
                done
                bcftools merge reference.bcf unphased.bcf -Ob -o all.bcf; bcftools index all.bcf
                bcftools query -l reference.bcf | head -100 > first""",
            folder,
        )

        def read(people: str) -> Dosages:
            text = shell(
                f"bcftools view -S {people} all.bcf | bcftools query -f '[%GT]\\n'", folder
            )
            cells = np.array([list(line.encode()) for line in text.splitlines()], np.uint8)
            calls: Dosages = (cells[:, 0::3] + cells[:, 2::3] - 2 * ord("0")).astype(np.float32)
            return calls

        first, others = read("first"), read("^first")
        if is_imputed:
            text = shell(
                """bcftools view -S ^first reference.bcf -Ob -o panel.bcf; bcftools index panel.bcf
                   minimac4 --compress-reference panel.bcf > panel.msav
                   bcftools view -q 0.05:minor reference.bcf | bcftools view -S first \\
                     | awk '/^#/ || NR % 10 == 0' | bcftools view -Ob -o array.bcf
                   bcftools index array.bcf
                   minimac4 panel.msav array.bcf -f DS -o imputed.bcf
                   bcftools query -f '[%DS ]\\n' imputed.bcf""",
                folder,
            )
            first = np.loadtxt(text.splitlines(), np.float32)
    return common([first, *(others[:, site :: SITES - 1] for site in range(SITES - 1))])


@cache
def continents(seed: int) -> tuple[Dosages, NDArray[np.floating]]:
    """Simulates five European sites, an East Asian and an African one. It also returns the positions."""
    import stdpopsim

    human = stdpopsim.get_species("HomSap")
    model = human.get_demographic_model("OutOfAfrica_3G09")
    contig = human.get_contig(length=4e6, mutation_rate=model.mutation_rate)
    people = {"CEU": SITES * SIMULATED_PEOPLE, "CHB": SIMULATED_PEOPLE, "YRI": SIMULATED_PEOPLE}
    trees = stdpopsim.get_engine("msprime").simulate(model, contig, people, seed=seed)
    ids = {population.metadata["name"]: population.id for population in trees.populations()}
    samples = np.concatenate([trees.samples(ids[name]) for name in people])
    kept = [
        (variant.site.position, (variant.genotypes > 0).reshape(-1, 2).sum(axis=1, dtype=np.int8))
        for variant in trees.variants(samples=samples, copy=False)
        if 0.005 < np.mean(variant.genotypes > 0) < 0.995
    ]
    return np.array([it[1] for it in kept], np.float32), np.array([it[0] for it in kept])


def simulated(odd_site: int, is_array: bool, seed: int) -> Cohort:
    """Joins four stretches. An array has a marker for each 5 kb, which is over 5% in Europe."""
    stretches = []
    for dosages, positions in map(continents, range(4 * seed + 1, 4 * seed + 5)):
        if is_array:
            markers = np.flatnonzero(minor_frequency(dosages[:, :SIMULATED_PEOPLE]) > 0.05)
            dosages = dosages[markers[np.unique(positions[markers] // 5000, return_index=True)[1]]]
        stretches.append(dosages)
    sites = np.hsplit(np.vstack(stretches), SITES + 2)
    return common([sites[odd_site], *sites[1:SITES]])


def cohorts(seed: int) -> dict[str, Callable[[], Cohort]]:
    """Returns the maker of each cohort, by its name."""
    real: dict[str, Callable[[], Cohort]] = {
        "sequenced": partial(sequenced, False),
        "imputed": partial(sequenced, True),
        "array": partial(gemma, "HLC"),
        "sparse-array": bolt,
        "mice": partial(gemma, "mouse_hs1940"),
    }
    return real | {
        name + "-array" * is_array: partial(simulated, site, is_array, seed)
        for name, site in [("europe", 0), ("east-asia", SITES), ("africa", SITES + 1)]
        for is_array in [False, True]
    }
