"""`cofit meta` of a rare trait against the pooled test, and of files with other signs or scales."""

import json

import numpy as np
import pandas as pd
import pytest
from scipy import stats

from . import null_cohorts
from . import outside_files as tools
from .cluster import Cluster, Failed, synth
from .test_meta import check, meta, read


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder, random = tmp_path_factory.mktemp("meta"), np.random.default_rng(1)
    data = synth(folder / "data", sites=3, people=9000, variants=1500)
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t")
        table["rare"] = 1 * (random.random(len(table)) < 0.01)
        table["level"] = random.normal(size=len(table))
        table.to_csv(path, sep="\t", index=False, na_rep="NA")
    with Cluster(data, folder / "state", policy="none") as cluster:
        yield cluster


def in_bands(cluster, folder, name, *model):
    """Returns the meta-analysis of a trait in three bands of age, and the bands' rows."""
    submitted = cluster.run("scan", "submit", *model, "--by", "age:50,60", "--name", name, "--json")
    scans = list(json.loads(submitted.stdout)["scans"].values())
    cluster.run("study", "wait", name)
    return meta(cluster, folder, scans=scans)[0], [read(cluster.results(scan)) for scan in scans]


@pytest.fixture(scope="module")
def rare(cluster):
    """The id and the rows of the rare trait's pooled scan."""
    cluster.wait(scan := cluster.submit("--pheno", "rare"))
    return scan, read(cluster.results(scan))


@pytest.mark.parametrize("options", ["", "--firth fallback", "--firth all", "--test wald"])
def test_a_rare_traits_strata_get_the_pooled_test(cluster, rare, tmp_path, options):
    name = "rare" + options.replace(" ", "-")
    table, bands = in_bands(cluster, tmp_path, name, "--pheno", "rare", *options.split())
    check(table, bands)
    has, pooled = table.N_STUDIES == 3, rare[1]
    excess = (table.LOG10P - pooled.LOG10P)[has]
    # Weights of 1 / SE² overstate several of these rows by over one.
    assert len(excess) > 1000 and excess.max() < 0.5 and excess.abs().median() < 0.05
    is_penalised = has & (sum(it.METHOD != "ML" for it in bands) > 1)
    errors = ((table.BETA - pooled.BETA) / pooled.SE)[is_penalised].abs()
    assert len(errors) > 10 and errors.max() < 1 and errors.median() < 0.1


def test_a_quantitative_traits_strata_get_metals_estimate(cluster, tmp_path):
    table, bands = in_bands(cluster, tmp_path, "level", "--pheno", "level")
    weights, betas = np.array([it.SE**-2 for it in bands]), np.array([it.BETA for it in bands])
    expected = [(weights * betas).sum(0) / weights.sum(0), weights.sum(0) ** -0.5]
    has = table.N_STUDIES == 3
    assert table[has][["BETA", "SE"]].to_numpy() == pytest.approx(np.transpose(expected)[has], 1e-9)


@pytest.mark.parametrize("tool", null_cohorts.TOOLS)
def test_small_cohorts_files_of_a_rare_trait_get_the_pooled_test(cluster, rare, tmp_path, tool):
    rows, random = rare[1].query("STATUS == 'OK' and ALT_FREQ < 0.05"), np.random.default_rng(2)
    rows = rows[rows.REF.str.len() == rows.ALT.str.len()]
    frequencies, people, cases = rows.ALT_FREQ.to_numpy(), 3000, 30
    cohorts = [
        null_cohorts.cohort(tool, rows, frequencies, people, cases, random) for _ in range(8)
    ]
    files = [it[0].to_csv(index=False) for it in cohorts]
    table, notices = meta(cluster, tmp_path, *files, scans=[rare[0]])
    assert ("no estimate where no case" in notices) == (tool == "wald")
    if tool == "wald":
        is_rare = 2 * cases * rows.ALT_FREQ < 1.5
        assert is_rare.sum() > 20 and (table.N_STUDIES[rows.index][is_rare] == 1).all()
        return
    excess = excess_over_pooled(table, rows, cohorts, people, cases)
    assert len(excess) > 200 and excess.quantile(0.99) < 0.5 and abs(excess.mean()) < 0.1


