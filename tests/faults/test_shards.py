"""Workers with shards on their own disks, and what a coordinator's restart costs a site."""

import shutil
import signal

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, cofit, paused, synth, until
from e2e.cohorts import COVARIATES

from .shards import WatchedSite

CHUNK = 128
MODEL = ("--pheno", "disease", "--covar", "age,sex")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("shards")
    data = synth(folder / "data", sites=3, people=3000, variants=8000)
    with Cluster(data, folder / "state", NO_ADMISSION, workers=3) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def expected(cluster):
    """The effects from one shared store, with no faults."""
    return effects(cluster.scan(*MODEL))


@pytest.fixture(scope="module")
def site(cluster, expected):
    """The first worker alone has the even chunks, and both of the others have the odd ones."""
    return WatchedSite(cluster, "site01", shards=[[0, 2], [1, 2], [1, 2]])


def effects(export):
    header, *rows = (line.split("\t") for line in export.read_text().splitlines())
    column = header.index("BETA")
    return [float(row[column].replace("NA", "nan")) for row in rows]


def assert_same(export, expected):
    assert effects(export) == pytest.approx(expected, rel=1e-6, abs=1e-6, nan_ok=True)


def test_idle_workers_borrow_from_a_slow_one_which_is_named(cluster, site, expected):
    slow = site.workers[0]

    def is_named_after_a_scan():
        assert_same(cluster.scan(*MODEL), expected)
        said = cofit("doctor", cluster.config(site.workers[1]), check=False).stdout
        return f"{slow}.toml runs at" in said

    with site.throttled([0.02, 1, 1]):
        until(is_named_after_a_scan, "the doctor to name the slow worker")
    speeds = site.metrics("cofit_worker_relative_speed")
    assert [name for name, speed in speeds.items() if speed < 0.2 and f"{slow}.toml" in name]
    assert site.metric("cofit_chunks_lent_total") > 0


def test_a_shard_with_a_second_copy_outlives_its_worker(cluster, site, expected):
    cluster.signal(site.workers[1], signal.SIGSTOP)
    scan = cluster.submit(*MODEL)
    until(lambda: site.metric("cofit_pending_tasks") > 0, "the first tasks")
    cluster.kill(site.workers[1])
    cluster.wait(scan)
    assert_same(cluster.results(scan), expected)
    cluster.start(site.workers[1])


def test_a_coordinators_restart_builds_no_model_and_sends_no_design(cluster, site, expected):
    def counts():
        return site.metric("cofit_models_built_total"), site.metric("cofit_designs_sent_total")

    until(lambda: site.metric("cofit_workers") == 3, "the workers")
    (models, designs), coordinator = counts(), cluster.node(role="coordinator")["name"]
    cluster.signal(site.workers[0], signal.SIGSTOP)
    scan = cluster.submit(*MODEL)
    until(lambda: counts()[1] == designs + 3, "every worker to be sent the design")
    cluster.kill(coordinator)
    cluster.start(coordinator)
    cluster.signal(site.workers[0], signal.SIGCONT)
    cluster.wait(scan)
    assert counts() == (models + 1, designs + 3)
    assert_same(cluster.results(scan), expected)


def test_others_stand_in_for_a_dead_shard_also_after_the_gateway_restarts(cluster, site):
    # The conditioning variant, the rows and the quality control all need the dead worker's chunks.
    whole = cluster.scan(*MODEL).read_text()
    rows = [line.split("\t") for line in whole.splitlines()]
    name, status = rows[0].index("ID"), rows[0].index("STATUS")
    lead = next(row[name] for row in rows[1:129] if row[status] == "OK")
    conditional = cluster.scan(*MODEL, "--condition", lead).read_text()

    cluster.signal(site.workers[0], signal.SIGSTOP)
    scan = cluster.submit(*MODEL)
    until(lambda: site.metric("cofit_pending_tasks") > 0, "the first tasks")
    cluster.kill(site.workers[0])
    cluster.wait(scan)
    assert cluster.results(scan).read_text() == whole

    cluster.kill("site01-gateway")
    cluster.start("site01-gateway")
    assert cluster.scan(*MODEL, "--condition", lead).read_text() == conditional
    assert all("to stand in" in cluster.log(worker) for worker in site.workers[1:])
    cluster.start(site.workers[0])


