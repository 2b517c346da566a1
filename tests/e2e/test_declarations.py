"""Declarations reach the import from the settings and from a local cluster's data."""

import json

import pytest
from known_issues.study import Study, snps, write_records
from oracle import Variant, read_results

from .cluster import NO_ADMISSION, Cluster, Failed, cofit
from .cohorts import declare, export

PALINDROMIC = Variant("1", 2_000_000, "A", "T")


@pytest.fixture
def study(tmp_path):
    """Site a has a BED, whose strand it has declared."""
    study = Study(tmp_path, [*snps(30), PALINDROMIC], sites=4)
    study.write(own_genotypes="a")
    source = write_records(tmp_path / "a.vcf.gz", study.ids(), study.calls())
    export(["--vcf", source], study.file(""), "bed")
    return study


def test_a_local_cluster_follows_the_declarations_in_its_data(study, tmp_path):
    def called():
        return read_results(cluster.scan("--pheno", "y"))[-1]["N_CALLED"]

    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        assert called() == "1200"
        study.file("declarations.toml").unlink()
        assert '`strand = "forward"`' in cluster.up().stderr and called() == "900"
        declare(study.file(""), ref="last")
        assert "warning" not in cluster.up().stderr and called() == "1200"


def test_each_pattern_has_its_own_declarations_and_draft(study, tmp_path):
    export(["--vcf", tmp_path / "a.vcf.gz"], study.file(""), "bgen-1.2")
    cofit("site", "init", "--allow-all", "genotypes.bed", "*.bgen", cwd=study.file(""))
    settings = study.file("gateway.toml")
    start = settings.read_text().partition("[genotypes]")[0]

    def check(*files, shared=""):
        table = f'files = [{", ".join(files)}]\nvariants = "../../variants.tsv"\n{shared}'
        settings.write_text(f"{start}[genotypes]\n{table}")
        return cofit("site", "check", "--config", settings).stdout

    entries = [line for line in check('"genotypes.bed"', '"*.bgen"').split("\n") if "{" in line]
    assert entries == [
        '{ path = "genotypes.bed", strand = "forward" }',
        '{ path = "*.bgen", ref = "first" }',
    ]
    assert "warning" not in check('"genotypes.bed"', entries[1], shared='ref = "last"')
    assert not study.file("state").exists()
    assert json.loads(cofit("import", "--gateway", settings, "--json").stdout)["absent"] == 0
    with pytest.raises(Failed, match="unknown field `refs`"):
        check('{ path = "*.bgen", refs = "first" }')


def test_the_check_names_a_code_among_the_phenotypes(study):
    study.table.loc[7, "age"] = -9
    study.write(own_genotypes="a")
    cofit("site", "init", "--allow-all", "genotypes.bed", "--ref", "last", cwd=study.file(""))
    study.file("our-variants.tsv").rename(study.file("variants.tsv"))
    study.file("recode.txt").write_text("Age -9=NA\n")
    done = cofit("site", "check", "--json", check=False, cwd=study.file(""))
    assert "line 1 of recode.txt names the column `Age`" in done.stderr
    found = json.loads(done.stdout)
    assert done.returncode != 0 and found["drafts"] == found["failures"] == []
    (problem,) = found["phenotype_problems"]
    assert all(word in problem for word in ["line 9", "age", "-9"])
