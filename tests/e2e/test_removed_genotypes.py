"""A site that has removed its genotype files keeps its store while the others import again."""

import pytest
from known_issues.study import MODEL, Study, snps, write_records
from oracle import read_results

from .cluster import NO_ADMISSION, Cluster, Failed


def test_a_local_cluster_starts_unless_a_new_list_needs_the_removed_files(tmp_path):
    study = Study(tmp_path, sites=3)
    study.write()
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.down()
        study.file("genotypes.vcf.gz").unlink()
        changed = study.dosages[snps(1)[0]]
        changed[study.at("b")] = changed[study.at("b")][::-1]
        write_records(study.file("genotypes.vcf.gz", "b"), study.ids("b"), study.calls("b"))
        cluster.up()
        rows = read_results(cluster.scan(*MODEL.arguments()))
        assert len(rows) == 30 and not study.first_wrong(rows)

        given = study.data / "variants.tsv"
        given.write_text("".join(given.read_text().splitlines(keepends=True)[:-1]))
        with pytest.raises(Failed) as failure:
            cluster.up()
        assert "has no genotypes" in failure.value.stderr
