"""`cofit local up` on a cluster that exists follows the genotypes and the list in its data."""

import shutil

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, synth
from e2e.cohorts import plink2
from oracle import Data, Scan, compare

HEIGHT = Scan("height", ["age"])


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        yield cluster


def to_hard_calls(data, in_place):
    files = data / "sites/site01/genotypes"
    how = ["--make-pgen", "erase-dosage"] if in_place else ["--make-bed"]
    plink2("--pfile", files, *how, "--out", data / "new")
    for path in files.parent.glob("genotypes.*"):
        path.unlink()
    for path in data.glob("new.*"):
        shutil.move(path, files.with_suffix(path.suffix))


def shorten_list(data):
    path = data / "variants.tsv"
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-5]))


@pytest.mark.parametrize(
    "change",
    [lambda data: to_hard_calls(data, True), lambda data: to_hard_calls(data, False), shorten_list],
    ids=["same names", "another format", "list"],
)
def test_changed_files_are_imported_and_frozen(cluster, change):
    before = cluster.scan(*HEIGHT.arguments())
    assert "freeze" not in cluster.up().stderr
    change(cluster.data)
    assert compare(Data(cluster.data), HEIGHT, before, jobs=1).problems
    assert "freeze" in cluster.up().stderr
    compare(Data(cluster.data), HEIGHT, cluster.scan(*HEIGHT.arguments()), jobs=1).require()
    cluster.run("verify", "--online", before)


def test_rules_that_would_not_apply_cause_a_warning(cluster):
    assert "warning" not in cluster.up().stderr
    cluster.options["policy"] = "strict"
    assert "keeps its own, under the policy none" in cluster.up().stderr
    cluster.options["policy"], cluster.rules["min_difference"] = None, 0
    assert "keeps its own" in cluster.up().stderr
