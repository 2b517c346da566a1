"""Writes the small input data of a release's fixture: five BED sites and one with dosages."""

import gzip
import random

SITES = ["a", "b", "c", "d", "e", "f"]
DOSAGE_SITE = "f"
PEOPLE_PER_SITE = 120
# A little more than one chunk of a genotype store, which holds 512 variants.
VARIANTS_PER_CHROMOSOME = {"1": 300, "2": 200, "X": 30}
VARIANTS = [
    (chromosome, 5_000_000 + 1000 * index, f"v{chromosome}_{index}", "A", "G")
    for chromosome, count in VARIANTS_PER_CHROMOSOME.items()
    for index in range(count)
]


def write_table(path, rows):
    path.write_text("".join("\t".join(map(str, row)) + "\n" for row in rows))


def draw_person(rng, name):
    age, level = rng.randint(30, 75), rng.gauss(0, 1)
    return {
        "IID": name,
        "disease": int(rng.random() < 0.35),
        "level": round(level + age / 50, 3),
        **{trait: round(rng.gauss(0, 1), 3) for trait in ("height", "weight", "pulse", "glucose")},
        **{trait: round(rng.gauss(0, 1), 3) for trait in ("urate", "iron", "calcium", "albumin")},
        "age": age,
        "age_corrected": age,
        "sex": rng.randint(1, 2),
        "diet": rng.choice(["mixed", "vegetarian", "vegan"]),
    }


def draw_call(rng, index, person):
    """Returns a count of ALT alleles, or None for a missing call."""
    if index % 50 == 7:  # Only cases carry it, so the logistic fit needs Firth's penalty.
        return int(person["disease"] and rng.random() < 0.3)
    if index % 40 == 3 and rng.random() < 0.15:
        return None
    frequency = [0.002, 0.03, 0.1, 0.3, 0.002, 0.85][index % 6]
    alleles = [rng.random() < frequency for _ in range(2)]
    is_haploid = VARIANTS[index][0] == "X" and person["sex"] == 1
    return 2 * alleles[0] if is_haploid else sum(alleles)


def write_bed(folder, people, calls):
    write_table(folder / "genotypes.fam", [(0, p["IID"], 0, 0, p["sex"], -9) for p in people])
    bim = [(chromosome, name, 0, at, alt, ref) for chromosome, at, name, ref, alt in calls]
    write_table(folder / "genotypes.bim", bim)
    codes, bed = {2: 0, None: 1, 1: 2, 0: 3}, bytearray(b"l\x1b\x01")
    for row in calls.values():
        for first in range(0, len(row), 4):
            bed.append(sum(codes[call] << 2 * k for k, call in enumerate(row[first : first + 4])))
    (folder / "genotypes.bed").write_bytes(bed)


def write_vcf(rng, folder, people, calls):
    def dosage(call):
        if call is None:
            return "."
        return f"{abs(call - rng.uniform(0, 0.3)):.2f}" if rng.random() < 0.1 else str(call)

    columns = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT".split()
    lines = [
        ["##fileformat=VCFv4.2"],
        *([f"##contig=<ID={chromosome}>"] for chromosome in VARIANTS_PER_CHROMOSOME),
        ['##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">'],
        columns + [person["IID"] for person in people],
        *([*variant, ".", ".", ".", "DS", *map(dosage, row)] for variant, row in calls.items()),
    ]
    text = "".join("\t".join(map(str, line)) + "\n" for line in lines)
    (folder / "genotypes.vcf.gz").write_bytes(gzip.compress(text.encode(), mtime=0))


def write_data(data):
    rng = random.Random(1)
    for site in SITES:
        folder = data / "sites" / site
        folder.mkdir(parents=True)
        people = [draw_person(rng, f"{site}{number}") for number in range(PEOPLE_PER_SITE)]
        if site == "a":  # A scan on each age column would single this person out.
            people[3]["age_corrected"] += 1
        write_table(folder / "phenotypes.tsv", [people[0], *(p.values() for p in people)])
        calls = {
            variant: [draw_call(rng, index, person) for person in people]
            for index, variant in enumerate(VARIANTS)
            if not (site == "b" and index % 60 == 9)
        }
        if site == DOSAGE_SITE:
            write_vcf(rng, folder, people, calls)
        else:
            write_bed(folder, people, calls)
    write_table(data / "variants.tsv", [("CHROM", "POS", "ID", "REF", "ALT"), *VARIANTS])
