"""Scans leave out exactly those whom a linear programme finds separated, and fit the others."""

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Model, compare_model, read_results
from oracle.separation import exactly_separated
from scipy import special
from threadpoolctl import threadpool_limits

from . import separations
from .cluster import NO_ADMISSION, SMALL_GROUPS, ConfirmingCluster
from .cohorts import declare_true_minus_nines, declare_true_values, write_phenotypes, write_vcf
from .rounding_cohort import write_sites
from .test_site_covariates import notices_with, outcome

SITE = np.repeat(range(4), [2400, 1800, 1200, 600])
TRAITS = 6
RANDOM = np.random.default_rng(1)
# The first variant is rare, and some tests condition on it.
DOSAGES = RANDOM.binomial(2, np.c_[[0.006, 0.4, 0.1, 0.02, 0.005]], (5, len(SITE))) * 1.0
IS_CARRIER = DOSAGES[0] > 0
DOSAGES[1:][RANDOM.random(DOSAGES[1:].shape) < 0.02] = np.nan
# Every kind of covariate alone, and most with the next one. Codes have a test of their own.
ORDINARY = [kind for kind in separations.KINDS if kind is not separations.code]
KINDS = [[kind] for kind in ORDINARY] + [list(pair) for pair in zip(ORDINARY[:-2], ORDINARY[1:])]
DRAWN = [separations.draw(RANDOM, SITE, kinds) for kinds in KINDS]


def named_columns():
    """The columns of the tests that draw no model."""
    random, people = np.random.default_rng(2), len(SITE)
    rare = random.random(people) < 0.01
    series = np.arange(people) % 150 == 0
    treated = random.random(people) < 0.1
    year, sex = np.round(random.normal(1952, 8, people)), random.integers(1, 3, people)
    common = (random.random(people) < 0.1) | treated
    coded = ~common & (np.arange(people) % 200 == 0)
    component = np.round(random.normal(0, 0.01, people) - 0.004 * common, 5)
    # Plain Newton-Raphson steps miss a separation only by chance, so there are several traits.
    traits = {}
    for number in range(TRAITS):
        chance = np.random.default_rng([3, number]).random(people)
        traits[f"with_series_{number}"] = (chance < 0.005 + 0.001 * number) | series
        risk = (0.02 + 0.01 * number) * np.exp(0.05 * (1952 - year))
        traits[f"of_one_sex_{number}"] = (sex == 1) & (chance < risk)
    return {
        **traits,
        "age": np.round(random.normal(55, 8, people), 1),
        "array": np.where(series, "c", random.choice(["a", "b"], people)),
        "common": common,
        "years": treated * np.round(10 ** random.uniform(-1, 2, people), 1),
        "coded": np.where(coded, 9999999, component),
        "mildly_coded": np.where(coded, 99, component),
        "year": year,
        "sex": sex,
        "by_sex": year * sex,
        "penetrant": rare | IS_CARRIER,
        "protected": rare & ~IS_CARRIER,
        "small_batch": np.where(~common & (SITE == 1) & (np.arange(people) % 50 == 0), "b", "a"),
    }


def with_weight(status):
    """Returns how many of a scan's people have weight in its fit."""
    notices = notices_with(status, "of the people in N have weight")
    return int(notices[0].split()[0]) if notices else status["people"]


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder, columns = tmp_path_factory.mktemp("data"), named_columns()
    for number, drawn in enumerate(DRAWN):
        own = {"trait": drawn.trait, **drawn.covar, **drawn.site_covar, **drawn.site_cat_covar}
        columns.update({f"{name}_{number}": values for name, values in own.items()})
    table = pd.DataFrame({"IID": [f"p{i}" for i in range(len(SITE))], **columns})
    table = table.astype({name: int for name in table.select_dtypes(bool)})
    for number in np.unique(SITE):
        site, here = folder / "sites" / f"site{number}", SITE == number
        write_phenotypes(site, table[here])
        declare_true_minus_nines(site, table)
        variants = [(1 + at, "A", "C", row[here]) for at, row in enumerate(DOSAGES)]
        people = list(table["IID"][here])
        write_vcf(site, people, variants)
        offsets = np.random.default_rng(number).normal(0, 0.4, (23, len(people)))
        frame = pd.DataFrame(offsets, range(1, 24), [f"fam_{person}" for person in people])
        frame.to_csv(site / "step1_1.loco", sep=" ", index_label="FID_IID", float_format="%.5f")
        lines = [f"with_series_{trait} step1_1.loco\n" for trait in range(TRAITS)]
        (site / "step1_pred.list").write_text("".join(lines))
    declare_true_values(folder, ["coded", "mildly_coded"])
    return Data(folder)


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    with ConfirmingCluster(
        data.folder, tmp_path_factory.mktemp("run") / "state", NO_ADMISSION
    ) as cluster:
        yield cluster


