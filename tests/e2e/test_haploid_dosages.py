"""What plink2 and bcftools make of sound dosages gives the right rows, or is left out."""

import subprocess

import numpy as np
from known_issues.study import FIELDS, Study, call, snps, write_records

from .cohorts import declare, write_sexes
from .input_contract import assert_not_misread

ON_X = snps(40, "X", 5_000_000)
EXPORT = "plink2 --threads 1 --memory 700 --pfile in --out out --export"


def write_others(study):
    """The other sites have diploid calls, with males as 0/0 or 1/1."""
    study.write(own_genotypes="a")
    for site in study.sites[1:]:
        declare(study.file("", site), sex="ploidy")


def study_of(tmp_path, commands, errors):
    """Site a has the `site.bcf` that the commands make of the PGEN `in`. Even rows are males.

    Each haplotype's dosage is one of the `errors` away from 0 or 1.
    """
    study, records = Study(tmp_path, snps(10) + ON_X, sites=4), {}
    for variant, dosages in study.dosages.items():
        has_alt = study.random.random((300, 2)) < 0.3
        pair = np.abs(has_alt - study.random.choice(errors, (300, 2)))
        if variant in ON_X:
            dosages[::2] = 2 * (study.random.random(600) < 0.3)
        records[variant] = []
        for row, both in enumerate(pair):
            own = both[:1] if variant in ON_X and row % 2 == 0 else both
            dosages[row] = 2 * own.mean()
            records[variant].append("/".join(f"{it:.0f}" for it in own) + f":{own.sum():g}")
    write_others(study)
    write_records(tmp_path / "in.vcf.gz", study.ids(), records, FIELDS)
    write_sexes(tmp_path / "sex.psam", study.ids(), [True, False] * 150)
    make = "plink2 --threads 1 --memory 700 --vcf in.vcf.gz dosage=DS --psam sex.psam --make-pgen"
    for command in [f"{make} --out in", *commands]:
        subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    (tmp_path / "site.bcf").rename(study.file("genotypes.bcf"))
    study.accept_without(ON_X)
    return study


def test_males_without_calls_are_not_halved_under_another_threshold(tmp_path):
    commands = [
        "plink2 --threads 1 --memory 700 --pfile in --hard-call-threshold 0.4 --make-pgen --out in",
        f"{EXPORT} vcf vcf-dosage=DS-force",
        "grep -v '^##source' out.vcf | bcftools annotate -x FORMAT/GT -Ob -o site.bcf",
    ]
    assert_not_misread(study_of(tmp_path, commands, errors=[0, 0.375]), '`sex = "FILE"`')


def test_reversed_probabilities_of_uncalled_males_are_not_used(tmp_path):
    commands = [
        f"{EXPORT} bcf vcf-dosage=GP",
        "bcftools view -h out.bcf | grep -v '^##source' >header",
        "bcftools reheader -h header -o site.bcf out.bcf",
    ]
    study = study_of(tmp_path, commands, errors=[0, 0, 0.25])
    declare(study.file(""), sex=str(tmp_path / "sex.psam"))
    assert_not_misread(study, "the test `haploid-gp`")


def test_batches_on_two_scales_of_mt_are_not_used(tmp_path):
    on_mt = snps(40, "MT", 100)
    study, records = Study(tmp_path, snps(10) + on_mt, sites=4), {}
    for variant, dosages in study.dosages.items():
        scale = np.ones(300)
        if variant in on_mt:
            dosages[:], scale[:12] = 2 * (study.random.random(1200) < 0.1), 0.5
        records[variant] = [f"{it:g}" for it in scale * dosages[:300]]
    write_others(study)
    write_records(study.file("genotypes.vcf.gz"), study.ids(), records, {"DS": FIELDS["DS"]})
    study.accept_without(on_mt)
    declare(study.file(""), haploid_ds="0-2")
    assert_not_misread(study, "the test `scale`")


def test_women_whom_plink2_wrote_keep_a_short_x_without_calls(tmp_path):
    study = Study(tmp_path, snps(10) + ON_X, sites=4)
    for place, variant in enumerate(ON_X):
        study.dosages[variant] = study.dosages[ON_X[place - place % 10]].copy()
    write_others(study)
    for variant in ON_X:
        here = study.dosages[variant][:300]
        here += (here == 1) * study.random.choice([-0.0625, 0, 0.0625], 300)
    records = {v: [f"{call(round(d))}:{d:g}" for d in it[:300]] for v, it in study.dosages.items()}
    write_records(tmp_path / "in.vcf.gz", study.ids(), records, FIELDS)
    write_sexes(tmp_path / "sex.psam", study.ids(), [False] * 300)
    for command in [
        "plink2 --threads 1 --memory 700 --vcf in.vcf.gz dosage=DS --psam sex.psam"
        " --make-pgen --out in",
        f"{EXPORT} vcf vcf-dosage=DS-force",
        f"bcftools annotate -x FORMAT/GT -Ob -o {study.file('genotypes.bcf')} out.vcf",
    ]:
        subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    declare(study.file(""), sex=str(tmp_path / "sex.psam"))
    assert_not_misread(study)


def test_a_haploid_ds_beside_a_double_dot_keeps_its_scale(tmp_path):
    haploid = snps(20, "MT", 100)
    cells = {"0:0": 0, "1:1": 2, "./.:0.25": 0.5, "./.:0.9375": 0.9375}
    study, records = Study(tmp_path, snps(10) + haploid, sites=4), {}
    for variant, dosages in study.dosages.items():
        records[variant] = [f"{call(it)}:{it:g}" for it in dosages[:300]]
        if variant in haploid:
            records[variant] = list(study.random.choice(list(cells), 300))
            dosages[:] = 2 * (study.random.random(1200) < 0.3)
            dosages[:300] = [cells[cell] for cell in records[variant]]
    write_others(study)
    write_records(study.file("genotypes.vcf.gz"), study.ids(), records, FIELDS)
    study.accept_without(haploid)
    assert_not_misread(study, '`haploid_ds = "0-1"`')
