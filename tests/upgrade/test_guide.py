"""The page on upgrading works, command by command, on what each earlier release left on disk."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest
from e2e.cluster import COFIT, HANG_TIMEOUT_S, cofit
from e2e.printed import require_real_output

from .fixture import RELEASES, restore

PAGE = Path(__file__).resolve().parents[2] / "docs/upgrading.md"


@pytest.mark.parametrize("release", [RELEASES / "0.1.0"], ids=["0.1.0"], indirect=True)
def test_the_steps_with_nodes_started_one_by_one(release, tmp_path):
    scans, cluster = json.loads((release / "scans.json").read_text()), restore(release, tmp_path)
    blocks = re.findall(r"(?s)```sh\n(.*?)```", PAGE.read_text().partition("\n### What changes")[0])
    assert len(blocks) == 2
    env = {
        "PATH": f"{COFIT.parent}:{os.environ['PATH']}",
        "COFIT_PROFILE": cluster.state / "analyst.toml",
        "SCAN": scans["stopped"]["logistic"]["id"],
        "VARIANTS": cluster.state / "variants.tsv",
    }

    def follow(block):
        command = ["bash", "-euc", block]
        return subprocess.check_output(
            command, cwd=tmp_path, env=env, text=True, timeout=HANG_TIMEOUT_S
        )

    try:
        for node in cluster.status()["nodes"]:
            cluster.run("local", "start", "--state", cluster.state, node["name"])
        require_real_output(follow(blocks[0]), PAGE.name)
        early = cluster.run("scan", "submit", *scans["new"], check=False)
        assert early.returncode != 0 and "cofit freeze" in early.stderr
        follow(blocks[1])
        cluster.wait(cluster.submit(*scans["new"]))
        cluster.as_approver("history", "rebuild")
    finally:
        cluster.down()

    # An old scan's new export verifies without the consortium, and says who vouches for what.
    charter = cluster.state / "charter.toml"
    export = tmp_path / "old.tsv"
    assert (
        "analyst, who exported it, vouches" in cofit("verify", export, "--charter", charter).stdout
    )
    rows = [line.split("\t") for line in export.read_text().splitlines()]
    rows[1][rows[0].index("N_CASES")] += "0"
    export.write_text("".join("\t".join(row) + "\n" for row in rows))
    assert "N_CASES of" in cofit("verify", export, "--charter", charter, check=False).stderr