@pytest.mark.parametrize(
    "tool, cases, columns",
    [
        ("score", 30, "effective N"),
        ("score", 2970, "N"),
        ("score", 2970, "no N"),
        ("score", 2970, "effective N and both classes"),
        ("regenie", 30, "effective N"),
        ("regenie", 2970, "N"),
        ("saige", 2970, "effective N"),
        ("plink2", 2970, "N"),
    ],
)
def test_a_file_is_not_overstated_for_its_n_or_its_share_of_cases(
    cluster, rare, tmp_path, tool, cases, columns
):
    rows, random = rare[1].query("STATUS == 'OK' and ALT_FREQ < 0.05"), np.random.default_rng(3)
    rows, people = rows[rows.REF.str.len() == rows.ALT.str.len()], 3000
    frequencies = rows.ALT_FREQ.to_numpy()
    cohorts = [null_cohorts.cohort(tool, rows, frequencies, people, cases, random) for _ in "abcd"]
    stated = {"N": people} if columns == "N" else {}
    if "effective" in columns:
        stated["N"] = round(4 / (1 / cases + 1 / (people - cases)))
    if "classes" in columns:
        stated |= {"N_CASES": cases, "N_CONTROLS": people - cases}
    files = [
        it[0].drop(columns=["N", "OBS_CT"], errors="ignore").assign(**stated) for it in cohorts
    ]
    table = meta(cluster, tmp_path, *(it.to_csv(index=False) for it in files), scans=[rare[0]])[0]
    excess = excess_over_pooled(table, rows, cohorts, people, cases)
    assert len(excess) > 200 and excess.max() < 0.25 and excess.mean() > -0.1


def excess_over_pooled(table, rows, cohorts, people, cases):
    """Returns LOG10P less that of the likelihood ratio of the scan's and the cohorts' tables of alleles."""
    found = table.LOG10P[rows.index]
    # The scan has no covariate but its sites, so its BETA gives its own table of alleles nearly.
    carried = (2 * rows.N * rows.ALT_FREQ).to_numpy()
    odds = np.exp(rows.BETA) * rows.N_CASES / (rows.N - rows.N_CASES)
    ill = np.where(rows.METHOD == "LOGF", 0, carried * odds / (1 + odds))
    outside = [sum(it[at] for it in cohorts) for at in (1, 2)]
    tables = [
        (np.asarray(ill), carried, 2 * rows.N_CASES.to_numpy(), 2 * rows.N.to_numpy()),
        (*outside, 2 * len(cohorts) * cases, 2 * len(cohorts) * people),
    ]
    return found + stats.chi2.logsf(null_cohorts.common_deviance(tables), 1) / np.log(10)


@pytest.fixture(scope="module")
def level(cluster):
    """The id and the rows of a quantitative trait's scan."""
    cluster.wait(scan := cluster.submit("--pheno", "height", "--covar", "sex"))
    return scan, read(cluster.results(scan)).query("STATUS == 'OK'")


def sound_cohort(rows):
    """Returns a large cohort that has the scan's effects where its Z is over 2.5, and which those are."""
    rows, is_hit = rows.rename(columns={"ALT_FREQ": "FREQ"}), rows.Z.abs() > 2.5
    beta = np.random.default_rng(4).normal(rows.BETA.where(is_hit, 0), rows.SE / 5)
    assert is_hit.sum() > 15
    return rows.assign(BETA=beta, SE=rows.SE / 5, N=25 * rows.N), is_hit


def without_people(rows):
    return tools.regenie(rows).replace(" N ", " other ").replace("A1FREQ", "another")


def scaled(rows, factor):
    return rows.assign(BETA=factor * rows.BETA, SE=abs(factor) * rows.SE)


REFUSALS = {
    "opposite to the scans'": lambda it: tools.regenie(scaled(it, -1)),
    "is opposite": lambda it: tools.regenie(it.assign(BETA=it.BETA.abs())),
    "deviation seems 2.5": lambda it: tools.regenie(scaled(it, 2.54)),
    "typically 0.02": lambda it: without_people(scaled(it, 1 / 38.67)),
}