def check(data, cluster, model, every=1):
    """Compares a scan's rows, with their N and METHOD, and returns its status."""
    scan_id = cluster.submit(*model.arguments())
    cluster.wait(scan_id)
    with threadpool_limits(1):
        compare_model(data, model, read_results(cluster.results(scan_id)), every).require()
    return cluster.scan_status(scan_id)


SERIES = {"covar": ["age"], "cat_covar": ["array"], "site_intercepts": True}
SEPARATED = {
    "a site covariate with a wide range": Model("common", ["age"], site_covar=["years"]),
    "a variant that only cases carry": Model("penetrant", ["age"], condition=["v1"]),
    "a variant that no case carries": Model("protected", ["age"], condition=["v1"]),
}


@pytest.mark.parametrize("name", SEPARATED)
def test_separated_people_are_left_out(data, cluster, name):
    status = check(data, cluster, SEPARATED[name])
    assert with_weight(status) < len(SITE) and notices_with(status, "follows exactly")


@pytest.mark.parametrize(
    "trait, options",
    [
        ("with_series", SERIES),
        ("with_series", {"offsets": "step1", **SERIES}),
        ("of_one_sex", {"covar": ["year", "sex"], "site_covar": ["by_sex"]}),
    ],
    ids=["a level of cases", "the same, with offsets", "shared and site covariates"],
)
def test_separation_is_found_for_every_trait(data, cluster, trait, options):
    for number in range(TRAITS):
        model = Model(f"{trait}_{number}", **options)
        assert with_weight(check(data, cluster, model, every=5)) < len(SITE)


@pytest.mark.parametrize("option", ["covar", "site_covar"])
def test_an_extreme_value_separates_nobody_and_is_adjusted_for(cluster, option):
    """The oracle centres its columns, which costs this one its digits. But the fit is the same with
    a smaller code, since the people who have it have no weight in either."""
    fits = []
    for column in ("coded", "mildly_coded"):
        scan_id = cluster.submit(*Model("common", **{option: [column]}).arguments())
        cluster.wait(scan_id)
        assert cluster.scan_status(scan_id)["people"] == len(SITE)
        rows = read_results(cluster.results(scan_id))
        fits.append([[float(row[name]) for name in ("BETA", "SE")] for row in rows])
    assert np.abs(np.subtract(*fits)).max() < 1e-6


@pytest.mark.parametrize("number", range(len(DRAWN)))
def test_a_drawn_model_gives_the_pooled_fit(data, cluster, number):
    drawn = DRAWN[number]
    options = ("covar", "site_covar", "site_cat_covar")
    names = {option: [f"{name}_{number}" for name in getattr(drawn, option)] for option in options}
    model = Model(f"trait_{number}", site_intercepts=drawn.site_intercepts, **names)
    assert with_weight(check(data, cluster, model)) == drawn.kept().sum()


CODED = {
    "a site's own search is undecided": (130, "difference code"),
    "the shared columns keep earlier errors": (297, "difference code"),
    "the coded people seem to move back": (187, "difference code"),
    "a shared code spoils the direction": (411, "one_sex code difference"),
    "the code makes their level collinear": (881, "level code difference"),
}


@pytest.mark.parametrize("name", CODED)
def test_a_code_beside_covariates_that_separate_people(tmp_path, name):
    """The rows must be those of a consortium that has only the people who are not separated."""
    (seed, kinds), site = CODED[name], np.repeat(range(3), [900, 600, 300])
    kinds = [getattr(separations, kind) for kind in kinds.split()]
    drawn = separations.draw(np.random.default_rng(seed), site, kinds)
    kept = ~exactly_separated(drawn.design(), drawn.trait)
    table = pd.DataFrame({"y": drawn.trait, **drawn.covar, **drawn.site_covar})
    dosages = np.random.default_rng(0).binomial(2, 0.3, (2, len(site)))
    model = Model("y", list(drawn.covar), site_covar=list(drawn.site_covar), site_intercepts=True)
    fits = []
    for label, who in {"everybody": site >= 0, "the-others": kept}.items():
        data = write_sites(tmp_path / label, site[who], table[who], dosages[:, who])
        with ConfirmingCluster(data, tmp_path / f"state-{label}", NO_ADMISSION) as cluster:
            status = outcome(cluster, *model.arguments())
            rows = read_results(cluster.results(status["id"]))
        fits.append([[with_weight(status), float(row["BETA"]), float(row["SE"])] for row in rows])
    assert fits[0][0][0] == kept.sum() < len(site)
    assert np.abs(np.subtract(*fits)).max() < 1e-6


