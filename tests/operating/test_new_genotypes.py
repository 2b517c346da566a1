"""Once a site has been given new genotypes, its old ones are not scanned, alone or mixed in."""

import gzip
import os
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, Failed, cofit, synth, until
from e2e.same_fit import assert_same_fit
from e2e.settings import amend, settings_of
from faults.shards import WatchedSite
from oracle import Data, Scan, compare

HEIGHT, GATEWAY, WORKER = Scan("height", ["age"]), "site01-gateway", "site01-worker-1"


@pytest.fixture
def start(tmp_path):
    """Starts a cluster whose first site's file is not compressed, so that edits keep its size."""

    def start(*kind, variants=400, workers=1):
        data = tmp_path / "data"
        cofit("synth", "--out", data, "--sites", 3, "--people", 900, "--variants", variants, *kind)
        (file,) = data.glob("sites/site01/*.vcf.gz")
        file.write_bytes(gzip.decompress(file.read_bytes()))
        cluster = stack.enter_context(
            Cluster(data, tmp_path / "state", NO_ADMISSION, workers=workers)
        )
        cluster.file, cluster.store = file, cluster.state / "state" / GATEWAY / "store"
        return cluster

    with ExitStack() as stack:
        yield start


def exchange_people(file):
    """Exchanges twenty people's calls with twenty others', and keeps the file's size and date."""
    lines, before = [line.split("\t") for line in file.read_text().splitlines()], file.stat()
    for cells in lines:
        if not cells[0].startswith("#"):
            cells[9:29], cells[29:49] = cells[29:49], cells[9:29]
    draft = file.with_name("draft")
    draft.write_text("".join("\t".join(cells) + "\n" for cells in lines))
    os.utime(draft, ns=(before.st_atime_ns, before.st_mtime_ns))
    draft.replace(file)


def rows(cluster):
    return cluster.scan(*HEIGHT.arguments()).read_text()


def check_against_a_new_cluster(cluster):
    with Cluster(cluster.data, cluster.state.with_name("new"), NO_ADMISSION) as new:
        assert_same_fit(rows(cluster), rows(new))


def freeze(cluster, check=True):
    return cluster.run("freeze", "--variants", cluster.state / "variants.tsv", check=check)


def test_a_file_of_the_same_size_and_date_is_told_by_its_contents(start):
    cluster = start("--format", "vcf")
    shutil.copy2(cluster.file, cluster.file.with_name("copy")).replace(cluster.file)
    assert "freeze" not in cluster.up().stderr
    exchange_people(cluster.file)
    cluster.up()
    check_against_a_new_cluster(cluster)


def test_an_import_that_was_killed_before_it_noted_its_files_is_not_trusted(start):
    cluster = start("--format", "vcf")
    right, note = rows(cluster), (cluster.store / "imported-from").read_bytes()
    cluster.down()
    aside = cluster.file.rename(cluster.data / "aside")
    shutil.copy(aside, cluster.file)
    exchange_people(cluster.file)
    cluster.run("import", "--gateway", cluster.config(GATEWAY))
    # This is what a kill just after the new index leaves.
    (cluster.store / "imported-from").write_bytes(note)
    aside.replace(cluster.file)
    cluster.up()
    freeze(cluster)
    assert rows(cluster) == right


def test_a_store_that_the_gateway_imported_by_itself_is_frozen(start):
    cluster = start("--format", "vcf")
    exchange_people(cluster.file)
    cluster.file.touch()
    index = (cluster.store / "index").read_bytes()
    cluster.kill(GATEWAY)
    cluster.start(GATEWAY)
    until(
        lambda: (
            "already" in cofit("import", "--gateway", cluster.config(GATEWAY), check=False).stdout
        ),
        "it",
    )
    assert (cluster.store / "index").read_bytes() != index
    assert "freeze" in cluster.up().stderr
    check_against_a_new_cluster(cluster)


def test_a_store_that_returns_after_another_was_frozen_by_hand_is_frozen_again(start):
    cluster = start("--format", "vcf")
    first = rows(cluster)
    cluster.down()
    exchange_people(cluster.file)
    for node in cluster.nodes():
        cluster.start(node["name"])
    freeze(cluster)
    exchange_people(cluster.file)
    assert "freeze" in cluster.up().stderr and rows(cluster) == first


