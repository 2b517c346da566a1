"""No command replaces a file that may hold rows which the ledger has lost."""

import shutil

import pytest
from e2e.cluster import Cluster, cofit, synth, until

from .test_keepers import consortium, copy_of, wait_for_upload
from .test_site_copies import SITES

COMMANDS = {
    "export.tsv": ("scan", "results", "height"),
    "report.html": ("scan", "report", "height"),
    "figure.svg": ("scan", "report", "height"),
    "loci.tsv": ("scan", "loci", "height"),
    "known.tsv": ("lookup", "names.txt"),
}


def write(cluster, name, check=True):
    return cluster.run(*COMMANDS[name], "--out", name, check=check, cwd=cluster.state.parent)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Has lost the scan of which each command wrote a file, and has run another of its name."""
    folder = tmp_path_factory.mktemp("last-copies")
    data = synth(folder / "data", sites=3, people=900, variants=200)
    variants = (data / "variants.tsv").read_text().splitlines()[-20:]
    (folder / "names.txt").write_text("".join(line.split()[2] + "\n" for line in variants))
    cluster, parts = Cluster(data, folder / "state", policy="none"), ("ledger", "state", "archive")
    with cluster:
        cluster.down()
        for part in parts:
            shutil.copytree(cluster.state / part, folder / "earlier" / part)
        cluster.up()
        cluster.wait(cluster.submit("--pheno", "height", "--name", "height"))
        for name in COMMANDS:
            write(cluster, name)
        cluster.down()
        for part in parts:
            shutil.rmtree(cluster.state / part)
            shutil.copytree(folder / "earlier" / part, cluster.state / part)
        for node in cluster.nodes():
            cluster.start(node["name"])
        until(lambda: "rolled back" in cluster.run("scan", "list", check=False).stderr, "the alarm")
        cluster.as_approver("ledger", "accept-loss", "--reason", "a fire")
        again = "scan submit --pheno height --covar age --name height --request-key again".split()
        until(lambda: cluster.run(*again, check=False).returncode == 0, "the ledger to serve")
        cluster.confirm_lists("height")
        cluster.wait("height")
        yield cluster


@pytest.mark.parametrize("name", COMMANDS)
def test_a_file_from_before_the_loss_stays_until_it_is_moved(cluster, name):
    path = cluster.state.parent / name
    before = path.read_bytes()
    done = write(cluster, name, check=False)
    assert path.read_bytes() == before
    assert done.returncode != 0 and "may be the last copy" in done.stderr
    for kept in list(path.parent.glob(f"{path.stem}*")):
        kept.rename(kept.with_name(f"kept-{kept.name}"))
    write(cluster, name)
    assert path.exists()


def test_a_ledger_without_scans_does_not_empty_a_look_up(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=20)
    (tmp_path / "names.txt").write_text("syn1\n")
    (table := tmp_path / "known.tsv").write_text("lost rows\n")
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        assert "was left as it is" in write(cluster, table.name, check=False).stderr
    assert table.read_text() == "lost rows\n"


def lose_all_rows(cluster):
    wait_for_upload(cluster)
    cluster.down()
    shutil.rmtree(cluster.state / "ledger")
    for site in SITES:
        for path in copy_of(cluster, site).glob("rows.sqlite*"):
            path.unlink()
    for node in cluster.nodes():
        cluster.start(node["name"])


def test_another_scans_output_spares_rows_that_no_keeper_has(tmp_path):
    with consortium(tmp_path, 3) as cluster:
        cluster.wait(lost := cluster.submit("--pheno", "height"))
        last_copy = cluster.results(lost, tmp_path / "export.tsv").read_bytes()
        lose_all_rows(cluster)
        scans = [cluster.submit("--pheno", "height", "--covar", it) for it in ("age", "sex")]
        for scan in scans:
            cluster.wait(scan)
            cluster.results(scan, tmp_path / "replaceable.tsv")
        for command in "results", "loci":
            words = "scan", command, scans[0], "--out", tmp_path / "export.tsv"
            refused = cluster.run(*words, check=False)
            assert refused.returncode and "may be the last copy" in refused.stderr
            assert (tmp_path / "export.tsv").read_bytes() == last_copy


def test_a_file_that_names_no_scan_stays_while_the_ledger_lacks_any_rows(tmp_path):
    commands = {"a.html": "report", "a.png": "report", "loci.tsv": "loci", "bare.tsv": "results"}
    with consortium(tmp_path, 3) as cluster:
        cluster.wait(lost := cluster.submit("--pheno", "height"))
        # Each file is written twice, since a whole ledger lets any be replaced.
        for name, command in [*commands.items()] * 2:
            cluster.run("scan", command, lost, "--out", tmp_path / name)
            (tmp_path / f"{name}.provenance.json").unlink(missing_ok=True)
        lose_all_rows(cluster)
        cluster.wait(other := cluster.submit("--pheno", "height", "--covar", "age"))
        for name, command in commands.items():
            last_copy = (tmp_path / name).read_bytes()
            refused = cluster.run("scan", command, other, "--out", tmp_path / name, check=False)
            assert refused.returncode and "may be the last copy" in refused.stderr, name
            assert (tmp_path / name).read_bytes() == last_copy


def test_a_table_does_not_keep_the_description_of_the_export_that_it_replaces(cluster, tmp_path):
    for command in "results", "loci":
        cluster.run("scan", command, "height", "--out", tmp_path / "rows.tsv")
    assert [path.name for path in tmp_path.iterdir()] == ["rows.tsv"]


def test_commands_that_ask_no_ledger_replace_no_results(cluster, tmp_path):
    export, report, loci = (tmp_path / name for name in ("rows.tsv", "report.html", "loci.tsv"))
    for command, path in ("results", export), ("report", report), ("loci", loci):
        cluster.run("scan", command, "height", "--out", path)
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    for *words, out in [
        ("qc", "--gateway", cluster.config("site01-gateway"), report),
        ("demo", export),
        ("demo", loci),
        ("demo", report.with_suffix(".tsv")),
        ("variants", "union", *[cluster.state / "variants.tsv"] * 2, export),
    ]:
        assert "it exists and is not" in cofit(*words, "--out", out, check=False).stderr, words
    assert before == {path: path.read_bytes() for path in tmp_path.iterdir()}


def test_a_look_up_names_a_scan_whose_rows_are_lost_and_gives_the_others(tmp_path):
    (names := tmp_path / "names.txt").write_text("syn1\n")
    with consortium(tmp_path, 3) as cluster:
        cluster.wait(lost := cluster.submit("--pheno", "height"))
        cluster.run("lookup", names, "--out", earlier := tmp_path / "earlier.tsv")
        lose_all_rows(cluster)
        cluster.wait(sound := cluster.submit("--pheno", "height", "--covar", "age"))
        for table in tmp_path / "new.tsv", earlier:
            done = cluster.run("lookup", names, "--out", table, check=False)
            assert done.returncode and lost in done.stderr
            lines = [line for line in table.read_text().splitlines() if "syn1" in line]
            assert [line.split()[0] for line in lines] == [lost if table == earlier else sound]
