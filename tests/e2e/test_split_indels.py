"""An indel beside another record keeps its own dosages, or is set aside with a notice."""

import numpy as np
import pytest
from known_issues.study import MODEL, Study, call, snps, write_records
from oracle import Variant, read_results

from .cluster import NO_ADMISSION, Cluster
from .cohorts import declare, plink2

# The list has the genome's REF first at all but `REF_LAST` and `BESIDE_SNP`.
NO_REF, WRONG_CALL, IN_DOUBT = (Variant("1", 2_000_000 + 100 * k, "A", "AT") for k in range(3))
RARE, RARE_WRONG_CALL, REF_LAST = (Variant("1", 3_000_000 + 100 * k, "AT", "A") for k in range(3))
BESIDE_SNP = Variant("1", 4_000_000, "AT", "A")


def longer(variant):
    return variant._replace(ref="A", alt="ATT")


def write(study, site, dosages, path, swapped=()):
    """Writes the site's true records and these others, with the `swapped` ones turned round."""
    own = {v: d[study.at(site)] for v, d in study.dosages.items()} | dosages
    own = dict((v.swapped(), 2 - d) if v in swapped else (v, d) for v, d in own.items())
    return write_records(path, study.ids(site), {v: list(map(call, d)) for v, d in own.items()})


def without_ref(study, site, variant, wrong_calls):
    """Everyone has one insertion or the other."""
    third = 2 - study.dosages[variant][study.at(site)]
    third[np.flatnonzero(third == 0)[:wrong_calls]] = 1
    return {longer(variant): third}


@pytest.fixture(scope="module")
def scanned(tmp_path_factory):
    indels = [NO_REF, WRONG_CALL, IN_DOUBT, RARE, RARE_WRONG_CALL, REF_LAST, BESIDE_SNP]
    study = Study(tmp_path_factory.mktemp("indels"), [*snps(30), *indels], sites=6)
    major = [*snps(30)[::3], RARE, RARE_WRONG_CALL]
    study.dosages |= {variant: 2 - study.dosages[variant] for variant in major}
    study.write(own_genotypes="abcd")
    source = study.folder / "source.vcf.gz"

    # Site a has plink2's BGEN, with REF last.
    others = without_ref(study, "a", NO_REF, 0) | without_ref(study, "a", WRONG_CALL, 1)
    as_bgen = ["--export", "bgen-1.2", "id-paste=iid"]
    plink2("--vcf", write(study, "a", others, source), *as_bgen, "--out", study.file("genotypes"))
    study.file("genotypes.sample").unlink()
    declare(study.file(""), ref="last")

    # Site b has a BED with the major allele first, and very rare insertions beside major deletions.
    others = {}
    for variant, copies in [(RARE, [1]), (RARE_WRONG_CALL, [1, 2])]:
        others[longer(variant)] = third = np.zeros(300)
        third[[np.argmax(study.dosages[variant][study.at("b")] == k) for k in copies]] = 1
    write(study, "b", others, source, swapped=major)
    plink2("--vcf", source, "--make-bed", "--out", study.file("genotypes", "b"))

    # Site c has a VCF that states the other REF.
    others = without_ref(study, "c", IN_DOUBT, 1)
    # Its record A>AT,G was split, and every second person has G in the place of AT.
    reference = study.dosages[BESIDE_SNP][study.at("c")]
    third = (2 - reference) * (np.arange(300) % 2)
    others |= {BESIDE_SNP: reference + third, BESIDE_SNP._replace(ref="G"): 2 - third}
    write(study, "c", others, study.file("genotypes.vcf.gz", "c"), [*study.dosages, *others])

    # Site d has a BGEN whose first allele is the genome's REF.
    insertion = 2 - study.dosages[REF_LAST][study.at("d")]
    third = insertion * (np.arange(300) % 2)
    others = {REF_LAST: 2 - (insertion - third), longer(REF_LAST): third}
    write(study, "d", others, source, swapped=study.dosages)
    plink2("--vcf", source, *as_bgen, "ref-first", "--out", study.file("genotypes", "d"))
    study.file("genotypes.sample", "d").unlink()

    for site in "bcd":
        declare(study.file("", site), ref="listed")
    lost = {"b": [RARE, RARE_WRONG_CALL], "c": [IN_DOUBT, BESIDE_SNP], "d": [REF_LAST]}
    for site, variants in lost.items():
        for variant in variants:
            study.dosages[variant][study.at(site)] = np.nan
    with Cluster(study.data, study.folder / "state", NO_ADMISSION) as cluster:
        scan = cluster.submit(*MODEL.arguments())
        cluster.wait(scan)
        return study, read_results(cluster.results(scan)), cluster.scan_status(scan)["notices"]


@pytest.mark.parametrize(
    "variant",
    [NO_REF, WRONG_CALL, IN_DOUBT, RARE, RARE_WRONG_CALL, REF_LAST, BESIDE_SNP],
    ids=["no-ref", "wrong-call", "in-doubt", "rare", "rare-wrong-call", "ref-last", "beside-snp"],
)
def test_the_row_is_that_of_the_pooled_fit(scanned, variant):
    study, rows, _ = scanned
    rows = [row for row in rows if row["POS"] == str(variant.position)]
    assert [row["STATUS"] for row in rows] == ["OK"]
    assert not study.first_wrong(rows)


def test_only_the_sites_whose_files_leave_it_open_are_named(scanned):
    assert [notice[5] for notice in scanned[2] if "another record" in notice] == list("bcd")
