"""A row is withheld if one site has nearly all its minor alleles, unless that site consents."""

import json
from pathlib import Path

import numpy as np
from e2e.cluster import Cluster
from known_issues.study import Study, snps, variant_id
from oracle import Data, Scan, compare, read_results

VARIANTS = snps(30)
AT_A, REF_AT_A, AT_B, SHARED, RARE, AT_TWO = VARIANTS[:6]
SCAN = Scan("y", site_intercepts=True, needs_voters=True)


def draw(folder):
    study = Study(folder, VARIANTS, sites=3, people=1000)
    row = study.table.groupby(study.home).cumcount().to_numpy()
    for variant, home, elsewhere in (
        (AT_A, "a", 7),
        (REF_AT_A, "a", 7),
        (AT_B, "b", 7),
        (SHARED, "a", 50),
    ):
        carries = study.random.permutation(1000)[row] < elsewhere
        study.dosages[variant] = np.where(study.at(home), study.dosages[variant], carries)
    study.dosages[REF_AT_A] = 2 - study.dosages[REF_AT_A]
    study.dosages[RARE] = (row < 3) * 1.0
    study.dosages[AT_TWO][study.at("c")] = 0
    return study.write()


def withheld(results):
    rows = read_results(results)
    return [variant for variant, row in zip(VARIANTS, rows, strict=True) if row["STATUS"] != "OK"]


def consenting_sites(results):
    fields = json.loads(Path(f"{results}.provenance.json").read_text())["fields"]
    return dict(fields).get("founder_variants_allowed_by")


def test_a_founder_variant_is_withheld_until_its_own_site_consents(tmp_path):
    with Cluster(draw(tmp_path), tmp_path / "state") as cluster:

        def conditioned_on(variant):
            scan = cluster.submit(*SCAN.arguments(), "--condition", variant_id(variant))
            return cluster.outcome(scan)

        scan = cluster.submit(*SCAN.arguments())
        by_rule = {rule: n for rule, n in cluster.outcome(scan)["withheld_by_rule"].items() if n}
        assert by_rule == {"few_sites": 1, "few_carriers": 1, "founder_variant": 3}
        assert "3 for nearly all information" in cluster.run("scan", "status", scan).stdout
        results = cluster.results(scan)
        compare(Data(cluster.data), SCAN, results, jobs=1).require()
        assert withheld(results) == [AT_A, REF_AT_A, AT_B, RARE, AT_TWO]
        assert consenting_sites(results) is None

        config = Path(cluster.config("a-gateway"))
        setting = "allow_founder_variants = "
        config.write_text(config.read_text().replace(setting + "false", setting + "true"))
        cluster.kill("a-gateway")
        cluster.start("a-gateway")
        results = cluster.scan(*SCAN.arguments())
        assert withheld(results) == [AT_B, RARE, AT_TWO]
        assert consenting_sites(results) == "a"
        cluster.run("verify", results)
        refusal = conditioned_on(AT_B)
        assert refusal["state"] == "refused" and "allow_founder_variants" in refusal["reason"]
        assert conditioned_on(AT_A)["state"] == "complete"
