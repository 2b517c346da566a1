"""What a site has on its disks stays of use after a fault."""

from e2e.cluster import cofit, synth, until
from faults.shards import WatchedSite

from .marker import known_issue, require
from .support import HEIGHT, completes_soon, disk, finish

GATEWAY = "site01-gateway"


@known_issue("no command joins the branches of an audit log")
def test_an_audit_log_that_was_forked_by_an_earlier_release_passes_again(start):
    """After a power cut, release 0.5.0 chained the next file onto a line before the last."""
    cluster = start()
    finish(cluster, *HEIGHT)
    cluster.kill(GATEWAY)
    audit = disk(cluster, GATEWAY) / "audit"
    whole = audit.with_suffix(".open").read_bytes()
    start_of_it = b"".join(whole.splitlines(keepends=True)[:-2])
    audit.with_suffix(".open").write_bytes(start_of_it)
    audit.with_suffix(".end").unlink()
    cluster.start(GATEWAY)
    finish(cluster, *HEIGHT)
    cluster.kill(GATEWAY)
    cofit("audit", "check", audit)
    (closed,) = (file for file in audit.iterdir() if file.read_bytes() == start_of_it)
    closed.unlink()
    closed.write_bytes(whole)

    cluster.start(GATEWAY)
    finish(cluster, *HEIGHT)
    cluster.kill(GATEWAY)
    checked = cofit("audit", "check", audit, check=False)
    require(checked.returncode == 0, checked.stderr)


@known_issue("only a worker that has the genotype files stands in for a shard")
def test_a_worker_without_its_files_serves_the_chunks_that_it_has_rebuilt(start, tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=256, format="bed")
    cluster = start(data, workers=2)
    finish(cluster, *HEIGHT)
    site = WatchedSite(cluster, "site01", shards=[[0, 2], [1, 2]])
    lost, other = site.workers
    cluster.kill(lost)
    finish(cluster, *HEIGHT)
    cluster.kill(other)
    until(lambda: site.metric("cofit_workers") == 0, "the stand-in to leave")
    (bed,) = (data / "sites/site01").glob("*.bed")
    for suffix in (".bed", ".bim", ".fam"):
        bed.with_suffix(suffix).unlink()
    cluster.start(other)
    until(lambda: site.metric("cofit_workers") == 1, "the stand-in to return")
    is_complete = completes_soon(cluster, cluster.submit(*HEIGHT))
    assert any((cluster.state / f"{other}-shard/rebuilt").iterdir())
    require(is_complete, "the rows of the rebuilt chunks wait")