SITE_CODES = {
    "the code cancels the moves of cases": 10017,
    "a coded person's move is in doubt": 11116,
}


def status_of(tmp_path, drawn):
    table = pd.DataFrame({"y": drawn.trait, **drawn.covar, **drawn.site_covar})
    data = write_sites(tmp_path / "data", drawn.site, table, np.zeros((1, len(table))))
    model = Model("y", list(drawn.covar), site_covar=list(drawn.site_covar), site_intercepts=True)
    with ConfirmingCluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        return outcome(cluster, *model.arguments())


def assert_analyses_the_unseparated(tmp_path, drawn):
    status = status_of(tmp_path, drawn)
    assert status["state"] == "complete", status["reason"]
    assert with_weight(status) == (~exactly_separated(drawn.design(), drawn.trait)).sum()


@pytest.mark.parametrize("name", SITE_CODES)
def test_a_code_in_a_site_covariate_changes_nobodys_separation(tmp_path, name):
    assert_analyses_the_unseparated(tmp_path, separations.draw_with_codes(SITE_CODES[name]))


def test_a_trace_of_a_coded_covariate_separates_nobody(tmp_path):
    assert_analyses_the_unseparated(tmp_path, separations.draw_with_codes(400))


@pytest.mark.parametrize("seed", [12080, 21881])
def test_separation_beside_a_vast_value_fails_and_names_its_covariate(tmp_path, seed):
    status = status_of(tmp_path, separations.draw_with_codes(seed))
    assert status["state"] == "failed" and "the covariate second_code has" in status["reason"]


@pytest.mark.parametrize("option", ["covar", "site_covar"])
def test_nobody_is_left_out_for_a_vast_value(tmp_path, option):
    """Only cases have the value, which separates nobody, but rounding error hides that."""
    site, random = np.repeat(range(3), [300, 200, 150]), np.random.default_rng(7)
    trait, is_vast = (random.random(650) < 0.25) * 1.0, random.random(650) < 0.03
    trait[is_vast] = 1
    drawn = separations.Drawn(site, trait, True, {"age": np.round(random.normal(55, 8, 650), 1)})
    getattr(drawn, option)["vast"] = np.where(
        is_vast, 1e12, np.round(random.normal(0, 0.01, 650), 4)
    )
    status = status_of(tmp_path, drawn)
    assert status["state"] == "failed", f"{status['people']} of 650 people were analysed"
    assert "the covariate vast has a value that is a billion" in status["reason"]


def test_a_site_whose_only_case_has_a_code_for_missing_values_is_fitted(tmp_path):
    """Nobody at that site has any weight, so the estimates are those without it."""
    site, kinds = np.repeat(range(3), [900, 600, 300]), [separations.dose, separations.code]
    drawn = separations.draw(np.random.default_rng(5522), site, kinds)
    table = pd.DataFrame({"y": drawn.trait, **drawn.covar, **drawn.site_covar})
    dosages = np.random.default_rng(0).binomial(2, 0.3, (12, len(site)))
    data = write_sites(tmp_path / "data", site, table, dosages)
    model = Model("y", list(drawn.covar), site_covar=list(drawn.site_covar), site_intercepts=True)
    with ConfirmingCluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        status = outcome(cluster, *model.arguments())
        rows = pd.read_csv(cluster.results(status["id"]), sep="\t")
    kept = ~exactly_separated(drawn.design(), drawn.trait)
    assert set(rows.N) == {len(site)} and with_weight(status) == kept.sum()
    shared = [values[kept] for values in drawn.covar.values() if np.ptp(values[kept]) > 0]
    columns = [*(site[kept] == number for number in set(site[kept])), *shared]
    is_ml = (rows.METHOD == "ML").to_numpy()
    expected = [plain_fit(np.array([*columns, g[kept]]), drawn.trait[kept]) for g in dosages[is_ml]]
    assert set(rows.STATUS) == {"OK"} and is_ml.sum() >= 8
    assert rows[is_ml][["BETA", "SE"]].to_numpy() == pytest.approx(np.array(expected), abs=1e-6)


