"""Real people's genotypes, split into sites whose files plink2 and bcftools wrote."""

import pytest
from oracle import Data, Scan, compare

from .cluster import NO_ADMISSION, Cluster
from .cohorts import european_genomes, liver_cohort, split_into_sites


@pytest.mark.parametrize("cohort", [european_genomes, liver_cohort])
def test_every_row_matches_the_pooled_fit(cohort, tmp_path):
    data = Data(split_into_sites(cohort(tmp_path), tmp_path / "data", variants=700))
    with Cluster(data.folder, tmp_path / "state", NO_ADMISSION | {"min_carriers": 6}) as cluster:
        for trait, intercepts in [("high", False), ("high", True), ("level", True)]:
            scan = Scan(trait, ["age", "sex"], site_intercepts=intercepts, min_carriers=6)
            results = cluster.scan(*scan.arguments())
            report = compare(data, scan, results, engine="reference", jobs=4)
            print(report.require())
            assert report.kinds["OLS" if trait == "level" else "ML"] > 500
        for gateway in cluster.nodes(role="gateway"):
            imported = cluster.run("import", "--gateway", cluster.config(gateway["name"]))
            assert "warning" not in imported.stderr
