"""A coordinator that has been replaced does not deny what its successor has published."""

import re
import subprocess

from e2e.cluster import COFIT
from e2e.settings import amend

from .marker import known_issue, require
from .support import COORDINATOR, HEIGHT, finish


@known_issue("a charter's only coordinator answers without asking the sites")
def test_a_replaced_sole_coordinator_does_not_deny_a_published_scan(start_rig, undo):
    rig = start_rig(100)
    cluster, network = rig.cluster, rig.network
    moved, serve = {*rig.sites, None}, network._serve

    def serve_the_moved_elsewhere(name, near, address):
        caller = network._caller(near[1].get_extra_info("peername")[1])
        return serve(name, near, ("127.0.0.3", address[1]) if caller in moved else address)

    network._serve = serve_the_moved_elsewhere
    settings = cluster.config(COORDINATOR).read_text().replace("127.0.0.2", "127.0.0.3")
    config = cluster.config("replacement")
    config.write_text(re.sub(r"(?m)^(web|metrics).*\n", "", settings))
    amend(config, ledger=str(cluster.state / "new-ledger"))
    undo.callback(subprocess.Popen([COFIT, "coordinator", "--config", config]).kill)
    for site in rig.sites:
        network.reset(site)
    scan = finish(cluster, *HEIGHT)
    # Another analyst, who remembers no position, still reaches the old machine.
    moved.remove(None)
    for position in cluster.state.glob("*.position"):
        position.unlink()
    answer = cluster.run("scan", "status", scan, check=False).stderr
    require("there is no scan" not in answer, answer)
