"""`--polygenic` and `--site-pcs` together, in strata, with halved males, and as the data change."""

import numpy as np
import pytest
import statsmodels.api as sm
from scipy.linalg import block_diag

from .cluster import until
from .genetic_cohort import CHROMOSOMES, GeneticCohort
from .test_polygenic import before_any_batch, lose_disk, planned

BOTH = "--covar age --site-pcs 2 --polygenic"
# Each is carried at the two sites that are too small for offsets, and at so many of the others.
AT_TWO, AT_THREE = 3, 4
UNMEASURED = 1005


@pytest.fixture(scope="module")
def cohort(tmp_path_factory):
    cohort = GeneticCohort(tmp_path_factory.mktemp("both"), a=1000, b=900, c=840, d=300, e=260)
    for variant, sites in (AT_TWO, "abde"), (AT_THREE, "abcde"):
        cohort.dosages[:, variant] *= np.isin(cohort.site, list(sites))
    people = cohort.people
    people.loc[people.index % 50 == UNMEASURED % 50, "height"] = np.nan
    with cohort.start():
        yield cohort


@pytest.mark.parametrize(
    "words",
    [
        "height --x-males 0/1 --males sex=1 --build b38",
        "disease --x-males 0/1 --males sex=1 --build b38",
        "height --stratum sex=2",
        "disease --stratum sex=1 --case-freq",
    ],
)
def test_the_scan_is_exact_given_offsets_and_components(cohort, words):
    rows, offsets = cohort.rows_and_offsets(f"{words} --covar age --site-pcs 2")
    trait, option, value = words.split()[:3]
    people = cohort.people.dropna(subset=trait)
    people = people.query(value.replace("=", "==")) if option == "--stratum" else people
    own = block_diag(*(sm.add_constant(cohort.components(site)[:, :2]) for site in cohort.sizes))
    design, outcome = np.c_[people.age, own[people.index]], people[trait].to_numpy()
    family = sm.families.Binomial() if trait == "disease" else sm.families.Gaussian()
    unit = sm.GLM(outcome, design, family).fit().scale ** 0.5
    for variant in [AT_THREE, 399, 400, 999, 1000, 1005]:
        is_halved = (people.sex == 1) & (option == "--x-males" and CHROMOSOMES[variant] == 23)
        dosages = cohort.dosages[people.index, variant] / (1 + is_halved)
        offset = unit * offsets[CHROMOSOMES[variant]][people.index].to_numpy()
        fit = sm.GLM(outcome, np.c_[dosages, design], family, offset=offset).fit(tol=1e-10)
        found = rows.loc[variant, ["BETA", "SE"]].tolist()
        np.testing.assert_allclose(found, [fit.params[0], fit.bse[0]], rtol=0, atol=1e-6)


def test_three_sites_with_offsets_must_carry_a_variant(cohort):
    """Less the plain scan, its row would be a sum over two sites."""
    assert cohort.scan("height").BETA[[AT_TWO, AT_THREE]].notna().all()
    rows = cohort.scan("height --polygenic")
    assert rows.BETA[[AT_TWO, AT_THREE]].notna().tolist() == [False, True]


def test_a_site_that_loses_both_gives_the_same_rows(cohort):
    before = cohort.scan(f"disease {BOTH}")
    with before_any_batch(cohort.cluster):
        planned(cohort.cluster, scan := cohort.submit(f"disease {BOTH}"))
        lose_disk(cohort.cluster, "c")
    assert cohort.rows(scan).equals(before)


def test_a_scan_keeps_its_components_when_a_later_one_has_others(cohort):
    """The person has no height, so their withdrawal ends only the scan of the disease."""
    cluster, before = cohort.cluster, cohort.scan(f"height {BOTH}")
    theirs = cohort.components("b")[UNMEASURED - cohort.sizes["a"], 0].tobytes()

    def files_with_their_component():
        files = [*cluster.state.glob("state/b-*/**/*"), *cluster.state.glob("archive/b/**/*")]
        return [path for path in files if path.is_file() and theirs in path.read_bytes()]

    with before_any_batch(cluster):
        planned(cluster, spared := cohort.submit(f"height {BOTH}"))
        planned(cluster, ended := cohort.submit(f"disease {BOTH}"))
        assert cohort.kept("b", f"columns/{ended}*")
        (cluster.data / "sites/b/withdrawn.txt").write_text(f"b{UNMEASURED}\n")
        until(lambda: not cohort.kept("b", f"columns/{ended}*"), "its offsets to be deleted")
        assert cluster.outcome(later := cohort.submit(f"height {BOTH}"))["state"] == "held"
        cluster.rebuild()
        planned(cluster, later)
        cluster.kill("b-gateway")
        cluster.start("b-gateway")
    assert cluster.outcome(ended)["published"] == 0
    np.testing.assert_allclose(cohort.rows(spared).BETA, before.BETA, rtol=0, atol=1e-6)
    assert abs(cohort.rows(later).BETA - before.BETA).max() > 1e-5
    cluster.down()
    assert not files_with_their_component()
    cluster.up()


def test_components_of_corrected_genotypes_need_a_rebuild(cohort):
    cohort.scan(f"height {BOTH}")
    cohort.dosages[0, 10:60] = 2 - cohort.dosages[0, 10:60]
    cohort.cluster.down()
    cohort.write("a")
    assert "freeze" in cohort.cluster.up().stderr
    status = cohort.cluster.outcome(cohort.submit(f"height {BOTH}"))
    assert status["state"] == "held" and "site PC 1" in status["reason"]


def test_offsets_at_two_sites_are_not_used(tmp_path):
    """At site c, twins have opposite traits, and the other sites' effects are reversed."""
    cohort = GeneticCohort(tmp_path, a=1000, b=1000, c=2000, d=300, e=300)
    first, second = np.flatnonzero(cohort.site == "c").reshape(2, -1)
    cohort.dosages[second], height = cohort.dosages[first], cohort.people.height.to_numpy(copy=True)
    apart = cohort.random.normal(0, 1, len(first))
    height[first], height[second] = apart - 0.5 * height[first], -apart - 0.5 * height[first]
    cohort.people["height"] = height
    with cohort.start() as cluster:
        rows = cohort.rows(scan := cohort.submit("height --polygenic"))
        assert "has no polygenic offsets" in str(cluster.scan_status(scan))
        np.testing.assert_allclose(rows.BETA, cohort.scan("height").BETA, rtol=0, atol=1e-6)
