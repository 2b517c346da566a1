"""A hold names its likely cause, also where that is not in the analyst's model."""

import pytest
from e2e.cluster import Cluster
from known_issues.study import Study, write_records

from .cohort import run


@pytest.mark.parametrize("sites, check", [(3, "size check"), (6, "pair check")])
def test_a_hold_carries_the_warning_of_a_site_whose_ids_match_nobody(tmp_path, sites, check):
    study = Study(tmp_path, sites=sites)
    placeholders = [f"(anonymous_sample_{row})" for row in range(300)]
    write_records(study.file("genotypes.vcf.gz", "b"), placeholders, study.calls("b"))
    with Cluster(study.write(own_genotypes="b"), tmp_path / "state") as cluster:
        dry_run = cluster.run("scan", "submit", "--pheno", "y", "--dry-run", check=False)
        for reason in [dry_run.stderr, run(cluster, "y")["reason"]]:
            assert check in reason and reason.count("Warning") == 1
            assert "site b: sample ids in its phenotype file do not match" in reason
