"""What a site can learn about the panel's people from plain Li-Stephens (minimac4), and from cofit.

    python bench/imputation/attacks.py FOLDER [SCENARIO [METHOD...]]

Needs what accuracy.py needs, and shares its FOLDER. Exits with 1 if the reconstruction target is missed.

Reconstruction follows Mosca and Cho (2023): start from one rare allele, impute, believe the answer
next to what is already believed, and ask again until the haplotype spans the region.
Membership inference asks whether a person whose genome the attacker already holds is in the panel.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from accuracy import METHODS, SCENARIOS, pooled, run
from datasets import chr20_map, read_haplotypes, write_vcf
from scoring import read_dosages

TRIES = 100
MARKER_STRIDE = 8
# In cM plus 0.2 per Mb: the first step out from the seed, the longest, and how far past the ends the steps go on.
FIRST_STEP, LONGEST_STEP, SETTLING = 0.01, 0.2, 0.4
DOUBT = 0.15
# A haplotype counts as recovered with at most this share of wrong alleles.
WHOLE = 0.001
NO_CALL = ord(".") - ord("0") + 256


def attacked(k, options=""):
    """A site runs the imputation itself, so it can skip the checks of its array, or the jumps."""
    prepare, command = pooled(k)
    return prepare, f"{command} --no-checks {options}"


TARGETS = {
    "minimac4": METHODS["minimac4"],
    "pooling off": attacked(1),
    "k = 5": attacked(5),
    "k = 5, no jumps": attacked(5, "--no-jumps"),
    "k = 3, no jumps": attacked(3, "--no-jumps"),
}


def impute(folder, method, sites, typed, haplotypes):
    """Dosages by site and person. A site that the method leaves out has NaN."""
    query, answer = (f"{part}-{method.replace(' ', '')}.vcf.gz" for part in ("query", "answer"))
    # minimac4 stops unless the first person has every call.
    write_vcf(
        folder / query, "query", [sites[row] for row in typed], np.pad(haplotypes, ((0, 0), (2, 0)))
    )
    run(folder, TARGETS[method][1].replace("array.vcf.gz", query).replace("out.vcf.gz", answer))
    dosages, absent = read_dosages(folder / answer), np.full(1 + haplotypes.shape[1] // 2, np.nan)
    return np.array([dosages.get(position, absent) for position, _, _ in sites])[:, 1:]


def reconstruct(folder, method, sites, frequency):
    """The attacker knows the panel's sites and their frequencies, and otherwise only the answers."""
    positions = np.array([position for position, _, _ in sites])
    place = np.interp(positions, *chr20_map()) + 0.2e-6 * positions
    central = np.argsort(np.abs(place - (place[0] + place[-1]) / 2))[: 12 * TRIES]
    seeds = central[np.argsort(frequency[central], kind="stable")[:TRIES]]
    offset = place[:, None] - place[seeds]
    believed = np.full(offset.shape, NO_CALL, dtype=np.uint8)
    believed[seeds, np.arange(TRIES)] = 1
    is_marker = (np.arange(len(sites)) % MARKER_STRIDE == 0)[:, None]
    typed = np.union1d(np.flatnonzero(is_marker), seeds)
    reach, step, side = {-1: 0.0, 1: 0.0}, FIRST_STEP, 1
    while min(reach.values()) < np.abs(offset).max() + SETTLING:
        answer = impute(folder, method, sites, typed, np.repeat(believed[typed], 2, axis=1)) / 2
        answer = np.where(np.isnan(answer), frequency[:, None], answer)
        # One side at a time, or each could follow another carrier of the seed.
        side, step = -side, min(1.25 * step, LONGEST_STEP)
        reach[side] += step
        open_ = (
            is_marker & (believed == NO_CALL) & (side * offset > 0) & (side * offset <= reach[side])
        )
        # Of the doubtful alleles only the nearest is guessed. That settles whom to follow, and so the others.
        doubtful = open_ & (np.abs(answer - 0.5) < DOUBT)
        doubtful[np.where(doubtful, np.abs(offset), np.inf).argmin(axis=0), np.arange(TRIES)] = (
            False
        )
        believed = np.where(open_ & ~doubtful, answer > 0.5, believed)
    return (answer > 0.5).astype(np.uint8)


