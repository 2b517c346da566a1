"""A site whose dosages do not vary adds nothing to a fit, so it must not help a variant through the
carrier filter. If it did, the published estimate would be that of the remaining sites alone."""

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Scan, compare, read_results

from .cluster import NO_ADMISSION, Cluster
from .cohorts import write_phenotypes, write_vcf

SITES, SIZE = "abcdef", 600
SCAN = ["--pheno", "case", "--site-intercepts"]


def dosages_at(site, table, random):
    """Each variant's name, and this site's dosages."""

    def typed_at(sites, elsewhere):
        return random.binomial(2, 0.35, SIZE) * 1.0 if site in sites else elsewhere

    panel_frequency = np.full(SIZE, 0.7)
    return {
        "typed everywhere": typed_at(SITES, None),
        "typed at three sites": typed_at("abc", panel_frequency),
        "typed at two sites": typed_at("ab", panel_frequency),
        "typed at one site": typed_at("f", panel_frequency),
        "constant with gaps": typed_at("f", np.where(np.arange(SIZE) % 3, 0.7, np.nan)),
        "nearly constant": typed_at("f", 0.7 + 0.01 * (np.arange(SIZE) % 2)),
        "constant where analysed": typed_at("f", np.where(table["case"].isna(), 2, 0.7)),
        "constant by batch": typed_at("f", np.choose(table["batch"], [0.5, 1.4, 0.8])),
    }


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    folder, random = tmp_path_factory.mktemp("constant"), np.random.default_rng(3)
    for site in SITES:
        table = pd.DataFrame({"IID": [f"p{i}" for i in range(SIZE)]})
        table["case"] = np.where(np.arange(SIZE) < 50, np.nan, random.binomial(1, 0.3, SIZE))
        table["level"] = table["case"] + random.normal(size=SIZE)
        table["batch"] = np.arange(SIZE) // 200
        dosages = dosages_at(site, table, random)
        variants = [(1 + i, "A", "C", d) for i, d in enumerate(dosages.values())]
        write_vcf(folder / "data/sites" / site, table["IID"], variants)
        write_phenotypes(folder / "data/sites" / site, table)
    with Cluster(
        folder / "data", folder / "state", NO_ADMISSION | {"min_carriers": 300}
    ) as cluster:
        yield cluster, list(dosages)


def fitted(names, results):
    statuses = [row["STATUS"] for row in read_results(results)]
    assert set(statuses) == {"OK", "WITHHELD"}
    return {name for name, status in zip(names, statuses) if status == "OK"}


@pytest.mark.parametrize("pheno", ["case", "level"])
@pytest.mark.parametrize("options", [[], ["--full-newton"]])
def test_a_variant_needs_three_sites_at_which_it_varies(consortium, pheno, options):
    cluster, names = consortium
    scan = Scan(pheno, site_intercepts=True, min_carriers=300)
    results = cluster.scan(*scan.arguments(), *options)
    assert fitted(names, results) == {*names[:2], "constant by batch"}
    compare(Data(cluster.data), scan, results, jobs=1).require()


def test_variation_that_site_covariates_explain_does_not_count(consortium):
    cluster, names = consortium
    assert fitted(names, cluster.scan(*SCAN, "--site-cat-covar", "batch")) == {*names[:2]}


def test_a_conditioning_variant_must_vary_at_three_sites_too(consortium):
    cluster, names = consortium

    def is_allowed(name, *options):
        scan_id = cluster.submit(*SCAN, "--condition", f"v{1 + names.index(name)}", *options)
        waited = cluster.wait(scan_id, check=False)
        assert waited.returncode == 0 or "carrier" in cluster.scan_status(scan_id)["reason"]
        return waited.returncode == 0

    assert is_allowed("constant by batch")
    assert not is_allowed("constant by batch", "--site-cat-covar", "batch")
    assert not is_allowed("constant where analysed")


def test_the_freeze_counts_only_sites_at_which_a_variant_varies(consortium, tmp_path):
    """Two sites are enough for a scan's own filter here, so only the freeze can withhold."""
    data, names = consortium[0].data, consortium[1]
    with Cluster(data, tmp_path / "state", NO_ADMISSION | {"min_carriers": 2}) as cluster:
        assert fitted(names, cluster.scan(*SCAN)) == {*names[:2], "constant by batch"}
