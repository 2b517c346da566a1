"""A scan reads only those chromosomes of an earlier store that its files still give."""

import json

import pytest
from e2e.cluster import until

from .fixture import RELEASES, restore, set_input_times
from .test_stored_formats import check_finishes

pytestmark = pytest.mark.parametrize("release", [RELEASES / "0.2.0"], ids=["0.2.0"], indirect=True)


def start_each_node(cluster):
    """`local up` would want the files, and would import them after a change of settings."""
    for node in cluster.status()["nodes"]:
        cluster.start(node["name"])


def submit(cluster, trait, chromosome):
    return cluster.submit("--pheno", trait, "--covar", "age", "--chr", chromosome)


def check_declines(cluster, scan):
    until(lambda: "cannot confirm from the files" in str(cluster.scan_status(scan)), "a decline")
    status = cluster.scan_status(scan)
    assert status["published"] == 0 and "`cofit import`" in str(status)
    cluster.run("scan", "cancel", scan)


def test_a_misread_chromosome_is_declined_and_the_others_are_scanned(release, tmp_path):
    cluster = restore(release, tmp_path, trusted=False)
    # One variant of chromosome 1 changes, in a file that keeps its size and time. That leaves a store
    # which looks current and holds other dosages. Chromosome 2 is in the same chunk.
    bed = cluster.data / "sites/a/genotypes.bed"
    bed.write_bytes(bed.read_bytes()[:3] + b"\xaa" * 30 + bed.read_bytes()[33:])
    set_input_times(tmp_path)
    try:
        start_each_node(cluster)
        check_declines(cluster, submit(cluster, "urate", "1"))
        cluster.wait(scan := submit(cluster, "iron", "2"))
        status = cluster.scan_status(scan)
    finally:
        cluster.close()
    assert status["published"] == 200 and "earlier release" not in str(status["notices"])


def test_an_x_of_unknown_scale_is_declined_until_the_site_declares_it(release, tmp_path):
    cluster = restore(release, tmp_path, trusted=False)
    with cluster:
        check_declines(cluster, submit(cluster, "urate", "X"))
    # Site f has only dosages, which do not show whether its men were halved.
    (cluster.data / "sites/f/declarations.toml").write_text('sex = "ploidy"\n')
    with cluster:
        arguments = json.loads((release / "scans.json").read_text())["new"]
        check_finishes(cluster, release, "new", cluster.submit(*arguments))
        cluster.wait(submit(cluster, "iron", "X"))


def test_a_store_whose_files_are_gone_is_declined(release, tmp_path):
    cluster = restore(release, tmp_path, trusted=False)
    for path in cluster.data.glob("sites/a/genotypes.*"):
        path.unlink()
    try:
        start_each_node(cluster)
        check_declines(cluster, submit(cluster, "iron", "2"))
    finally:
        cluster.close()