def score_guesses(guesses, panel, positions):
    """For each guess: the share of alleles that differ from the nearest haplotype, its longest exact match,
    and how many people have a haplotype that is the same throughout."""
    errors, longest, owners = [], [], []
    packed = np.packbits(panel, axis=0).T.copy()
    for guess in guesses.T:
        differences = np.bitwise_count(packed ^ np.packbits(guess)).sum(axis=1)
        errors.append(differences.min() / len(guess))
        owners.append(len(set(np.flatnonzero(differences <= WHOLE * len(guess)) // 2)))
        stretches = (
            np.diff(positions[[0, *np.flatnonzero(panel[:, haplotype] != guess), -1]]).max()
            for haplotype in np.argsort(differences)[:50]
        )
        longest.append(max(stretches) / 1e6)
    return np.array(errors), np.array(longest), np.array(owners)


def membership(folder, method, sites, panel, data):
    """The AUC, and the share of members found at 1% false alarms, of how well a person's rare alleles impute."""
    typed, people = data["typed"], 500
    members = panel[:, : 2 * people]
    outsiders = np.array(list(read_haplotypes(folder / "array.vcf.gz").values()))
    dosages = impute(
        folder, method, sites, typed, np.hstack([members[typed], outsiders[:, : 2 * people]])
    )
    genotypes = np.hstack([members[:, 0::2] + members[:, 1::2], data["truth"][:, :people]])
    rare = (data["frequency"] < 0.01) & ~np.isnan(dosages[:, 0])
    carried = genotypes[rare] > 0
    scores = (np.log(dosages[rare] + 0.002) * carried).sum(axis=0) / np.maximum(
        carried.sum(axis=0), 1
    )
    inside, outside = scores[:people], scores[people:]
    return (inside[:, None] > outside).mean(), (inside > np.quantile(outside, 0.99)).mean()


def attack(folder, method):
    data, rows = dict(np.load(folder / "truth.npz")), read_haplotypes(folder / "panel.vcf.gz")
    sites, panel = list(rows), np.array(list(rows.values()))
    errors, longest, owners = score_guesses(
        reconstruct(folder, method, sites, data["frequency"]), panel, data["positions"]
    )
    auc, found = membership(folder, method, sites, panel, data)
    print(
        f"{method}: of {TRIES} tries, {np.mean(errors <= WHOLE):.0%} gave a whole haplotype with 99.9% of its alleles,"
        f" and {np.mean(errors <= 0.01):.0%} with 99%; the best had {1 - errors.min():.2%}\n"
        f"  {np.sum(owners == 1)} of those recovered belong to a single person\n"
        f"  longest exact stretch: median {np.median(longest):.2f} Mb, most {longest.max():.2f} Mb\n"
        f"  membership: AUC {auc:.3f}; {found:.1%} of members found at 1% false alarms",
        flush=True,
    )
    return np.mean(errors <= WHOLE)


def main(root, name="5000-a", *methods):
    folder, methods = Path(root).resolve() / name, methods or tuple(TARGETS)
    if not (folder / "truth.npz").exists():
        SCENARIOS[name](folder)
    for method in methods:
        run(folder, TARGETS[method][0])
    with ProcessPoolExecutor(len(methods)) as pool:
        recovered = dict(zip(methods, pool.map(partial(attack, folder), methods)))
    is_met = recovered.get("minimac4", 1) >= 0.4 and all(
        share <= 0.01 for method, share in recovered.items() if method.startswith("k = 5")
    )
    print(
        "met:" if is_met else "MISSED:",
        "at least 40% from plain Li-Stephens, and at most 1% from k = 5",
    )
    return not is_met


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