def plain_fit(x, y):
    """Returns the last coefficient and its SE, by damped Newton-Raphson on the raw columns."""
    signed, theta = x * (2 * y - 1), np.zeros(len(x))
    loss = lambda theta: np.logaddexp(0, -theta @ signed).sum()
    for _ in range(300):
        miss = special.expit(-theta @ signed)
        inverse = np.linalg.inv(x * miss * (1 - miss) @ x.T + 1e-14 * np.eye(len(x)))
        step = inverse @ (signed @ miss)
        while loss(theta + step) > loss(theta) + 1e-12:
            step /= 2
        theta += step
    return theta[-1], inverse[-1, -1] ** 0.5


def test_a_separation_that_needs_the_coded_covariate_is_fitted(tmp_path):
    site, random = np.repeat(range(3), [300, 200, 150]), np.random.default_rng(7)
    trait, is_coded = (random.random(650) < 0.25) * 1.0, random.random(650) < 0.03
    trait[is_coded] = 1
    shared = np.round(random.normal(0, 0.01, 650), 4)
    covar = {"age": np.round(random.normal(55, 8, 650), 1), "a": shared}
    copy = {"copy": np.where(is_coded, 999999, shared)}
    assert_analyses_the_unseparated(tmp_path, separations.Drawn(site, trait, True, covar, copy))


def test_a_coded_covariate_is_not_left_to_two_sites_if_it_separates_all_who_have_it(tmp_path):
    """Only cases take the drug. Outside the series, only two sites know of any."""
    site, random = np.repeat(range(5), 1200), np.random.default_rng(1)

    def some(share):
        return random.random(len(site)) < share

    age, trait, series = np.round(random.normal(55, 8, len(site)), 1), some(0.2), some(0.15)
    trait |= series
    treated = (series & some(0.8)) | ((site < 2) & trait & some(0.3))
    drug = np.where(treated & some(0.1), 9999, treated)
    table = pd.DataFrame({"y": trait * 1, "age": age, "series": series * 1, "drug": drug})
    data = write_sites(tmp_path / "data", site, table, random.binomial(2, 0.3, (1, len(site))))
    with ConfirmingCluster(data, tmp_path / "state") as guarded:
        status = outcome(guarded, "--pheno", "y", "--covar", "age,series,drug", "--site-intercepts")
    assert status["state"] == "complete", status["reason"]
    assert status["people"] == (~series & ~treated).sum()


def test_a_second_coded_covariate_is_not_left_to_two_sites_by_the_first(tmp_path):
    """Only cases take either drug. At the first site, b is taken only together with a."""
    site, random = np.repeat(range(5), 1200), np.random.default_rng(1)

    def some(share):
        return random.random(len(site)) < share

    trait, series = some(0.2), some(0.15)
    trait |= series
    a = (series & some(0.6)) | ((site < 2) & trait & some(0.3))
    b = (series & some(0.6)) | ((site == 0) & a & some(0.5))
    b |= np.isin(site, [2, 3]) & trait & some(0.3)
    table = pd.DataFrame({"y": trait * 1, "series": series * 1})
    table["a"], table["b"] = (np.where(drug & some(0.1), 9999, drug) for drug in (a, b))
    table["age"] = np.round(random.normal(55, 8, len(site)), 1)
    data = write_sites(tmp_path / "data", site, table, random.binomial(2, 0.3, (1, len(site))))
    with ConfirmingCluster(data, tmp_path / "state") as guarded:
        status = outcome(guarded, "--pheno", "y", "--covar", "age,series,a,b", "--site-intercepts")
    assert status["state"] == "complete", status["reason"]
    assert status["people"] == (~series & ~a & ~b).sum()


def test_a_hold_says_that_separation_can_be_its_cause(data, tmp_path):
    with ConfirmingCluster(data.folder, tmp_path / "state", SMALL_GROUPS) as guarded:
        assert outcome(guarded, "--pheno", "common", "--site-intercepts")["state"] == "complete"
        scan_id = guarded.submit("--pheno", "common", "--site-cat-covar", "small_batch")
        guarded.wait(scan_id, check=False)
        status = guarded.scan_status(scan_id)
    assert status["state"] == "held" and "who has weight in the fit" in status["reason"]
