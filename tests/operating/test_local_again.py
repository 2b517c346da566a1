"""`cofit local up` on a cluster that exists follows the genotypes and the list in its data."""

import shutil
from contextlib import closing

import pytest
from e2e.browser import fetch, sign_in
from e2e.cluster import NO_ADMISSION, Cluster, synth, until
from e2e.cohorts import declare, plink2
from e2e.settings import amend
from oracle import Data, Scan, compare

from .support import restart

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
    if not in_place:
        declare(files.parent, ref="last")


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


def refusal(cluster, state, *options):
    done = cluster.run("local", "up", cluster.data, "--state", state, *options, check=False)
    assert done.returncode != 0
    return done.stderr


def test_another_ledger_than_the_clusters_is_refused(cluster):
    said = refusal(cluster, cluster.state, "--ledger", "postgres://cofit:secret@127.0.0.1:1/cofit")
    assert "another ledger" in said and "secret" not in said
    own = cluster.state / "ledger"
    cluster.run("local", "up", cluster.data, "--state", cluster.state, "--ledger", own)


def test_a_copy_runs_only_once_its_settings_name_its_own_files(cluster, tmp_path):
    cluster.down()
    before = cluster.run("ledger", "check", "--ledger", cluster.state / "ledger").stdout
    copy = shutil.copytree(cluster.state, tmp_path / "copy")
    with closing(Cluster(cluster.data, copy)) as copied:
        assert "replace that path" in refusal(cluster, copy)
        for path in [*copy.glob("*.toml"), *copy.glob("config/*.toml")]:
            path.write_text(path.read_text().replace(str(cluster.state), str(copy)))
        cluster.run("local", "up", cluster.data, "--state", copy)
        copied.scan(*HEIGHT.arguments())
    assert cluster.run("ledger", "check", "--ledger", cluster.state / "ledger").stdout == before


def test_a_lost_list_of_nodes_costs_neither_the_charter_nor_the_results(cluster, tmp_path):
    scan, charter = cluster.submit(*HEIGHT.arguments()), cluster.state / "charter.toml"
    cluster.wait(scan)
    cluster.down()
    before, nodes = charter.read_text(), sorted(map(str, cluster.status()["nodes"]))
    (cluster.state / "nodes.toml").unlink()
    other = shutil.copytree(cluster.data, tmp_path / "other")
    assert cluster.run("local", "up", other, "--state", cluster.state, check=False).returncode
    cluster.up()
    cluster.run("scan", "results", scan, "--out", tmp_path / "scan.tsv")
    cluster.down()
    assert (charter.read_text(), sorted(map(str, cluster.status()["nodes"]))) == (before, nodes)


def test_a_store_is_kept_while_one_of_its_sites_files_is_away(cluster, tmp_path):
    files = cluster.data / "sites/site01/genotypes"
    for name, chromosomes in [("a", "1-8"), ("b", "9-23")]:
        plink2("--pfile", files, "--chr", chromosomes, "--make-pgen", "--out", f"{files}.{name}")
    for suffix in (".pgen", ".pvar", ".psam"):
        files.with_suffix(suffix).unlink()
    cluster.up()
    away = files.with_suffix(".a.pgen").rename(tmp_path / "away")
    assert "genotypes.a.pgen is missing" in refusal(cluster, cluster.state)
    plink2("--pfile", f"{files}.b", "--chr", "9", "--make-pgen", "--out", f"{files}.c")
    assert "genotypes.a.pgen is missing" in refusal(cluster, cluster.state)
    files.with_suffix(".c.pgen").unlink()
    amend(cluster.config("site01-gateway"), files=[f"{files}.*.pgen"])
    assert "genotypes.a.pgen is missing" in refusal(cluster, cluster.state)
    away.rename(files.with_suffix(".a.pgen"))
    assert "freeze" not in cluster.up().stderr


def test_a_gateway_keeps_its_store_while_one_file_of_its_pattern_is_away(cluster, tmp_path):
    files, gateway = cluster.data / "sites/site01/genotypes", "site01-gateway"
    for name, chromosomes in [("a", "1-8"), ("b", "9-23")]:
        plink2("--pfile", files, "--chr", chromosomes, "--make-pgen", "--out", f"{files}.{name}")
    amend(cluster.config(gateway), files=[f"{files}.*.pgen"])
    restart(cluster, gateway, "site01-worker-1")
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    rows = cluster.scan(*HEIGHT.arguments()).read_bytes()
    files.with_suffix(".a.pgen").rename(tmp_path / "away")
    restart(cluster, gateway, "site01-worker-1")
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    assert cluster.scan(*HEIGHT.arguments()).read_bytes() == rows
    assert "genotypes.a.pgen" in cluster.log(gateway)


def test_corrected_ids_are_not_ignored_once_the_genotype_file_is_removed(cluster):
    files = cluster.data / "sites/site01/genotypes"
    files.with_suffix(".pgen").unlink()
    cluster.up()
    header, *lines = files.with_suffix(".psam").read_text().splitlines(keepends=True)
    files.with_suffix(".psam").write_text(header + "".join(reversed(lines)))
    assert "genotypes.psam has changed since the import" in refusal(cluster, cluster.state)


def test_synthetic_genotypes_do_not_replace_imported_ones(cluster):
    store = cluster.state / "state/site01-gateway/store"
    done = cluster.run("synth", "--site", "site01", "--store", store, check=False)
    assert done.returncode != 0 and "holds imported genotypes" in done.stderr


def test_genes_that_are_added_later_reach_the_page(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    (data / "genes.gtf").unlink()
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        (data / "genes.gtf").write_text('1\tx\tgene\t5\t9\t.\t+\t.\tgene_name "LATE";\n')
        cluster.up()
        address, token = sign_in(cluster)
        url = f"{address}/api/genes?chromosome=1&first=1&last=20"
        assert until(lambda: b"LATE" in fetch(url, token)[1], "the genes")


def test_a_site_whose_folder_is_a_dangling_link_does_not_leave(tmp_path):
    data = synth(tmp_path / "data", sites=4, people=1200, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        folder, before = data / "sites/site04", (cluster.state / "charter.toml").read_text()
        folder.rename(tmp_path / "unmounted")
        folder.symlink_to(tmp_path / "mounted")
        done = cluster.run("local", "up", data, "--state", cluster.state, check=False)
        assert "is a link to a folder that is not there" in done.stderr
        assert (cluster.state / "charter.toml").read_text() == before
