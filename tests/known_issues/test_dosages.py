"""What plink2 and bcftools make of sound dosages gives the right rows, or is left out."""

import subprocess

import numpy as np

from .marker import known_issue
from .study import FIELDS, Study, snps, write_records

ON_X = snps(40, "X", 5_000_000)
EXPORT = "plink2 --threads 1 --memory 700 --pfile in --out out --export"


def study_of(tmp_path, commands, errors, missing=0, frequency=0.3):
    """Site a has the `site.bcf` that the commands make of the PGEN `in`. Even rows are males.

    Each haplotype's dosage is one of the `errors` away from 0 or 1, and the share `missing` of
    those off X is missing.
    """
    study, records = Study(tmp_path, snps(10) + ON_X, sites=4), {}
    for variant, dosages in study.dosages.items():
        has_alt = study.random.random((300, 2)) < frequency
        pair = np.abs(has_alt - study.random.choice(errors, (300, 2)))
        if variant in ON_X:
            dosages[::2] = 2 * (study.random.random(600) < 0.3)
        records[variant] = []
        for row, both in enumerate(pair):
            own = both[:1] if variant in ON_X and row % 2 == 0 else both
            if study.random.random() < missing and variant not in ON_X:
                dosages[row], cell = np.nan, "./.:."
            else:
                dosages[row] = 2 * own.mean()
                cell = "/".join(f"{it:.0f}" for it in own) + f":{own.sum():g}"
            records[variant].append(cell)
    study.write(own_genotypes="a")
    write_records(tmp_path / "in.vcf.gz", study.ids(), records, FIELDS)
    sexes = [f"{person} {1 + row % 2}\n" for row, person in enumerate(study.ids())]
    (tmp_path / "sex.psam").write_text("#IID SEX\n" + "".join(sexes))
    make = "plink2 --threads 1 --memory 700 --vcf in.vcf.gz dosage=DS --psam sex.psam --make-pgen"
    for command in [f"{make} --out in", *commands]:
        subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    (tmp_path / "site.bcf").rename(study.file("genotypes.bcf"))
    study.accept_without(ON_X)
    return study


@known_issue("the file looks diploid")
def test_males_whose_calls_were_all_overwritten_are_not_halved(start, tmp_path):
    commands = ["bcftools +setGT in.vcf.gz -Ob -o site.bcf -- -t a -n c:0/0"]
    study_of(tmp_path, commands, errors=[0, 0.125, 0.25]).start_and_check(start)


@known_issue("a DS above 1.1 is taken to show a female")
def test_males_without_calls_are_not_halved_under_another_threshold(start, tmp_path):
    commands = [
        "plink2 --threads 1 --memory 700 --pfile in --hard-call-threshold 0.4 --make-pgen --out in",
        f"{EXPORT} vcf vcf-dosage=DS-force",
        "bcftools annotate -x FORMAT/GT -Ob -o site.bcf out.vcf",
    ]
    study_of(tmp_path, commands, errors=[0, 0.375]).start_and_check(start)


@known_issue("in a merged file, an HDS without a call or a DS may be sound", strict=False)
def test_missing_people_in_a_merged_bcf_from_plink2_stay_missing(start, tmp_path):
    commands = [
        f"{EXPORT} bcf vcf-dosage=HDS-force",
        "bcftools query -l out.bcf | head -150 >some",
        "bcftools view -S some -Ob -o 1.bcf out.bcf && bcftools index 1.bcf",
        "bcftools view -S ^some -Ob -o 2.bcf out.bcf && bcftools index 2.bcf",
        "bcftools merge -Ob -o site.bcf 1.bcf 2.bcf",
    ]
    # A stray HDS above 1 would stop the import, so the variants are rare.
    study = study_of(tmp_path, commands, errors=[0, 0, 0.125], missing=0.03, frequency=0.02)
    study.start_and_check(start)


@known_issue("only a haploid call beside a GP shows that their order is reversed")
def test_reversed_probabilities_of_uncalled_males_are_not_used(start, tmp_path):
    commands = [f"{EXPORT} bcf vcf-dosage=GP", "mv out.bcf site.bcf"]
    study_of(tmp_path, commands, errors=[0, 0, 0.25]).start_and_check(start)
