"""After any change of a site's inputs, a new freeze either stops or pins the present files."""

import os
import random
import subprocess
from contextlib import ExitStack

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, until
from known_issues.study import MODEL
from oracle import compare

from .changing_site import GATEWAY, LAYOUTS, NODES, WORKERS, ChangingSite, new_study


@pytest.fixture
def start(tmp_path):
    def start(layout):
        study = new_study(tmp_path)
        cluster = Cluster(study.data, tmp_path / "state", NO_ADMISSION, workers=2)
        return ChangingSite(study, stack.enter_context(cluster), layout)

    with ExitStack() as stack:
        yield start


def test_corrected_ids_reach_a_gateway_that_stays_up(start):
    site = start("shards")
    site.correct_ids()
    for worker in WORKERS:
        site.deliver(worker)
    assert "a worker" in (problem := site.freeze()) and "has not imported" in problem
    site.restart(*WORKERS)
    site.freeze_and_check()


@pytest.mark.parametrize("layout", LAYOUTS)
def test_an_import_beside_running_nodes_needs_no_restart(start, layout):
    site = start(layout)
    for change in (site.correct_calls, site.correct_ids):
        change()
        for node in site.importers:
            site.deliver(node)
            site.run_import(node)
        site.freeze_and_check()


@pytest.mark.parametrize("change", [ChangingSite.correct_calls, ChangingSite.exclude_another])
def test_shards_must_follow_the_gateways_import(start, change):
    site = start("both")
    change(site)
    site.deliver(GATEWAY)
    site.restart(*NODES)
    assert "gateway and its workers hold different versions" in site.freeze()

    def doctor_names_the_cause():
        done = site.cluster.run("doctor", site.cluster.config(GATEWAY), check=False)
        return "workers hold different versions" in done.stdout and done

    doctor = until(doctor_names_the_cause, "the site to report its workers' genotypes")
    assert doctor.returncode and "cofit freeze" not in doctor.stdout


def test_a_stand_in_does_not_hide_a_worker_with_corrected_ids(start):
    site = start("both")
    site.correct_ids()
    site.deliver(WORKERS[1])
    site.restart(WORKERS[1])
    until(lambda: "others read them from" in site.cluster.log(GATEWAY), "a stand-in")
    until(lambda: "not ready" not in str(site.freeze()), "the site to be ready")
    assert "workers hold different versions" in str(site.freeze())


def test_a_stand_in_does_not_hide_the_new_files_of_a_stopped_worker(start):
    site = start("both")
    site.correct_ids()
    site.cluster.kill(WORKERS[1])
    site.deliver(WORKERS[1])
    until(lambda: "others read them from" in site.cluster.log(GATEWAY), "a stand-in")
    until(lambda: "not ready" not in str(site.freeze()), "the site to be ready")
    assert "shards is stopped" in str(site.freeze())


def test_new_settings_need_a_restart(start):
    site = start("shared")
    site.exclude_another()
    site.deliver(GATEWAY)
    assert "earlier settings" in site.freeze()
    site.restart(GATEWAY)
    site.freeze_and_check()


def test_a_gateways_restart_leaves_the_frozen_shards_alone(start):
    site = start("shards")
    for worker in WORKERS:
        site.folder(worker).joinpath("chr1.vcf.gz").write_bytes(b"a delivery has begun")
    site.restart(GATEWAY)
    site.require_present_fit()


def test_a_late_file_does_not_replace_the_only_copy_of_the_others(start):
    site = start("shared")
    folder = site.folder(GATEWAY)
    (folder / "chr1.vcf.gz").unlink()
    site.restart(GATEWAY)
    site.freeze_and_check()
    (folder / "chr2.vcf.gz").rename(folder / "chr2-late.vcf.gz")
    site.restart(*NODES)
    assert "cofit doctor" in site.freeze()
    doctor = site.cluster.run("doctor", site.cluster.config(GATEWAY), check=False)
    assert doctor.returncode and "chr1.vcf.gz does not exist" in doctor.stdout
    assert "nothing was imported" in site.run_import(GATEWAY, check=False).stderr
    site.require_present_fit()


def test_gateways_whose_imports_fail_or_wait_still_serve_the_ledger(tmp_path):
    study = new_study(tmp_path)
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.wait(scan_id := cluster.submit(*MODEL.arguments()))
        cluster.down()
        files = {site: study.file("genotypes.vcf.gz", site) for site in "abc"}
        sound = {site: path.read_bytes() for site, path in files.items()}
        for site in "ab":
            files[site].write_bytes(sound[site][:500])
        # Opening a pipe that nobody writes waits as a hung file server does.
        files["c"].unlink()
        os.mkfifo(files["c"])
        for node in cluster.nodes():
            cluster.start(node["name"])
        compare(study.accept(), MODEL, cluster.results(scan_id), jobs=1).require()

        def doctor():
            return cluster.run("doctor", cluster.config(GATEWAY), check=False).stdout

        until(lambda: "last import failed" in doctor(), "the failure")
        cluster.kill("c-gateway")
        files["c"].unlink()
        for site, path in files.items():
            path.write_bytes(sound[site])
        cluster.start("c-gateway")
        compare(study.accept(), MODEL, cluster.scan(*MODEL.arguments()), jobs=1).require()
        assert "last import failed" not in doctor()


def test_every_site_must_have_the_lists_new_frequencies(start):
    site = start("shared")
    path = site.cluster.state / "variants.tsv"
    header, *rows = path.read_text().splitlines()
    new = path.with_name("anchored.tsv")
    new.write_text("".join([f"{header}\tSHIFT\tAF\n", *(f"{row}\t0\t0.3\n" for row in rows)]))
    assert "frequencies" in site.cluster.run("freeze", "--variants", new, check=False).stderr
    new.replace(path)
    for other in "bc":
        site.run_import(f"{other}-gateway")
    assert "[a]" in (problem := site.freeze()) and "frequencies" in problem
    site.deliver(GATEWAY)
    assert "has not imported" in site.freeze()
    site.run_import(GATEWAY)
    site.freeze_and_check()


def is_frozen_unless_it_waits(site):
    """A freeze waits for a site whose shards differ. Saying so counts as stopping."""
    state = site.cluster.state
    words = ["freeze", "--variants", state / "variants.tsv", "--profile", site.cluster.profile]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([COFIT, *words], **output) as freeze:
        said = freeze.stdout.readline()
        freeze.kill()
    print(said)
    return said.startswith("freeze ")


@pytest.mark.parametrize("layout, seed", list(zip(LAYOUTS, range(3))))
def test_random_changes_and_restarts_never_freeze_old_or_mixed_files(start, layout, seed):
    site, chance = start(layout), random.Random(seed)
    changes = [site.correct_ids, site.correct_calls, site.exclude_another, site.shorten_list]
    changes.append(lambda: site.correct_calls("1"))
    for change in chance.sample(changes, len(changes)):
        change()
        first, *late = chance.sample(site.importers, len(site.importers))
        site.deliver(first)
        steps = [(site.deliver, node) for node in late]
        steps += [(site.run_import, node) for node in site.importers]
        steps += [(site.restart, node) for node in NODES]
        for step, node in chance.sample(steps, chance.randint(0, len(steps))):
            print(step.__name__, node)
            step(node)
        if is_frozen_unless_it_waits(site):
            site.require_present_fit()
        # The remedy that every message gives must work, in any order.
        for node in late:
            site.deliver(node)
        site.restart(*chance.sample(site.importers, len(site.importers)))
        site.await_workers()
        site.freeze_and_check()
