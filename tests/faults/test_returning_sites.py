"""A site that is back within the timeout costs time, and nothing else."""

import random
import time
from contextlib import contextmanager

import pytest
from e2e.cluster import until

from .cohorts import draw_cohorts
from .stages import (
    LINEAR,
    LOGISTIC,
    REFUSE,
    TIMEOUT_S,
    ended,
    half_done,
    let_through,
    status,
    submit,
)


class TestAnyPointOfARound:
    @pytest.mark.parametrize("disk", ["current", "old", "empty"])
    def test_a_gateway_killed_ever_later_in_its_uploads(self, rig, disk):
        """From within the handshake and the admission, to the last rounds of the batches."""
        for size_bytes in (1, 400, 1000, 2000, 4000, 10_000, 100_000, 500_000):
            with rig.metered("site03") as link:
                scan = submit(rig, *LOGISTIC)
                let_through(rig, scan, link, size_bytes)
                with rig.dead("site03-gateway", disk=disk):
                    rig.network.reset("site03")
            assert rig.client.wait(scan)
        rig.check()

    def test_connections_broken_again_and_again(self, rig):
        with rig.metered("site06") as link:
            scan, size_bytes = submit(rig, *LOGISTIC), 300
            while let_through(rig, scan, link, size_bytes)["state"] != "complete":
                rig.network.reset("site06")
                size_bytes *= 2
        rig.check()


class TestHalfWay:
    @pytest.mark.parametrize("ways", [("up",), ("down",), ("up", "down")], ids="+".join)
    def test_a_silent_link(self, rig, ways):
        with half_done(rig, "site02", *LOGISTIC) as scan, rig.cut(["site02"], ways=ways):
            time.sleep(12)
            assert status(rig, scan)["state"] == "running"
        assert rig.client.wait(scan)
        rig.check()

    def test_a_second_site_lost_while_the_first_returns(self, rig):
        with half_done(rig, "site02", *LOGISTIC) as scan:
            with rig.paused("site06-gateway"):
                rig.restart("site02-gateway", disk="empty")
                time.sleep(2)
            rig.restart("site06-gateway", disk="old")
        assert rig.client.wait(scan)
        rig.check()

    @pytest.mark.parametrize("disk", ["current", "old", "empty"])
    def test_every_node_at_once(self, rig, disk):
        with half_done(rig, "site02", *LOGISTIC) as scan:
            rig.restart(*rig.nodes, disk=disk)
        assert rig.client.wait(scan)
        rig.check()


class TestDisks:
    def test_corrupt_chunks_are_imported_again(self, rig):
        store = rig.disk("site01-gateway") / "store"
        with rig.paused("site01-worker-1"):
            rig.corrupt_store("site01", random.Random(1), places=20)
            scan = submit(rig, *LOGISTIC)
        assert rig.client.wait(scan)
        with rig.dead(*rig.named(site="site01")):
            for path in store.iterdir():
                path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])
        submit(rig, *LINEAR)
        rig.check()

    def test_garbage_in_every_file_of_a_gateway(self, rig):
        draw = random.Random(2)
        with half_done(rig, "site04", *LOGISTIC), rig.dead(*rig.named(site="site04")):
            for path in rig.disk("site04-gateway").rglob("*"):
                if path.is_file() and path.suffix != ".log":
                    path.write_bytes(draw.randbytes(path.stat().st_size))
        rig.check()

    def test_a_full_disk_is_logged_and_the_scan_goes_on_once_there_is_room(self, new_rig):
        rig = new_rig(small_disks=["site02-gateway"])
        with rig.full("site02-gateway"):
            scan = submit(rig, *LOGISTIC)
            until(lambda: "No space left" in rig.log("site02-gateway"), "word of the full disk")
        assert ended(rig, scan)["state"] == "complete"
        rig.check()

    def test_the_analyst_hears_of_a_full_disk(self, new_rig):
        rig = new_rig(small_disks=["site02-gateway"])
        with rig.full("site02-gateway"):
            scan = submit(rig, *LOGISTIC)
            until(lambda: _says_full(status(rig, scan), "site02"), "word of the full disk", 60)
        assert ended(rig, scan)["state"] == "complete"
        rig.check()


class TestChangedFile:
    """A site that has lost its disk declines a scan until its phenotypes are those admitted."""

    @pytest.fixture
    def data(self, tmp_path):
        return draw_cohorts(tmp_path / "data", seed=12)

    @contextmanager
    def changed(self, rig, site, *arguments):
        path = rig.data / "sites" / site / "phenotypes.tsv"
        lines = path.read_text().splitlines(keepends=True)
        with rig.fault(f"changed phenotypes: {site}", [site]):
            with half_done(rig, site, *LOGISTIC, *arguments) as scan:
                with rig.dead(f"{site}-gateway", disk="empty"):
                    path.write_text("".join(lines[:-20]))
            until(lambda: " declined: " in (status(rig, scan)["reason"] or ""), "the site's reason")
            yield scan
            path.write_text("".join(lines))

    def test_put_back_within_the_timeout_it_costs_only_time(self, new_rig):
        rig = new_rig(coordinators=2)
        with self.changed(rig, "site02") as scan:
            for _ in range(2):
                now = status(rig, scan)
                assert (now["state"], now["waiting_for"]) == ("running", "site02")
                assert "site02 declined: its phenotypes" in now["reason"]
                rig.restart(rig.holder(scan), disk="empty")
        assert rig.client.wait(scan) and status(rig, scan)["reason"] is None
        rig.check()

    def test_left_so_the_rest_is_refused_but_only_after_the_timeout(self, rig):
        with self.changed(rig, "site02", *REFUSE) as scan:
            began, stopped = time.monotonic(), ended(rig, scan)
            assert time.monotonic() - began > TIMEOUT_S / 2
        assert stopped["state"] == "incomplete" and "site02 declined" in stopped["reason"]
        rig.check()


class TestArchive:
    """The whole machine's disk goes, and with it the history of scans kept beside the state."""

    @pytest.fixture(scope="class")
    @classmethod
    def data(cls, tmp_path_factory):
        """A batch needs the history only for variants with missing calls, after a scan of a subset."""
        # The cases share it, so that the checker refits each distinct row only once.
        folder = tmp_path_factory.mktemp("archive") / "data"
        return draw_cohorts(folder, seed=20270104, people=8000, format="mixed")

    @pytest.mark.parametrize("disk", ["old", "empty"])
    @pytest.mark.parametrize("count", [1, 6])
    def test_it_is_repaired_and_the_scan_goes_on(self, rig, count, disk):
        for earlier in (LINEAR, [*LOGISTIC, "--sites", ",".join(rig.groups[0])]):
            assert rig.client.wait(submit(rig, *earlier))
        for site in rig.sites[:count]:
            rig.keep_disk(f"archive/{site}")
        with half_done(rig, "site05", *LOGISTIC) as scan:
            with rig.dead(*rig.named("gateway")[:count], disk=disk):
                for site in rig.sites[:count]:
                    rig.swap_disk(f"archive/{site}", disk)
        assert rig.client.wait(scan), status(rig, scan)
        rig.check()


def _says_full(status, site):
    said = str([status.get(key) for key in ("reason", "waiting_for", "notices")]).lower()
    return site in said and ("full" in said or "no space" in said)
