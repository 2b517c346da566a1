"""A site of a local cluster never comes back without its withdrawals."""

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, synth
from e2e.test_array_sites import synth_arrays
from known_issues.study import Study, write_records

from .test_local_again import refusal, shorten_list


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=4, people=1200, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        yield cluster


def people(cluster, trait="age"):
    cluster.wait(scan := cluster.submit("--pheno", trait))
    return cluster.scan_status(scan)["people"]


def test_a_site_that_returns_keeps_its_withdrawal_list(cluster, tmp_path):
    everyone, folder = people(cluster), cluster.data / "sites/site01"
    cluster.down()
    (registry := tmp_path / "registry.txt").write_text("s1p1\ns1p2\n")
    settings = cluster.config("site01-gateway")
    settings.write_text(f'withdrawn = "{registry}"\n' + settings.read_text())
    away = folder.rename(tmp_path / "away")
    cluster.up()
    cluster.down()
    away.rename(folder)
    cluster.up()
    assert people(cluster) == everyone - 2


def test_a_renamed_folder_is_refused(cluster):
    everyone, folder = people(cluster), cluster.data / "sites/site01"
    cluster.down()
    renamed = folder.rename(folder.with_name("oslo"))
    assert "name its folder site01 again" in refusal(cluster, cluster.state)
    renamed.rename(folder)
    cluster.up()
    assert people(cluster) == everyone


def test_a_renamed_site_with_one_sample_fewer_keeps_its_withdrawals(tmp_path):
    study = Study(tmp_path, sites=4)
    data = study.write()
    study.file("withdrawn.txt").write_text("a5\na6\n")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        assert people(cluster, "y") == 1198
        cluster.down()
        study.file("withdrawn.txt").write_text("a5\n")
        fewer = {variant: calls[:-1] for variant, calls in study.calls().items()}
        write_records(study.file("genotypes.vcf.gz"), study.ids()[:-1], fewer)
        renamed = (data / "sites/a").rename(data / "sites/oslo")
        assert "1 of the people who withdrew at the former site a" in refusal(
            cluster, cluster.state
        )
        (renamed / "withdrawn.txt").write_text("a5\na6\n")
        cluster.up()
        assert people(cluster, "y") == 1197


def test_a_renamed_site_that_imputes_keeps_its_withdrawals(tmp_path):
    data = synth_arrays(tmp_path / "data", sites=4, people=1200, variants=300)
    folder = data / "sites/site01"
    (folder / "withdrawn.txt").write_text("s1p1\ns1p2\n")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        people(cluster)
        cluster.down()
        (folder / "withdrawn.txt").write_text("")
        folder.rename(folder.with_name("oslo"))
        assert "2 of the people who withdrew" in refusal(cluster, cluster.state)


def remove_genotypes(folder):
    for path in folder.glob("genotypes.*"):
        path.unlink()


def test_a_site_returns_with_its_store_after_deleting_its_imported_files(cluster, tmp_path):
    rows = cluster.scan("--pheno", "age").read_bytes()
    everyone, folder = people(cluster), cluster.data / "sites/site01"
    away = folder.rename(tmp_path / "away")
    cluster.up()
    # A member without its files is no obstacle either.
    for site in away, cluster.data / "sites/site02":
        remove_genotypes(site)
    away.rename(folder)
    cluster.up()
    assert cluster.scan("--pheno", "age").read_bytes() == rows
    (folder / "withdrawn.txt").write_text("s1p1\ns1p2\n")
    assert people(cluster) == everyone - 2


def test_a_site_without_files_does_not_return_to_another_variant_list(cluster, tmp_path):
    folder = cluster.data / "sites/site01"
    remove_genotypes(away := folder.rename(tmp_path / "away"))
    cluster.up()
    charter = (cluster.state / "charter.toml").read_bytes()
    shorten_list(cluster.data)
    away.rename(folder)
    assert "site site01 must import again" in refusal(cluster, cluster.state)

    folder.rename(away)
    cluster.up()
    away.rename(folder)
    assert "site01: has no genotypes" in refusal(cluster, cluster.state)
    assert (cluster.state / "charter.toml").read_bytes() == charter


def test_a_site_without_files_does_not_return_with_new_exclusions(cluster, tmp_path):
    folder = cluster.data / "sites/site01"
    remove_genotypes(away := folder.rename(tmp_path / "away"))
    cluster.up()
    charter = (cluster.state / "charter.toml").read_bytes()
    chrom, pos, _, ref, alt = (
        (cluster.state / "variants.tsv").read_text().splitlines()[-1].split()[:5]
    )
    (away / "exclude.txt").write_text(f"{chrom}:{pos}:{ref}:{alt}\n")
    away.rename(folder)
    assert "site01: has no genotypes" in refusal(cluster, cluster.state)
    assert (cluster.state / "charter.toml").read_bytes() == charter
