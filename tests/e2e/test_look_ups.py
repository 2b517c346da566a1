"""A look-up fetches only its own variants, and gives what a scan of all variants gives for them."""

import json
import shutil
from pathlib import Path

import pytest
from faults.rig import Rig
from faults.shards import WatchedSite
from oracle import Data, Scan, compare

from .cluster import Cluster, audit_files, synth, until

MODEL = ("--pheno", "height", "--covar", "age,sex")
UNUSED_VARIANTS = 200_000


def rows_of(export):
    header, *rows = (line.split("\t") for line in export.read_text().splitlines())
    return [dict(zip(header, row, strict=True)) for row in rows]


def test_a_look_up_receives_a_small_part_of_a_long_list(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=1000)
    with (data / "variants.tsv").open("a") as listed:
        for number in range(UNUSED_VARIANTS):
            listed.write(f"22\t{10**8 + number}\trs{pow(number, 5, 10**9 + 7)}\tA\tG\n")
    with Rig(data, tmp_path / "rig", old_disks=False, workers=1, policy="none") as rig:
        cluster, network = rig.cluster, rig.network
        # This many names need the whole list, and so show what that costs.
        (tmp_path / "ids").write_text("".join(f"syn{number}\n" for number in range(30_000)))
        wide = cluster.scan(*MODEL, "--extract", tmp_path / "ids")
        with_whole_list = network.bytes_to_analysts
        second = [row for row in rows_of(wide) if row["CHROM"] == "2"][3:20]
        lead = next(r for r in rows_of(wide) if r["BETA"] != "NA" and float(r["ALT_FREQ"]) > 0.2)

        region = f"2:{second[0]['POS']}-{second[-1]['POS']}"
        export = cluster.scan(*MODEL, "--region", region)
        for name in (lead["ID"], "{CHROM}:{POS}:{REF}:{ALT}".format(**lead)):
            cluster.scan(*MODEL, "--region", region, "--condition", name)
        (tmp_path / "ids").write_text("".join(f"syn{number}\n" for number in range(0, 1000, 5)))
        named = rows_of(cluster.scan(*MODEL, "--extract", tmp_path / "ids"))
        assert [row["ID"] for row in named] == [row["ID"] for row in rows_of(wide)[::5]]
        assert network.bytes_to_analysts - with_whole_list < with_whole_list / 4

        for found, expected in zip(rows_of(export), second, strict=True):
            assert (found["ID"], found["STATUS"]) == (expected["ID"], expected["STATUS"])
            if expected["BETA"] != "NA":
                assert float(found["BETA"]) == pytest.approx(float(expected["BETA"]), abs=1e-5)
        described = json.loads(Path(f"{export}.provenance.json").read_text())
        assert described["variants"] == 1000 + UNUSED_VARIANTS
        cluster.run("verify", export)


def test_the_sites_check_their_data_once_while_a_look_up_runs(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=3000)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:

        def checks():
            logs = audit_files(cluster.state / "state/site01-gateway")
            return sum(log.read_text().count("is the quality control of scan") for log in logs)

        with cluster.only_one("batch"):
            scan_id = cluster.submit(*MODEL, "--region", "1-5")
            until(checks, "the quality control to begin")
            status = cluster.scan_status(scan_id)
            assert status["published"] < status["variants"]
        assert cluster.outcome(scan_id)["state"] == "complete"
        assert checks() == 1


def test_a_look_up_overtakes_the_admission_of_many_scans(tmp_path):
    data = synth(tmp_path / "data", preset="borealis", sites=3, people=9000, variants=600)
    traits = [f"common{number:02}" for number in range(1, 11)]
    with Cluster(data, tmp_path / "state", policy="standard") as cluster:
        # Only a job for one scan passes this point.
        point = cluster.state / "pause-points/admission"
        point.mkdir(parents=True)
        (point / "1").touch()
        submitted = cluster.run("scan", "submit", "--pheno", *traits, *MODEL[2:], "--json")
        week = json.loads(submitted.stdout)["ids"]
        until(point.with_suffix(".waiting").exists, "their admission to begin")
        assert rows_of(cluster.scan(*MODEL, "--region", "1"))
        assert {cluster.scan_status(scan)["state"] for scan in week} == {"queued"}
        shutil.rmtree(point)
        for scan in week:
            cluster.wait(scan)


def test_long_scans_make_way_for_look_ups_and_only_for_them(tmp_path: Path) -> None:
    data = synth(tmp_path / "data", preset="borealis", sites=3, people=6000, variants=12_000)
    traits = [f"common{number:02}" for number in range(1, 18)]
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        site = WatchedSite(cluster, "site01")

        def submit_all() -> list[str]:
            submitted = cluster.run("scan", "submit", "--pheno", *traits, *MODEL[2:], "--json")
            return json.loads(submitted.stdout)["ids"]

        alone = submit_all()
        for scan in alone:
            cluster.wait(scan)
        assert not site.metric("cofit_paced_messages_total")

        (cancelled, *beside), has_had_faults = submit_all(), False
        while any(cluster.scan_status(scan)["state"] in ("queued", "running") for scan in beside):
            look_up = cluster.scan(*MODEL, "--region", "22")
            if not has_had_faults and site.metric("cofit_paced_messages_total"):
                # Jobs then end, and a link closes, while their messages are being paced.
                cluster.run("scan", "cancel", cancelled, check=False)
                cluster.kill("site02-gateway")
                cluster.start("site02-gateway")
                has_had_faults = True
        assert has_had_faults
        for first, second in zip(alone[1:], beside, strict=True):
            assert rows_of(cluster.results(first)) == rows_of(cluster.results(second))
    model = Scan("height", ["age", "sex"])
    compare(Data(data), model, look_up, partial=True, sample=20, jobs=1).require()