def test_a_lost_shard_is_rebuilt_on_another_disk_until_its_worker_returns(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=3000, variants=1000, format="bed")
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=2) as cluster:
        whole = cluster.scan(*MODEL).read_text()
        site = WatchedSite(cluster, "site01", shards=[[0, 2], [1, 2]])
        rebuilt = cluster.state / f"{site.workers[1]}-shard/rebuilt"
        cluster.kill(site.workers[0])
        assert cluster.scan(*MODEL).read_text() == whole
        copies = {path: path.read_bytes() for path in sorted(rebuilt.iterdir())}
        assert len(copies) == 4

        def clear_memory():
            cluster.kill(site.workers[1])
            until(lambda: site.metric("cofit_workers") == 0, "the stand-in to leave")
            cluster.start(site.workers[1])
            until(lambda: site.metric("cofit_workers") == 1, "the stand-in to return")

        # A copy that is damaged, cut short or another chunk's is made again.
        (first, a), (second, b), (third, _), (_, d) = copies.items()
        first.write_bytes(a[:4000] + bytes(byte ^ 1 for byte in a[4000:]))
        second.write_bytes(b[: len(b) // 2])
        third.write_bytes(d)
        clear_memory()
        assert cluster.scan(*MODEL).read_text() == whole
        assert {path: path.read_bytes() for path in rebuilt.iterdir()} == copies

        # Files that give other dosages show that nothing is read from them any more.
        clear_memory()
        (bed,) = (data / "sites/site01").glob("*.bed")
        original = bed.read_bytes()
        bed.write_bytes(original[:3] + original[:2:-1])
        assert cluster.scan(*MODEL).read_text() == whole
        bed.write_bytes(original)

        cluster.start(site.workers[0])
        until(lambda: not any(rebuilt.iterdir()), "the copies to be deleted")
        assert cluster.scan(*MODEL).read_text() == whole


def of_odd_chunks(export):
    return [row for index, row in enumerate(export.splitlines()[1:]) if index // CHUNK % 2]


def partial_rows(cluster, scan):
    rows = cluster.results(scan).read_text().splitlines()[1:]
    return [row for row in rows if "\tREFUSED\t" not in row]


def test_only_the_rows_of_a_lost_shard_wait_for_it_and_not_beyond_the_timeout(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=3000, variants=1000, format="bed")
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=2) as cluster:
        whole = cluster.scan(*MODEL).read_text()
        site = WatchedSite(cluster, "site01", shards=[[0, 2], [1, 2]])
        (bed,) = (data / "sites/site01").glob("*.bed")
        aside = bed.rename(tmp_path / "aside")
        cluster.kill(site.workers[0])
        # The scan then needs a new epoch, although a site is not ready.
        cluster.kill("site02-gateway")
        cluster.start("site02-gateway")
        scan = cluster.submit(*MODEL, "--site-timeout", "30s")
        status = cluster.outcome(scan)
        assert status["state"] == "incomplete" and "site01" in status["reason"]
        assert partial_rows(cluster, scan) == of_odd_chunks(whole)
        aside.rename(bed)
        cluster.start(site.workers[0])
        cluster.run("scan", "resume", scan)
        cluster.wait(scan)
        assert cluster.results(scan).read_text() == whole


def test_the_other_shards_rows_go_on_after_the_gateway_restarts(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=3000, variants=1000, format="bed")
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=2) as cluster:
        whole = cluster.scan(*MODEL).read_text()
        site = WatchedSite(cluster, "site01", shards=[[0, 2], [1, 2]])
        until((cluster.state / "state/site01-gateway/shards").exists, "the manifest to be saved")
        (bed,) = (data / "sites/site01").glob("*.bed")
        aside = bed.rename(tmp_path / "aside")
        cluster.kill(site.workers[0])
        cluster.kill("site01-gateway")
        cluster.start("site01-gateway")
        scan = cluster.submit(*MODEL)
        until(lambda: cluster.scan_status(scan)["published"] >= len(of_odd_chunks(whole)), "rows")
        assert partial_rows(cluster, scan) == of_odd_chunks(whole)
        aside.rename(bed)
        cluster.start(site.workers[0])
        cluster.wait(scan)
        assert cluster.results(scan).read_text() == whole


def test_a_stand_in_whose_files_have_changed_gives_no_row(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=3000, variants=1000, format="bed")
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=2) as cluster:
        whole = cluster.scan(*MODEL).read_text()
        site = WatchedSite(cluster, "site01", shards=[[0, 2], [1, 2]])
        (bed,) = (data / "sites/site01").glob("*.bed")
        original = bed.read_bytes()
        bed.write_bytes(original[:3] + original[:2:-1])
        cluster.kill(site.workers[0])
        scan = cluster.submit(*MODEL)
        until(lambda: "a request to a worker failed" in cluster.log("site01-gateway"), "a failure")
        until(lambda: cluster.scan_status(scan)["published"] >= len(of_odd_chunks(whole)), "rows")
        assert partial_rows(cluster, scan) == of_odd_chunks(whole)
        bed.write_bytes(original)
        cluster.start(site.workers[0])
        cluster.wait(scan)
        assert cluster.results(scan).read_text() == whole


def test_scans_of_different_people_send_their_covariates_once(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=30_000, variants=300)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        site, sent = WatchedSite(cluster, "site01"), [0]
        # The first scan keeps its model while another site holds up its rows.
        (other,) = cluster.nodes(role="worker", site="site02")
        with paused(other["pid"]):
            for count, trait in enumerate(("height", "disease"), 1):
                scan = cluster.submit("--pheno", trait, "--covar", ",".join(COVARIATES))
                until(lambda n=count: site.metric("cofit_designs_sent_total") == n, "a design")
                sent.append(site.metric("cofit_design_bytes_sent_total"))
        cluster.wait(scan)
        # A binary trait compresses to a fraction of any numeric covariate.
        assert sent[2] - sent[1] < sent[1] / (4 * len(COVARIATES))


def test_workers_get_a_scans_design_while_the_next_scan_is_still_being_admitted(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=3000, variants=300)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=2) as cluster:
        site = WatchedSite(cluster, "site01")
        # No batch starts, and the second scan does not get beyond its principal components.
        points = [cluster.state / "pause-points" / name for name in ("batch", "site-pcs")]
        for point in points:
            point.mkdir(parents=True)
        late = cluster.submit("--pheno", "height", "--site-pcs", "1")
        scan = cluster.submit(*MODEL)
        until(lambda: site.metric("cofit_designs_sent_total") == 2, "both workers' designs")
        cluster.run("scan", "cancel", late)
        shutil.rmtree(points[0])
        rows = cluster.results(cluster.outcome(scan)["id"]).read_text()
        assert site.metric("cofit_models_built_total") == 1
        assert cluster.scan(*MODEL).read_text() == rows
