"""An analyst names a genome build, and the variant list is anchored to one."""

import pandas as pd
from known_issues.study import Study, snps

from .cluster import NO_ADMISSION, Cluster

GRCH38 = [(10_001, 2_781_479), (155_701_383, 156_030_895)]


def test_a_build_that_contradicts_the_list_is_refused(tmp_path):
    """The variants are hemizygous on GRCh38 and pseudoautosomal on GRCh37."""
    study = Study(tmp_path, snps(30, "X", 155_000_000))
    study.table["sex"] = 1 + study.table.index % 2
    for dosages in study.dosages.values():
        dosages[::2] = 2 * (study.random.random(len(dosages) // 2) < 0.3)
    data = study.write()
    for site in study.sites:
        study.file("declarations.toml", site).write_text('sex = "phenotypes.tsv"\n')
    header = ["##reference=GRCh38", *(f"##pseudoautosomal={a}-{b}" for a, b in GRCH38)]
    header += ["#CHROM\tPOS\tID\tREF\tALT\tSHIFT"]
    lines = [f"X\t{v.position}\t.\t{v.ref}\t{v.alt}\t0" for v in study.dosages]
    (data / "variants.tsv").write_text("\n".join([*header, *lines, ""]))
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:

        def refusal(*words):
            done = cluster.run("scan", *words, check=False)
            assert done.returncode
            return done.stderr

        model = ("--pheno", "y", "--x-males", "0/1", "--males", "sex=1")
        assert "another build than GRCh38" in refusal("submit", *model, "--build", "b37")
        stated = pd.read_csv(cluster.scan(*model, "--build", "b38"), sep="\t")
        implied = pd.read_csv(cluster.scan(*model, "--name", "x"), sep="\t")
        assert (stated.STATUS == "OK").all() and implied.equals(stated)
        export = ("results", "x", "--format", "ssf", "--out", tmp_path / "x.tsv.gz", "--assembly")
        assert "another build than GRCh38" in refusal(*export, "hg19")
        cluster.run("scan", *export, "GRCh38.p14")