@pytest.mark.parametrize("cause", REFUSALS)
def test_a_file_with_other_signs_or_another_unit_is_refused(cluster, level, tmp_path, cause):
    with pytest.raises(Failed, match=f"file0: .*{cause}"):
        meta(cluster, tmp_path, REFUSALS[cause](sound_cohort(level[1])[0]), scans=[level[0]])


def test_true_differences_pass_and_an_unchecked_scale_is_named(cluster, level, tmp_path):
    cohort, is_hit = sound_cohort(level[1])
    factors = np.resize([1, 0.5, 2, 0, 1, 0.3, -1, 1.5], len(cohort))[is_hit.cumsum()]
    for text, is_unchecked in [
        (tools.regenie(cohort.assign(BETA=cohort.BETA.mask(is_hit, factors * cohort.BETA))), False),
        (tools.regenie(cohort.assign(N=cohort.N // 10)), False),
        (without_people(cohort), False),
        (without_people(cohort.assign(BETA=cohort.BETA.mask(is_hit, 0))), True),
    ]:
        notices = meta(cluster, tmp_path, text, scans=[level[0]])[1]
        assert ("scale is unchecked" in notices) == is_unchecked and "opposite" not in notices


def test_a_large_cohort_is_not_judged_where_a_small_scan_was_lucky(cluster, level, tmp_path):
    """The cohort has a small effect everywhere, and the scan's few chance results are far larger."""
    rows = level[1][level[1].Z.abs() < 3.3].rename(columns={"ALT_FREQ": "FREQ"})
    text = without_people(rows.assign(BETA=np.sign(rows.BETA) * rows.SE / 3, SE=rows.SE / 30))
    assert "typically" not in meta(cluster, tmp_path, text, scans=[level[0]])[1]


def with_p_values(rows):
    names = {"ALT": "EFFECT_ALLELE", "REF": "OTHER_ALLELE", "ALT_FREQ": "EAF"}
    rows = rows.assign(P=2 * stats.norm.sf(abs(rows.BETA / rows.SE))).rename(columns=names)
    return rows[["CHROM", "POS", *names.values(), "N", "BETA", "SE", "P"]]


def snps_of(rare):
    rows = rare[1].query("STATUS == 'OK'")
    return rows[(rows.REF + rows.ALT).isin(["AG", "GA", "CT", "TC"])]


def test_a_block_of_ratios_that_round_to_one_passes(cluster, rare, tmp_path):
    rows = snps_of(rare).query("ALT_FREQ > 0.05")
    beta = np.random.default_rng(3).normal(0, 0.006, len(rows))
    beta[:30] = 0.0049
    rows = with_p_values(rows.assign(BETA=beta, SE=0.006, N=300_000))
    text = rows.assign(OR=np.exp(rows.BETA).round(2)).drop(columns="BETA").to_csv(index=False)
    assert (meta(cluster, tmp_path, text, scans=[rare[0]])[0].N_STUDIES == 2).sum() == len(rows)


def test_rare_alleles_that_are_all_harmful_are_kept(cluster, rare, tmp_path):
    """Of 20,000 people 200 are cases. Each rare allele has 75 carriers, of whom six are."""
    rows = snps_of(rare).assign(N=20_000)
    is_rare = rows.ALT_FREQ < 0.02
    se = (2 * 198 * rows.ALT_FREQ * (1 - rows.ALT_FREQ)) ** -0.5
    rows = rows.assign(BETA=np.random.default_rng(3).normal(0, se), SE=se)
    rows.loc[is_rare, ["ALT_FREQ", "BETA", "SE"]] = 75 / 40_000, 2.2, 0.41
    text = with_p_values(rows).to_csv(index=False)
    table = meta(cluster, tmp_path, text, scans=[rare[0]])[0]
    assert is_rare.sum() > 20 and (table.N_STUDIES[rows.index[is_rare]] == 2).all()
