"""While an entry could mean somebody, that person is left out, or the site waits and says why."""

import json
import shutil
from pathlib import Path

import pytest
from oracle import read_results

from .cluster import NO_ADMISSION, Cluster, cofit, synth, until
from .cohorts import read_phenotypes, write_phenotypes
from .settings import settings_of

GATEWAY, PEOPLE = "site01-gateway", 3000


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("withdrawals") / "data"
    return synth(folder, sites=3, people=PEOPLE, variants=100)


@pytest.fixture
def cluster(data, tmp_path):
    copy = shutil.copytree(data, tmp_path / "data")
    with Cluster(copy, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        cluster.folder = cluster.data / "sites/site01"
        cluster.list = cluster.folder / "withdrawn.txt"
        cluster.state_dir = Path(cluster.node(name=GATEWAY)["state_dir"])
        yield cluster


def left_out(cluster, scan=None):
    """How many people a scan of a trait that everybody has leaves out."""
    scan = scan or cluster.submit("--pheno", "age")
    cluster.wait(scan)
    return PEOPLE - int(read_results(cluster.results(scan))[0]["N"])


def waiting_scan(cluster, phrase):
    scan = cluster.submit("--pheno", "age")

    def has_answered():
        status = cluster.scan_status(scan)
        assert status["published"] == 0, status
        return phrase in (status["reason"] or "")

    until(has_answered, phrase)
    return scan


def decide(cluster, *words):
    done = cofit("withdrawals", *words, "--gateway", cluster.config(GATEWAY), "--json")
    return [doubt["entry"] for doubt in json.loads(done.stdout)["doubts"]]


def test_every_id_on_a_line_is_left_out(cluster):
    cluster.list.write_text("s1p1 s1p2\ns1p3, s1p4, s1p5\n")
    assert left_out(cluster) == 5


def test_the_site_waits_until_an_unknown_id_is_corrected_or_confirmed(cluster):
    cluster.list.write_text("s1p1s1p2\nnever-genotyped\n")
    scan = waiting_scan(cluster, "matches no genotyped sample")
    assert decide(cluster, "review") == ["never-genotyped", "s1p1s1p2"]
    assert decide(cluster, "confirm", "never-genotyped") == ["s1p1s1p2"]
    cluster.list.write_text("s1p1\ns1p2\nnever-genotyped\n")
    assert decide(cluster, "forget", "s1p1s1p2") == []
    assert left_out(cluster, scan) == 2


def test_a_half_copied_list_withdraws_nobody_else_unnoticed(cluster):
    cluster.list.write_text("s1p200\ns1p12")
    assert left_out(cluster) == 2
    cluster.list.write_text("s1p200\ns1p123\n")
    scan = waiting_scan(cluster, "cut short")
    assert decide(cluster, "forget", "s1p12") == []
    assert left_out(cluster, scan) == 2


def test_a_lost_copy_of_the_record_is_written_again(cluster):
    for text in ("s1p1\n", ""):
        cluster.list.write_text(text)
        assert left_out(cluster) == 1
    (cluster.state_dir / "inputs/withdrawn").unlink()
    assert left_out(cluster) == 1
    cluster.kill(GATEWAY)
    shutil.rmtree(cluster.state / "archive/site01")
    cluster.start(GATEWAY)
    assert left_out(cluster) == 1


def test_a_withdrawn_persons_values_decide_nothing(cluster):
    def cases():
        traits = json.loads(cluster.run("traits", "--json").stdout)["traits"]
        return next(trait["cases"] for trait in traits if trait["name"] == "disease")

    table, before = read_phenotypes(cluster.folder), cases()
    leaving = table.index[table["disease"] == 1][:100]
    cluster.list.write_text("\n".join(table["IID"][leaving]) + "\n")
    assert 90 <= before - cases() <= 120
    table.loc[leaving[0], "disease"] = 0.5
    write_phenotypes(cluster.folder, table)
    methods = {row["METHOD"] for row in read_results(cluster.scan("--pheno", "disease"))}
    assert "ML" in methods and "OLS" not in methods


def test_a_new_site_reads_the_list_in_its_own_directory(data, tmp_path):
    files = data / "sites/site01"
    words = [files / "genotypes.pgen", "--phenotypes", files / "phenotypes.tsv"]
    cofit("site", "init", "--allow-all", *words, cwd=tmp_path)
    assert settings_of(tmp_path / "gateway.toml").get("withdrawn") == "withdrawn.txt"
    assert (tmp_path / "withdrawn.txt").read_text() == ""
