"""A file that names variants has its effect however it is written, or is refused."""

import gzip
import subprocess

import pytest
from known_issues.study import MODEL, Study, snps, variant_id
from oracle import read_results

from .cluster import NO_ADMISSION, Cluster, Failed


def test_lists_that_r_wrote_exclude_and_extract_their_variants(tmp_path):
    study = Study(tmp_path, sites=4)
    study.write()
    rows = [f'"{k + 1}" "{variant_id(variant)}"\n' for k, variant in enumerate(snps(5))]
    study.file("exclude.txt").write_text('"x"\n' + "".join(rows[:2]))
    for variant in snps(2):
        study.dosages[variant][study.at("a")] = float("nan")
    (tmp_path / "wanted").write_text('"","x"\n' + "".join(rows).replace(" ", ","))
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        assert not study.first_wrong(read_results(cluster.scan(*MODEL.arguments())))
        chosen = cluster.scan(*MODEL.arguments(), "--extract", tmp_path / "wanted")
        assert len(read_results(chosen)) == 5


def test_an_exclude_file_that_cannot_name_a_listed_variant_stops_the_import(tmp_path):
    study = Study(tmp_path, sites=3)
    study.write()
    study.file("exclude.txt").write_text("rs1\nrs2\n")
    with pytest.raises(Failed) as failure, Cluster(study.data, tmp_path / "state", NO_ADMISSION):
        pass
    assert "would exclude none" in failure.value.stderr


def test_an_id_with_an_apostrophe_is_extracted(tmp_path):
    study = Study(tmp_path, sites=3)
    study.write()
    first, second = map(variant_id, snps(2))
    listed = study.data / "variants.tsv"
    listed.write_text(listed.read_text().replace(first, "APOA5_3'UTR"))
    (tmp_path / "wanted").write_text(f"APOA5_3'UTR\n{second}\n")
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        chosen = cluster.scan(*MODEL.arguments(), "--extract", tmp_path / "wanted")
        assert len(read_results(chosen)) == 2


@pytest.mark.parametrize("name", ["1:1001000", "chr1_1001000_C_T", "rs2"])
def test_a_name_that_means_a_listed_variant_in_vain_stops_the_import(tmp_path, name):
    """Only the site's own file calls the second variant rs2."""
    study, (first, second) = Study(tmp_path, sites=4), map(variant_id, snps(2))
    study.write()
    genotypes = study.file("genotypes.vcf.gz")
    text = gzip.decompress(genotypes.read_bytes()).replace(second.encode(), b"rs2")
    genotypes.write_bytes(subprocess.check_output(["bgzip"], input=text))
    study.file("exclude.txt").write_text(f"{first}\n{name}\n")
    with pytest.raises(Failed) as failure, Cluster(study.data, tmp_path / "state", NO_ADMISSION):
        pass
    assert f"{name}, which seems to mean the listed variant {second}" in failure.value.stderr
    study.file("exclude.txt").write_text(f"{first}\n{name}\n{second}\nrs3\n1:5\n")
    with Cluster(study.data, tmp_path / "corrected", NO_ADMISSION) as cluster:
        rows = read_results(cluster.scan(*MODEL.arguments()))
    assert [int(row["N_CALLED"]) for row in rows[:3]] == [900, 900, 1200]


def test_a_dot_names_no_variant(tmp_path):
    study, first = Study(tmp_path, snps(30) + snps(1, "X", 5_000_000), sites=3), snps(1)[0]
    study.write()
    study.file("exclude.txt").write_text("CHROM,ID\n1,1:5:A:C\nX,.\n")
    listed = study.data / "variants.tsv"
    listed.write_text(listed.read_text().replace(variant_id(snps(2)[1]), "."))
    (tmp_path / "wanted").write_text(f"{variant_id(first)}\n.\nX:5000000:A:G\n")
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        rows = read_results(cluster.scan(*MODEL.arguments(), "--extract", tmp_path / "wanted"))
    assert [(row["CHROM"], row["N_CALLED"]) for row in rows] == [("1", "900"), ("X", "900")]


def test_names_that_only_happen_to_be_a_sites_own_ids_do_not_stop_the_import(tmp_path):
    study, names = Study(tmp_path, sites=4), list(map(variant_id, snps(6)))
    study.write()
    listed = study.data / "variants.tsv"
    listed.write_text(listed.read_text().replace(names[0], "rs1"))
    genotypes = study.file("genotypes.vcf.gz")
    text = gzip.decompress(genotypes.read_bytes()).decode()
    # The list's ID of another variant, a place on an earlier build, a table's cell and a comment.
    for name, own in zip(names[1:], ["rs1", "1:7:G:A", "rs4", "rs5"]):
        text = text.replace(name, own)
    genotypes.write_bytes(subprocess.check_output(["bgzip"], input=text.encode()))
    study.file("exclude.txt").write_text("# rs5 stays in\nrs1\n1:7:G:A\n1:1003000:T:A\trs4\n")
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        rows = read_results(cluster.scan(*MODEL.arguments()))
    assert [int(row["N_CALLED"]) for row in rows[:6]] == [900] + [1200] * 5


def test_a_sites_own_id_that_looks_like_a_place_stops_the_import(tmp_path):
    study, name = Study(tmp_path, sites=4), variant_id(snps(1)[0])
    study.write()
    own = "rs7:" + name.partition(":")[2]  # As in the panels of IMPUTE2.
    genotypes = study.file("genotypes.vcf.gz")
    text = gzip.decompress(genotypes.read_bytes()).decode().replace(name, own)
    genotypes.write_bytes(subprocess.check_output(["bgzip"], input=text.encode()))
    study.file("exclude.txt").write_text(f"{own}\n")
    with pytest.raises(Failed, match="would not exclude it"):
        with Cluster(study.data, tmp_path / "state", NO_ADMISSION):
            pass
