"""A coordinator that has been replaced does not deny what its successor has published."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from e2e.cluster import COFIT, synth
from e2e.settings import amend

from .rig import Rig
from .test_rollbacks import DISEASE, HEIGHT, HUB


def replace_the_coordinator(rig, undo):
    """Returns the callers who reach the new machine, of whom the analyst is `None`."""
    cluster, network = rig.cluster, rig.network
    moved, serve = {*rig.sites, None}, network._serve

    def serve_the_moved_elsewhere(name, near, address):
        caller = network._caller(near[1].get_extra_info("peername")[1])
        return serve(name, near, ("127.0.0.3", address[1]) if caller in moved else address)

    network._serve = serve_the_moved_elsewhere
    settings = cluster.config(HUB).read_text().replace("127.0.0.2", "127.0.0.3")
    config = cluster.config("replacement")
    config.write_text(re.sub(r"(?m)^(web|metrics).*\n", "", settings))
    amend(config, ledger=str(cluster.state / "new-ledger"))
    undo.callback(subprocess.Popen([COFIT, "coordinator", "--config", config]).kill)
    for site in rig.sites:
        network.reset(site)
    return moved


def test_a_replaced_sole_coordinator_does_not_deny_a_published_scan(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=100)
    with Rig(data, tmp_path / "rig", old_disks=False) as rig, ExitStack() as undo:
        cluster = rig.cluster
        cluster.wait(cluster.submit(*DISEASE, "--name", "earlier"))
        rows = cluster.results("earlier").read_bytes()
        moved = replace_the_coordinator(rig, undo)
        cluster.wait(scan := cluster.submit(*HEIGHT, "--name", "later"))
        # Another analyst, who remembers no position, still reaches the old machine.
        moved.remove(None)
        for position in cluster.state.glob("*.position"):
            position.unlink()
        commands = [("status", scan), ("status", "later"), ("cancel", scan), ("list",)]
        with ThreadPoolExecutor(len(commands)) as pool:
            answers = list(pool.map(lambda it: cluster.run("scan", *it, check=False), commands))
        for answer in answers:
            assert answer.returncode and "waiting for the sites to confirm" in answer.stderr
        assert "earlier" in answers[-1].stdout
        assert cluster.results("earlier").read_bytes() == rows
        (bare := tmp_path / "bare.tsv").write_bytes(rows)
        cluster.run("verify", bare)
