"""Panels and targets with a known truth: coalescent simulations, and real 1000 Genomes haplotypes.

A data set is a folder with panel.vcf.gz, array.vcf.gz, genetic.map (also as plink.map and minimac.map) and truth.npz.
"""

import subprocess
from pathlib import Path

import numpy as np

EXAMPLES = Path("/usr/share/doc/shapeit4/examples/test")  # Debian's shapeit4-example
MARKERS_PER_MB = 1240 / 6  # a 600,000-marker array


def chr20_map():
    table = np.loadtxt(EXAMPLES / "chr20.b37.gmap.gz", skiprows=1)
    return table[:, 0], table[:, 2]


def write_vcf(path, prefix, sites, haplotypes):
    """`haplotypes` has a row per site, and two adjacent columns per person."""
    people = haplotypes.shape[1] // 2
    names = "\t".join(f"{prefix}{i}" for i in range(people))
    line = np.frombuffer(b"0|0\t" * (people - 1) + b"0|0\n", dtype=np.uint8).copy()
    with (
        open(path, "wb") as out,
        subprocess.Popen(["bgzip", "-l2"], stdin=subprocess.PIPE, stdout=out) as bgzip,
    ):
        bgzip.stdin.write(
            b'##fileformat=VCFv4.2\n##contig=<ID=20>\n##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">\n'
            + f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{names}\n".encode()
        )
        for (position, ref, alt), row in zip(sites, haplotypes):
            line[0::2] = row + ord("0")
            bgzip.stdin.write(
                f"20\t{position}\t.\t{ref}\t{alt}\t.\t.\t.\tGT\t".encode() + line.tobytes()
            )
    subprocess.run(["tabix", "-f", path], check=True)


def write(folder, sites, panel, targets, rng):
    folder.mkdir(parents=True, exist_ok=True)
    positions = np.array([site[0] for site in sites])
    frequency = panel.sum(axis=1, dtype=np.int64) / panel.shape[1]
    common = np.flatnonzero(np.minimum(frequency, 1 - frequency) >= 0.05)
    markers = round(MARKERS_PER_MB * (positions[-1] - positions[0]) / 1e6)
    typed = np.sort(rng.choice(common, markers, replace=False))
    write_vcf(folder / "panel.vcf.gz", "panel", sites, panel)
    write_vcf(folder / "array.vcf.gz", "target", [sites[i] for i in typed], targets[typed])
    knots = list(zip(*chr20_map()))
    (folder / "genetic.map").write_text(
        "pos\tchr\tcM\n" + "".join(f"{p:.0f}\t20\t{c}\n" for p, c in knots)
    )
    (folder / "plink.map").write_text("".join(f"20\t.\t{c}\t{p:.0f}\n" for p, c in knots))
    (folder / "minimac.map").write_text(
        "#chrom\tpos\tcM\n" + "".join(f"20\t{p:.0f}\t{c}\n" for p, c in knots)
    )
    truth = targets[:, 0::2] + targets[:, 1::2]
    np.savez_compressed(
        folder / "truth.npz", positions=positions, frequency=frequency, typed=typed, truth=truth
    )


def ancestry(seed, start, length, samples):
    import msprime
    import stdpopsim

    model = stdpopsim.get_species("HomSap").get_demographic_model("OutOfAfrica_2T12")
    demography = model.model.copy()
    if "ADMIXED" in samples:
        demography.add_population(name="ADMIXED", initial_size=100_000)
        for source in ("AFR", "EUR"):
            demography[source].initially_active = True
        demography.add_admixture(
            time=10, derived="ADMIXED", ancestral=["AFR", "EUR"], proportions=[0.5, 0.5]
        )
        demography.sort_events()
    position, cm = chr20_map()
    knots = np.concatenate(
        [[start], position[(position > start) & (position < start + length)], [start + length]]
    )
    rates = np.diff(np.interp(knots, position, cm)) / 100 / np.diff(knots)
    recombination = msprime.RateMap(position=knots - start, rate=rates)
    trees = msprime.sim_ancestry(
        samples, demography=demography, recombination_rate=recombination, random_seed=seed
    )
    return msprime.sim_mutations(trees, rate=model.mutation_rate, random_seed=seed)


def simulate(folder, seed, start, panel, targets, length=6_000_000):
    """`panel` and `targets` give people by population: AFR, EUR or ADMIXED (half and half, ten generations ago)."""
    samples = {name: panel.get(name, 0) + targets.get(name, 0) for name in {**panel, **targets}}
    trees = ancestry(seed, start, length, samples)
    in_panel = np.concatenate(
        [np.arange(2 * n) < 2 * panel.get(name, 0) for name, n in samples.items()]
    )
    haplotypes = int(in_panel.sum())
    # Every tool gets the same variants: those that pooling could keep, down to half the rarest bin's floor.
    floor = max(5, haplotypes // 2000)
    mutations = np.bincount(trees.mutations_site, minlength=trees.num_sites)
    sites, panel_rows, target_rows = [], [], []
    for variant in trees.variants(copy=False):
        count = np.count_nonzero(variant.genotypes)
        if mutations[variant.site.id] > 1 or count < floor:
            continue
        row = variant.genotypes.astype(np.uint8)
        if floor <= np.count_nonzero(row[in_panel]) <= haplotypes - floor:
            sites.append((start + int(variant.site.position), *variant.alleles))
            panel_rows.append(row[in_panel])
            target_rows.append(row[~in_panel])
    write(folder, sites, np.array(panel_rows), np.array(target_rows), np.random.default_rng(seed))


def read_haplotypes(path):
    query = ["bcftools", "query", "-f", r"%POS %REF %ALT [%GT|]\n", path]
    rows = {}
    for line in subprocess.run(
        query, check=True, capture_output=True, text=True
    ).stdout.splitlines():
        position, ref, alt, calls = line.split()
        rows[int(position), ref, alt] = np.frombuffer(calls.encode(), dtype=np.uint8)[0::2] - ord(
            "0"
        )
    return rows


def thousand_genomes(folder, seed):
    """502 Europeans over 3 Mb of chromosome 20, split at random into a panel of 400 and 102 targets."""
    # Despite its name, the second file keeps the project's phase, except for its last person.
    first, second = (
        read_haplotypes(EXAMPLES / name) for name in ("reference.vcf.gz", "unphased.vcf.gz")
    )
    sites = list({site[0]: site for site in first if site in second}.values())
    everyone = np.array([np.concatenate([first[site], second[site][:-2]]) for site in sites])
    rng = np.random.default_rng(seed)
    in_panel = np.repeat(rng.permutation(everyone.shape[1] // 2) < 400, 2)
    keep = np.flatnonzero(np.ptp(everyone[:, in_panel], axis=1) > 0)
    write(
        folder,
        [sites[i] for i in keep],
        everyone[keep][:, in_panel],
        everyone[keep][:, ~in_panel],
        rng,
    )
