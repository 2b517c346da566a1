"""A rerun without a lost group analyses the values with which its scan was admitted."""

import shutil
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import pytest
from oracle import Data, Model, Scan, compare, read_results

from .cluster import SMALL_GROUPS, Cluster, synth, until
from .cohorts import complete_dictionary, edit_phenotypes, read_phenotypes, write_phenotypes
from .test_models import write_predictions

REDUCE = ["--on-site-loss", "reduce", "--site-timeout", "10s"]


@pytest.fixture(params=["standard", "none"])
def cluster(request, tmp_path):
    data = synth(tmp_path / "data", sites=6, people=4000, variants=200)
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, policy=request.param) as cluster:
        cluster.kept, cluster.lost = cluster.status()["groups"]
        cluster.folder = cluster.data / "sites" / cluster.kept[0]
        yield cluster


@contextmanager
def planned_and_then_reduced(cluster, *scans):
    """Gives the ids once the scans are planned. One group's worker is paused until they end."""
    worker = f"{cluster.lost[0]}-worker-1"
    cluster.signal(worker, SIGSTOP)
    try:
        ids = [cluster.submit(*scan.arguments(), *REDUCE) for scan in scans]
        until(lambda: all(cluster.scan_status(id_)["people"] for id_ in ids), "the plans")
        yield ids
        cluster.run("scan", "wait", *ids, check=False)
    finally:
        cluster.signal(worker, SIGCONT)


def test_an_edit_does_not_reach_a_rerun(cluster, tmp_path):
    original = Data(shutil.copytree(cluster.data, tmp_path / "original"))
    groups = [cluster.kept, cluster.lost]
    scans = [Scan(trait, ["age"], groups=groups) for trait in ("height", "disease")]
    gateway = f"{cluster.kept[0]}-gateway"
    with planned_and_then_reduced(cluster, *scans) as ids:
        table = read_phenotypes(cluster.folder)
        write_phenotypes(cluster.folder, table.assign(height=-table["height"], age=table["bmi"]))
        copies = Path(cluster.node(name=gateway)["state_dir"]).glob("columns/*.table")
        links = [copy.stat().st_nlink for copy in copies]
        cluster.kill(gateway)
        cluster.start(gateway)
    for scan, id_ in zip(scans, ids):
        results = cluster.results(id_)
        report = compare(original, scan, results, site_sets=[cluster.kept], partial=True, jobs=1)
        assert report.require().kinds["OLS"] + report.kinds["ML"] > 100
    assert links == [2, 2]


def test_an_edited_formula_does_not_reach_a_rerun(cluster, tmp_path):
    original = shutil.copytree(cluster.data, tmp_path / "original")
    edit_phenotypes(original, lambda _, table: table.assign(derived=table.height + table.bmi))
    dictionary = cluster.data / "dictionary.tsv"
    dictionary.write_text("NAME\tTYPE\tFORMULA\nderived\tquantitative\theight + bmi\n")
    complete_dictionary(cluster.data)
    scan = Scan("derived", ["age"], groups=[cluster.kept, cluster.lost])
    with planned_and_then_reduced(cluster, scan) as (id_,):
        dictionary.write_text(dictionary.read_text().replace("+", "-"))
    results = cluster.results(id_)
    report = compare(Data(original), scan, results, site_sets=[cluster.kept], partial=True, jobs=1)
    assert report.require().kinds["OLS"] > 100


def test_edited_offsets_do_not_reach_a_rerun(cluster, tmp_path):
    for site in (cluster.data / "sites").iterdir():
        write_predictions(site, "step1")
    model = Model("height", ["age"], offsets="step1")
    listed = (path := cluster.folder / "step1_pred.list").read_text()
    with planned_and_then_reduced(cluster, model) as (id_,):
        path.write_text("height step1_1.loco\n")
    path.write_text(listed)
    reduced = [row for row in read_results(cluster.results(id_)) if row["STATUS"] == "OK"]
    fresh = read_results(cluster.scan(*model.arguments(), "--sites", ",".join(cluster.kept)))
    expected = {row["ID"]: row["BETA"] for row in fresh}
    assert len(reduced) > 100
    for row in reduced:
        assert float(row["BETA"]) == pytest.approx(float(expected[row["ID"]]), abs=1e-6)


def test_damaged_offsets_are_read_again_although_an_outsider_has_withdrawn(cluster):
    for site in (cluster.data / "sites").iterdir():
        write_predictions(site, "step1")
    table = read_phenotypes(cluster.folder)
    write_phenotypes(cluster.folder, table.assign(height=table.height.where(table.index > 0)))
    state = Path(cluster.node(name=f"{cluster.kept[0]}-gateway")["state_dir"])
    with planned_and_then_reduced(cluster, Model("height", offsets="step1")) as (id_,):
        (kept,) = state.glob("columns/*.predictions")
        kept.write_bytes(kept.read_bytes()[:-801] + bytes(801))
        (cluster.folder / "withdrawn.txt").write_text(table.IID[0] + "\n")
    assert cluster.scan_status(id_)["published"] > 100


def test_a_withdrawal_stops_a_rerun(cluster):
    with planned_and_then_reduced(cluster, Scan("height")) as (id_,):
        cluster.kill(f"{cluster.lost[0]}-gateway")
        withdrawn = read_phenotypes(cluster.folder).dropna()["IID"].iloc[0]
        (cluster.folder / "withdrawn.txt").write_text(withdrawn)
    status = cluster.scan_status(id_)
    assert status["state"] == "failed" and "submit it again" in status["reason"]


def test_a_rerun_goes_on_although_only_the_lost_group_has_an_excluded_label(cluster):
    for site in cluster.kept + cluster.lost:
        table = read_phenotypes(folder := cluster.data / "sites" / site)
        is_other = (table.index % 2 == 0) & (site in cluster.lost)
        write_phenotypes(folder, table.assign(origin=["ab"[int(other)] for other in is_other]))
    cluster.kill(f"{cluster.lost[0]}-gateway")
    status = cluster.outcome(cluster.submit("--pheno", "height", "--keep-if", "origin!=b", *REDUCE))
    assert status["published"] > 0, status["reason"]