def test_a_running_cluster_imports_a_store_that_was_deleted(start):
    cluster = start("--format", "vcf")
    shutil.rmtree(cluster.store)
    exchange_people(cluster.file)
    assert "freeze" in cluster.up().stderr
    check_against_a_new_cluster(cluster)


def test_new_files_beside_the_old_ones_are_an_error(start, tmp_path):
    cluster = start("--format", "vcf")
    for file in synth(tmp_path / "other", sites=3, people=900, variants=400).glob(
        "sites/site01/geno*"
    ):
        shutil.copy(file, cluster.file.parent)
    again = cluster.run("local", "up", cluster.data, "--state", cluster.state, check=False)
    assert again.returncode != 0 and "keep only one" in again.stderr


def test_an_operators_own_exclusions_are_kept(start):
    cluster = start("--format", "vcf")
    excluded = cluster.state / "excluded.txt"
    excluded.write_text("syn5\n")
    with cluster.config(GATEWAY).open("a") as settings:
        settings.write(f'exclude = "{excluded}"\n')
    cluster.up()
    assert Path(settings_of(cluster.config(GATEWAY))["genotypes"].get("exclude", "")) == excluded
    assert "already" in cluster.run("import", "--gateway", cluster.config(GATEWAY)).stdout


def test_shards_of_different_files_are_not_frozen_together(start):
    cluster = start("--format", "vcf", workers=3)
    site = WatchedSite(cluster, "site01", shards=[[0, 2], [1, 2], [1, 2]])
    *current, spare = site.workers
    amend(cluster.config(spare), files=[shutil.copy(cluster.file, cluster.data / "old.vcf")])
    for name in [GATEWAY, *site.workers]:
        cluster.kill(name)
    exchange_people(cluster.file)
    cluster.file.touch()
    cluster.start(GATEWAY)
    for count, name in enumerate([spare, *current], 1):
        cluster.start(name)
        until(lambda: site.metric("cofit_workers") == count, name)
    assert "different versions" in freeze(cluster, check=False).stderr
    cluster.kill(spare)
    until(lambda: site.metric("cofit_workers") == 2, "the spare to leave")
    freeze(cluster)
    compare(Data(cluster.data), HEIGHT, cluster.scan(*HEIGHT.arguments()), jobs=1).require()


@pytest.mark.parametrize("kind", [["--format", "vcf"], ["--arrays"]])
def test_a_freeze_imports_a_store_that_an_idle_site_has_lost(start, kind):
    cluster = start(*kind, variants=1500)
    before = rows(cluster)
    shutil.rmtree(cluster.store)
    freeze(cluster)
    assert_same_fit(before, rows(cluster))


class TestArrays:
    def test_a_running_cluster_follows_a_new_array(self, start):
        cluster = start("--arrays", variants=1500)
        before = rows(cluster)
        exchange_people(cluster.file)
        cluster.up()
        with pytest.raises(AssertionError):
            assert_same_fit(before, rows(cluster))
        check_against_a_new_cluster(cluster)

    def test_a_replaced_panel_stops_the_start_and_a_recompressed_one_does_not(self, start):
        cluster = start("--arrays", variants=1500)
        panel = cluster.data / "panel/haplotypes.vcf.gz"
        text = gzip.decompress(panel.read_bytes())
        panel.unlink()
        (plain := panel.with_suffix("")).write_bytes(text.replace(b"0|1", b"1|1"))
        assert "is not the one from which" in str(pytest.raises(Failed, cluster.up).value)
        plain.write_bytes(text)
        cluster.up()

    def test_an_array_that_is_replaced_while_it_is_imputed_is_imputed_again(self, start):
        cluster = start("--arrays", variants=1500)
        for name in (GATEWAY, WORKER):
            cluster.kill(name)
        shutil.rmtree(cluster.store)
        begun = cluster.log(GATEWAY).count("imputing on the workers")
        cluster.start(GATEWAY)
        until(lambda: cluster.log(GATEWAY).count("imputing on the workers") > begun, "the start")
        exchange_people(cluster.file)
        cluster.start(WORKER)
        until((cluster.store / "imported-from").exists, "the store")
        assert "the import starts again" in cluster.log(GATEWAY)
        cluster.up()
        check_against_a_new_cluster(cluster)
