"""An analyst names a genome build, and the variant list is anchored to one."""

import pandas as pd

from .marker import known_issue, require
from .study import Study, snps

GRCH38 = [(10_001, 2_781_479), (155_701_383, 156_030_895)]


def on_grch38(tmp_path):
    """Writes variants of which the last are hemizygous on GRCh38 and pseudoautosomal on GRCh37."""
    study = Study(tmp_path, snps(20, "X", 5_000_000) + snps(10, "X", 155_000_000))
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
    return data


def test_a_build_that_contradicts_the_list_fails_the_scan(start, tmp_path):
    cluster = start(on_grch38(tmp_path))
    model = ("--pheno", "y", "--x-males", "0/1", "--males", "sex=1", "--build")
    status = cluster.outcome(cluster.submit(*model, "b37"))
    assert status["state"] == "failed" and "elsewhere than GRCh38" in status["reason"]
    assert (pd.read_csv(cluster.scan(*model, "b38"), sep="\t").STATUS == "OK").all()


@known_issue("the frozen variant list does not say to which build it is anchored")
def test_an_export_is_not_labelled_with_another_build_than_the_lists(start, tmp_path):
    cluster = start(on_grch38(tmp_path))
    cluster.scan("--pheno", "y", "--name", "x")
    export = ("scan", "results", "x", "--format", "ssf", "--out", tmp_path / "x.tsv.gz")
    cluster.run(*export, "--assembly", "GRCh38")
    done = cluster.run(*export, "--assembly", "GRCh37", check=False)
    require(done.returncode, "the metadata say GRCh37")
