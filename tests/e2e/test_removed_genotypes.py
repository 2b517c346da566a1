"""A site that has removed its genotype files keeps its store while the others import again."""

import pytest
from known_issues.study import MODEL, Study, snps, variant_id, write_records
from oracle import read_results

from .cluster import NO_ADMISSION, Cluster, Failed, until


def test_local_up_succeeds_unless_a_new_list_needs_the_removed_files(tmp_path):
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


def test_a_new_exclusion_is_refused_until_the_files_are_back(tmp_path):
    study = Study(tmp_path, sites=4)
    study.write()
    exclude, genotypes = study.file("exclude.txt"), study.file("genotypes.vcf.gz")
    first, second = (variant_id(variant) + "\n" for variant in snps(2))
    exclude.write_text(first)
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.down()
        genotypes.rename(tmp_path / "away")
        # The same exclusions in other words change nothing.
        exclude.write_text("chr" + first)
        cluster.up()
        cluster.down()

        exclude.write_text(first + second)
        with pytest.raises(Failed) as failure:
            cluster.up()
        assert "now excluded" in failure.value.stderr
        doctor = cluster.run("doctor", cluster.config("a-gateway"), check=False)
        assert doctor.returncode and "now excluded" in doctor.stdout
        for node in cluster.nodes():
            cluster.start(node["name"])
        scan_id = cluster.submit(*MODEL.arguments())
        until(lambda: cluster.log("a-gateway").count("now excluded") > 2, "three refusals")
        until(lambda: "site a has no workers" in str(cluster.scan_status(scan_id)), "the wait")
        assert not cluster.scan_status(scan_id)["published"]
        cluster.run("scan", "cancel", scan_id)

        (tmp_path / "away").rename(genotypes)
        cluster.up()
        for variant in snps(2):
            study.dosages[variant][study.at("a")] = float("nan")
        rows = read_results(cluster.scan(*MODEL.arguments()))
        assert len(rows) == 30 and not study.first_wrong(rows)
