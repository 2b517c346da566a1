"""No freeze is taken while a site's A/T and C/G SNPs are on another strand than the others'."""

import re
from contextlib import closing

import pytest
from known_issues.study import MODEL, Study, call, snps, write_records
from known_issues.support import estimates
from oracle import Variant

from .cluster import NO_ADMISSION, Cluster, Failed, cofit, synth, until

PALINDROMIC = [Variant("1", 2_000_000 + 1000 * k, *("AT", "CG")[k % 2]) for k in range(40)]


def write_flipped(study, sites):
    study.write()
    for site in sites:
        flipped = {v: list(map(call, 2 - study.dosages[v][study.at(site)])) for v in PALINDROMIC}
        path = study.file("genotypes.vcf.gz", site)
        write_records(path, study.ids(site), study.calls(site) | flipped)
    return study.data


def refusal(cluster):
    with pytest.raises(Failed, match="A/T and C/G SNPs") as failure:
        cluster.up()
    assert "exclude_palindromic" in str(failure.value)
    return str(failure.value)


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION)
    yield cluster
    cluster.close()


def test_a_large_flipped_site_is_named_and_can_correct_its_files(cluster, tmp_path):
    study = Study(tmp_path, snps(200) + PALINDROMIC, sites=3, people=[100, 1000, 100])
    write_flipped(study, "b")
    said = refusal(cluster)
    assert "SNPs of site b are on another strand" in said and not re.search(r"site [ac]\b", said)
    study.write()
    cluster.up()
    rows = estimates(cluster, *MODEL.arguments())
    assert len(rows) == 240 and not study.first_wrong(rows)


def test_a_flipped_site_can_leave_those_snps_out(tmp_path):
    study = Study(tmp_path, snps(200) + PALINDROMIC)
    with closing(Cluster(write_flipped(study, "a"), tmp_path / "state")) as cluster:
        assert "SNPs of site a are" in refusal(cluster)
        config, table = cluster.config("a-gateway"), "[genotypes]\n"
        config.write_text(config.read_text().replace(table, table + "exclude_palindromic = true\n"))
        cofit("import", "--gateway", config)
        cluster.up()
        study.accept_without(PALINDROMIC)
        rows = estimates(cluster, *MODEL.arguments())
        assert len(rows) == 240 and not study.first_wrong(rows)


def test_a_worker_knows_the_list_if_no_gateway_does(cluster, tmp_path):
    study = Study(tmp_path, snps(200) + PALINDROMIC, sites=3)
    write_flipped(study, "c")
    refusal(cluster)
    for site in study.sites:
        gateway, worker = (cluster.config(f"{site}-{node}") for node in ("gateway", "worker-1"))
        table = re.search(r"(?s)\[genotypes\]\n.*?(?=\n\[\w|\Z)", gateway.read_text())[0]
        gateway.write_text(gateway.read_text().replace(table, ""))
        worker.write_text(worker.read_text() + "\n" + table)
    for node in cluster.nodes():
        cluster.start(node["name"])
    until(lambda: cluster.run("doctor", check=False).returncode == 0, "the sites are ready")
    done = cluster.run("freeze", "--variants", study.data / "variants.tsv", check=False)
    assert done.returncode != 0 and "SNPs of site c are" in done.stderr


def test_evenly_divided_sites_are_stopped(cluster, tmp_path):
    write_flipped(Study(tmp_path, snps(200) + PALINDROMIC, sites=4), "ab")
    assert "neither strand has a majority" in refusal(cluster)


def test_a_flipped_site_is_told_from_distant_ancestries(cluster, tmp_path):
    error = {"preset": "diverse", "site-error": "site03:ambiguous-strand"}
    synth(tmp_path / "data", sites=4, people=2000, variants=1500, **error)
    assert "SNPs of site site03 are on another strand" in refusal(cluster)
