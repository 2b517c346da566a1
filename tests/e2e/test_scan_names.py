"""Names of scans and of output files mean what the analyst typed."""

import os

import pytest

from .cluster import Cluster, cofit, synth


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("names")
    synth(folder / "data", sites=3, people=900, variants=200)
    with Cluster(folder / "data", folder / "state", policy="none") as cluster:
        yield cluster


def test_a_short_name_is_not_taken_for_the_start_of_an_id(cluster):
    other = cluster.submit("--pheno", "height")
    name = other[:3]
    assert "there is no scan" in cluster.run("scan", "status", name, check=False).stderr
    named = cluster.submit("--pheno", "disease", "--name", name)
    assert cluster.scan_status(name)["id"] == named
    assert cluster.scan_status(other[:6])["id"] == other


@pytest.mark.parametrize("command,kind", [("results", "tsv"), ("report", "html"), ("loci", "tsv")])
def test_the_name_of_a_file_need_not_be_utf8(cluster, tmp_path, command, kind):
    scan = cluster.submit("--pheno", "height", "--request-key", "one")
    cluster.wait(scan)
    out = tmp_path / (os.fsdecode(b"gr\xf6\xdfe.") + kind)
    cluster.run("scan", command, scan, "--out", out)
    assert out.stat().st_size > 0


def test_an_output_replaces_only_a_file_of_its_own_kind(cluster, tmp_path):
    site = min((cluster.data / "sites").iterdir())
    precious = tmp_path / "phenotypes.tsv"
    precious.write_bytes(before := (site / "phenotypes.tsv").read_bytes())
    for words in (
        ["variants", "union", cluster.data / "variants.tsv"],
        ["qc", "--gateway", cluster.config(f"{site.name}-gateway")],
    ):
        assert "exists and is not" in cofit(*words, "--out", precious, check=False).stderr
        assert precious.read_bytes() == before
        for _ in range(2):
            cofit(*words, "--out", tmp_path / words[0])


def test_a_copy_with_empty_cells_verifies_under_its_scans_name(cluster):
    cluster.wait(scan := cluster.submit("--pheno", "height", "--name", "tall"))
    export = cluster.results(scan)
    assert "\tNA\t" in export.read_text()
    export.write_text(export.read_text().replace("\tNA\t", "\t\t"))
    cluster.run("verify", export, "--scan", "tall")
    assert cluster.run("verify", export, "--scan", scan[:2], check=False).returncode == 1
