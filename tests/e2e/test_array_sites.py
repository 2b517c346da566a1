"""Sites that impute from arrays: their scans are the pooled fit, whatever dies on the way."""

import json
import re
import shutil
import signal
from pathlib import Path

import pandas as pd
import pytest
from oracle import Data, Scan, compare

from .cluster import NO_ADMISSION, Cluster, Failed, cofit, flags, until
from .cohorts import tool
from .same_fit import assert_same_fit

HEIGHT = ("--pheno", "height", "--covar", "age,sex")


def synth_arrays(out, **options):
    cofit("synth", "--out", out, "--arrays", *flags(**options))
    return out


def impute_by_hand(data, model, out):
    """The same consortium, with each array replaced by what `cofit impute` makes of it."""
    shutil.copytree(data / "sites", out / "sites")
    for array in out.glob("sites/*/array.vcf.gz"):
        dosages = array.with_name("genotypes.vcf.gz")
        cofit("impute", *flags(model=model, target=array, out=dosages))
        array.unlink()
    return Data(out)


def test_the_demo_finds_an_untyped_variant_as_the_pooled_fit_does(tmp_path):
    results, data = tmp_path / "results.tsv", tmp_path / "demo/data"
    shown = cofit("demo", "--impute", "--keep", tmp_path / "demo", "--out", results).stdout
    planted = pd.read_table(data / "true_loci.tsv").iloc[0]
    row = pd.read_table(results, index_col="ID").loc[planted.ID]
    assert f"{planted.ID} is on no site's array" in shown
    assert row.LOG10P > 7.3 and abs(row.BETA - planted.EFFECT) < 4 * row.SE

    model = tmp_path / "demo/cluster/state/custodian/model"
    digest = json.loads(cofit("panel", "audit", model, "--json").stdout)["model"]
    assert digest in Path(f"{results}.provenance.json").read_text()
    imputed = impute_by_hand(data, model, tmp_path / "imputed")
    compare(
        imputed, Scan("disease", ["age", "sex"], site_intercepts=True), results, sample=400
    ).require()


def test_array_sites_scan_beside_sites_that_import(tmp_path):
    data = synth_arrays(tmp_path / "data", sites=3, people=1500, variants=1500)
    panel, model = data / "panel", tmp_path / "model"
    haplotypes, genetic_map = panel / "haplotypes.vcf.gz", panel / "genetic.map"
    cofit("panel", "build", haplotypes, "--map", genetic_map, "--out", model)
    imputed = impute_by_hand(data, model, tmp_path / "imputed")
    shutil.copytree(tmp_path / "imputed/sites/site02", data / "sites/site02", dirs_exist_ok=True)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        assert cluster.node(role="custodian")["site"] is None
        compare(imputed, Scan("height", ["age", "sex"]), cluster.scan(*HEIGHT)).require()

    shutil.rmtree(panel)
    with pytest.raises(Failed, match="needs a panel"), Cluster(data, tmp_path / "other"):
        pass


def test_the_doctor_only_warns_of_an_array_that_was_removed_after_imputing(tmp_path):
    data = synth_arrays(tmp_path / "data", sites=3, people=900, variants=1500)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        (data / "sites/site01/array.vcf.gz").unlink()
        assert "cannot be repaired" in cofit("doctor", cluster.config("site01-gateway")).stdout
        cluster.scan(*HEIGHT)


def test_an_emptied_site_imputes_the_frozen_store_again_while_its_nodes_die(tmp_path):
    data = synth_arrays(tmp_path / "data", sites=3, people=3000, variants=60_000)
    gateway, first, second = "site01-gateway", "site01-worker-1", "site01-worker-2"
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=2) as cluster:
        expected = cluster.scan(*HEIGHT).read_text()
        state = Path(cluster.node(name=gateway)["state_dir"])

        def logged(pattern):
            return [int(number) for number in re.findall(pattern, (state / "node.log").read_text())]

        for name in ("custodian", gateway, first, second):
            cluster.kill(name)
            shutil.rmtree(cluster.node(name=name)["state_dir"])
        for name in (gateway, first, "custodian"):
            cluster.start(name)
        until(lambda: logged(r"saved imputed chunks missing=(\d+)"), "the first chunks")
        cluster.kill(gateway)
        cluster.kill("custodian")
        unsaved = logged(r"saved imputed chunks missing=(\d+)")[-1]
        assert unsaved > 0, "the gateway was meant to die halfway"

        # The second worker must take over from one that hangs, and then dies.
        cluster.start(gateway)
        until(lambda: len(logged(r"imputing on the workers .*missing=(\d+)")) == 2, "the restart")
        before, after = logged(r"imputing on the workers .*missing=(\d+)")
        assert after <= unsaved < before
        cluster.signal(first, signal.SIGSTOP)
        cluster.start(second)
        until(lambda: logged(r"saved imputed chunks missing=(\d+)")[-1] < unsaved, "more chunks")
        cluster.kill(first)
        # The site joins a scan only if every chunk has the digest that the freeze pinned.
        assert cluster.scan(*HEIGHT).read_text() == expected

        (store,) = state.glob("store/chunks.*")
        with store.open("r+b") as file:
            file.seek(store.stat().st_size // 2)
            file.write(b"\xff" * 100_000)
        assert cluster.scan(*HEIGHT).read_text() == expected
        assert "damaged chunk" in (state / "node.log").read_text()


def test_an_excluded_marker_is_as_absent_from_the_array(tmp_path):
    data = synth_arrays(tmp_path / "data", sites=3, people=600, variants=1500)
    array = data / "sites/site01/array.vcf.gz"
    excluded = tool("bcftools", "query", "-f", "%ID\n", array).split()[::4]
    (names := array.with_name("exclude.txt")).write_text("".join(f"{it}\n" for it in excluded))
    with Cluster(data, tmp_path / "excluded", NO_ADMISSION) as cluster:
        rows = cluster.scan(*HEIGHT).read_text()
    tool("bcftools", "view", "-e", f"ID=@{names}", array, "-o", fewer := tmp_path / "fewer.vcf.gz")
    shutil.move(fewer, array)
    with Cluster(data, tmp_path / "absent", NO_ADMISSION) as cluster:
        assert_same_fit(cluster.scan(*HEIGHT).read_text(), rows)
    assert rows.count("\tOK\t") > 100
