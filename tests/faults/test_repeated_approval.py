"""An approval is confirmed only once it is published, however often it is given."""

import subprocess
from subprocess import PIPE

from e2e.cluster import COFIT, SMALL_GROUPS, synth, until
from e2e.settings import settings_of

from .test_rollbacks import HEIGHT, HUB, Consortium


def test_a_repeated_approval_waits_for_half_of_the_sites(tmp_path):
    data = synth(tmp_path / "data", sites=7, people=2800, variants=30)
    for table in data.glob("sites/*/phenotypes.tsv"):
        head, *lines = table.read_text().splitlines()
        one = next(line for line in lines if "NA" not in line.split("\t"))
        table.write_text(f"{head}\tkeep\n" + "".join(f"{it}\t{int(it != one)}\n" for it in lines))
    with Consortium(data, tmp_path / "state", SMALL_GROUPS) as cluster:
        group, others = sorted(settings_of(cluster.state / "charter.toml")["groups"], key=len)
        cluster.finish(*(model := (*HEIGHT, "--sites", ",".join(group))))
        scan = cluster.submit(*model, "--keep-if", "keep=1")
        assert cluster.outcome(scan)["state"] == "held"
        cluster.stop(*(absent := [f"{site}-gateway" for site in others]))
        assert "waiting for the sites" in cluster.run("scan", "status", scan, check=False).stderr
        approve = ("scan", "approve", scan, "--reason", "minute 12")
        for _ in range(2):
            words = [COFIT, *approve, "--profile", cluster.state / "approver.toml"]
            with subprocess.Popen(words, stdout=PIPE, stderr=PIPE, text=True) as waiting:
                notice = waiting.stderr.readline()
                waiting.kill()
            assert "half of the sites" in notice
            until(lambda: "not confirmed" in str(cluster.scan_status(scan)), "the approval")
            status = cluster.scan_status(scan)
            assert (status["state"], status["approvals"]) == ("held", [])
            until(lambda: f"running scan={scan}" in cluster.log(HUB), "the group to admit the scan")
        cluster.launch(*absent)
        cluster.as_approver(*approve)
