"""`cofit meta` and aligned look-ups, against statsmodels and with the files of other tools."""

import gzip
import json
import shutil
import subprocess

import numpy as np
import pandas as pd
import pytest
from oracle.meta import Row, common_effect
from scipy import stats
from statsmodels.stats.meta_analysis import combine_effects

from . import outside_files as tools
from .cluster import Cluster, Failed, synth

COLUMNS = "CHROM POS ID REF ALT N BETA SE LOG10P Q LOG10P_HET N_STUDIES DIRECTION P".split()


def read(path):
    return pd.read_csv(path, sep="\t", float_precision="round_trip", dtype={"DIRECTION": str})


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("meta")
    data = synth(folder / "data", sites=4, people=6000, variants=900)
    with Cluster(data, folder / "state", policy="none") as cluster:
        words = ("--pheno", "disease", "--site-intercepts", "--by", "sex", "--name", "s", "--json")
        cluster.scans = list(
            json.loads(cluster.run("scan", "submit", *words).stdout)["scans"].values()
        )
        cluster.run("study", "wait", "s")
        cluster.exports = [read(cluster.results(scan)) for scan in cluster.scans]
        yield cluster


@pytest.fixture
def cohort(cluster):
    """Another cohort's estimates for ALT. It lacks some variants, and has some that are withheld."""
    rows, random = cluster.exports[0], np.random.default_rng(3)
    frequency = rows.ALT_FREQ.fillna(cluster.exports[1].ALT_FREQ).fillna(0.01).clip(0.001, 0.999)
    se = 0.05 / np.sqrt(frequency * (1 - frequency))
    rows = rows.iloc[:, :5].assign(FREQ=frequency, SE=se, BETA=random.normal(0, se), N=5000)
    return rows[random.random(len(rows)) < 0.9]


def meta(cluster, folder, *files, scans=None):
    """`files` are paths, or the texts of files."""
    words = []
    for number, file in enumerate(files):
        if isinstance(file, str):
            (folder / f"file{number}").write_text(file)
        words += ["--with", folder / f"file{number}" if isinstance(file, str) else file]
    done = cluster.run("meta", *(scans or cluster.scans), *words, "--out", folder / "meta.tsv")
    return read(folder / "meta.tsv"), done.stderr


def described(rows):
    """Adds the least and the greatest share of cases, which a file states or its standard errors allow."""
    if "N_CASES" in rows:
        return rows.assign(SHARES=[(it, it) for it in rows.N_CASES / rows.N])
    information = rows.SE**-2 / (2 * rows.N * rows.FREQ * (1 - rows.FREQ))
    products = information[rows.BETA.abs() <= 0.25].median() / np.array([1, 0.6])
    least, most = 0.5 - np.sqrt((0.25 - products).clip(0))
    # The errors of fits show that cases are the minority, and those of drawn rows do not.
    shares = [(least, most if "METHOD" in rows else 1 - least)] * len(rows)
    return rows.assign(
        SHARES=shares,
        METHOD=rows.get("METHOD", "SCORE"),
        ALT_FREQ=rows.FREQ,
        CHISQ=rows.get("CHISQ", np.nan),
    )


def with_saiges_cases(rows):
    return rows.assign(N_CASES=100, METHOD="SCORE", ALT_FREQ=rows.FREQ, CHISQ=np.nan)


def check(table, inputs, tolerance=1e-9):
    assert list(table) == COLUMNS and table.ID.equals(inputs[0].ID)
    np.testing.assert_allclose(table.P, 10**-table.LOG10P)
    aligned = [described(it).set_index("ID").reindex(table.ID).itertuples() for it in inputs]
    for row, *parts in zip(table.itertuples(), *aligned, strict=True):
        b, s, n = np.transpose([(it.BETA, it.SE, it.N) for it in parts])
        has = ~np.isnan(b)
        assert "".join("?" if np.isnan(x) else "0+-"[int(np.sign(x))] for x in b) == row.DIRECTION
        assert has.sum() == row.N_STUDIES and np.isnan(row.Q) == (has.sum() < 2)
        if has.sum() > 1:
            fit = combine_effects(b[has], s[has] ** 2)
            expected = [n[has].sum(), fit.q, -stats.chi2.logsf(fit.q, fit.df) / np.log(10)]
            found = [row.N, row.Q, row.LOG10P_HET]
            assert found == pytest.approx(expected, rel=tolerance, abs=tolerance)
            fitted = [it for it in parts if it.SE > 0]
            fits = [
                common_effect(
                    [
                        Row(it.BETA, it.SE, it.CHISQ, it.METHOD, it.ALT_FREQ, it.SHARES[end])
                        for it in fitted
                    ]
                )
                for end in (0, 1)
            ]
            beta, se, statistic = min(fits, key=lambda it: it[2])
            expected = [beta, se, -stats.chi2.logsf(statistic, 1) / np.log(10)]
            # A file's CHISQ and frequencies are kept in single precision.
            within = max(tolerance, 1e-4)
            assert [row.BETA, row.SE, row.LOG10P] == pytest.approx(expected, rel=within, abs=within)
        elif has.any():
            assert [row.N, row.BETA, row.SE] == pytest.approx(
                [*n[has], *b[has], *s[has]], tolerance
            )
        else:
            assert np.isnan([row.N, row.BETA, row.SE, row.LOG10P]).all()


@pytest.mark.parametrize(
    "tool", [tools.regenie, tools.saige, tools.metal, tools.metal_by_position, tools.ssf]
)
def test_each_tools_file_is_aligned_in_either_order_and_on_either_strand(
    cluster, cohort, tmp_path, tool
):
    is_plain_snp = (cohort.REF.str.len() == cohort.ALT.str.len()) & ~tools.is_palindromic(cohort)
    written = tools.turned(cohort, cohort.index % 3 == 0)
    written = tools.on_other_strand(written, is_plain_snp & (cohort.index % 5 == 0))
    unlisted = cohort[:7].assign(POS=cohort.POS + 1, ID="elsewhere")
    table, notices = meta(cluster, tmp_path, tool(pd.concat([written, unlisted])))
    # With mixed strands, an A/T or C/G SNP needs a frequency that shows which allele is the rarer.
    scanned = cluster.exports[0].ALT_FREQ.fillna(cluster.exports[1].ALT_FREQ)[cohort.index]
    is_telling = ((scanned - 0.5).abs() > 0.1) & ((scanned < 0.5) == (cohort.FREQ < 0.5))
    if tool is tools.saige:
        cohort = with_saiges_cases(cohort)
    check(table, [*cluster.exports, cohort[is_telling | ~tools.is_palindromic(cohort)]])
    assert "were complemented" in notices and "seem" not in notices
    assert {0, 1, 2, 3} == set(table.N_STUDIES)


@pytest.mark.skipif(not shutil.which("plink2"), reason="needs plink2")
def test_plink2s_own_output_is_read_with_its_covariates_rows_and_odds_ratios(cluster, tmp_path):
    site = synth(tmp_path / "other", sites=1, people=3000, variants=900) / "sites/site01"
    words = ["plink2", "--pfile", site / "genotypes", "--1", "--threads", "1", "--memory", "1000"]
    words += ["--pheno", site / "phenotypes.tsv", "--pheno-name", "disease", "--covar-name", "sex"]
    for name, modifiers in [("alt", ["omit-ref", "hide-covar", "cols=+beta"]), ("usual", ["zs"])]:
        command = [*words, "--glm", *modifiers, "--out", tmp_path / name]
        subprocess.run(command, check=True, capture_output=True)
    rows = read(tmp_path / "alt.disease.glm.logistic.hybrid").query("ERRCODE == '.'")
    assert (rows.A1 == rows.ALT).all()
    table, _ = meta(cluster, tmp_path, tmp_path / "usual.disease.glm.logistic.hybrid.zst")
    common = cluster.exports[0].ALT_FREQ.between(0.05, 0.95)
    frequency = rows.ID.map(cluster.exports[0].set_index("ID").ALT_FREQ)
    # plink2 fits in single precision, and to the minor allele unless it is told otherwise.
    inputs = [it[common].reset_index(drop=True) for it in (table, *cluster.exports)]
    check(
        inputs[0],
        [*inputs[1:], rows.assign(N=rows.OBS_CT, METHOD="ML", FREQ=frequency)],
        tolerance=5e-3,
    )


def test_an_indel_in_a_file_that_keeps_the_lists_order_is_not_its_mirror(cluster, cohort, tmp_path):
    is_indel = cohort.REF.str.len() != cohort.ALT.str.len()
    mirrors = tools.turned(cohort, is_indel)[is_indel].assign(BETA=9.0)
    written = pd.concat([mirrors, cohort.drop(mirrors.index[:3])])
    table, notices = meta(cluster, tmp_path, tools.regenie(written))
    check(table, [*cluster.exports, cohort.drop(mirrors.index[:3])])
    assert f"{len(mirrors)} indels are left out" in notices


def test_joined_files_are_read_and_two_different_rows_cancel(cluster, cohort, tmp_path):
    again = pd.concat([cohort[:5], cohort[5:8].assign(BETA=1.0)])
    (tmp_path / "a.gz").write_bytes(
        gzip.compress((tools.saige(cohort) + tools.saige(again)).encode())
    )
    table, notices = meta(cluster, tmp_path, tmp_path / "a.gz")
    check(table, [*cluster.exports, with_saiges_cases(cohort.drop(cohort.index[5:8]))])
    assert "3 variants have two different rows" in notices
    (tmp_path / "a.gz").write_bytes((tmp_path / "a.gz").read_bytes()[:-2000])
    with pytest.raises(Failed, match=r"a.gz: line \d+: it is damaged or cut short"):
        meta(cluster, tmp_path, tmp_path / "a.gz")
    assert read(tmp_path / "meta.tsv").equals(table)


def test_a_mixed_strand_without_frequencies_loses_only_its_ambiguous_snps(
    cluster, cohort, tmp_path
):
    is_snp = cohort.REF.str.len() == cohort.ALT.str.len()
    text = tools.ssf(tools.on_other_strand(cohort, is_snp & (cohort.index % 2 == 0)))
    table, notices = meta(cluster, tmp_path, text.replace("effect_allele_frequency", "other"))
    check(table, [*cluster.exports, cohort[~tools.is_palindromic(cohort)]])
    assert "no frequency shows their strand" in notices


def by_hand(rows, **alleles):
    columns = {"CHR": rows.CHROM, "BP": rows.POS} | alleles
    return pd.DataFrame(columns | {"BETA": rows.BETA, "SE": rows.SE, "N": rows.N}).to_csv(
        index=False
    )


@pytest.mark.parametrize("names", ["A1 A2 EFFECT_ALLELE", "REF ALT RISK_ALLELE"])
def test_a_third_column_names_the_effect_allele(cluster, cohort, tmp_path, names):
    risks = tools.turned(cohort, cohort.BETA < 0)
    alleles = dict(zip(names.split(), [cohort.REF, cohort.ALT, risks.ALT]))
    table, notices = meta(cluster, tmp_path, by_hand(risks, **alleles))
    check(table, [*cluster.exports, cohort])
    assert "no column P" in notices


def test_an_indel_whose_name_states_the_other_ref_is_left_out(cluster, cohort, tmp_path):
    is_indel = cohort.REF.str.len() != cohort.ALT.str.len()
    stated = tools.turned(cohort, is_indel)
    names = stated[["CHROM", "POS", "REF", "ALT"]].astype(str).agg(":".join, axis=1)
    written = tools.turned(stated, cohort.index % 2 == 0)
    text = by_hand(written, ID=names, EA=written.ALT, OA=written.REF)
    check(meta(cluster, tmp_path, text)[0], [*cluster.exports, cohort[~is_indel]])


def test_a_scan_of_a_few_variants_does_not_count_twice(cluster, tmp_path):
    rows = cluster.exports[0].query("CHROM == 1")
    region = f"1:{rows.POS.iloc[0]}-{rows.POS.iloc[20]}"
    cluster.wait(scan := cluster.submit("--pheno", "disease", "--region", region))
    with pytest.raises(Failed, match="would count twice"):
        meta(cluster, tmp_path, cluster.results(scan).read_text(), scans=[scan])


def with_own_p(rows, **replaced):
    """Returns a table with the p-values of `rows`, in which some columns are then replaced."""
    rows = rows.rename(columns={"FREQ": "ALT_FREQ"})
    return (
        rows.assign(P=2 * stats.norm.sf(abs(rows.BETA / rows.SE)))
        .assign(**replaced)
        .to_csv(index=False)
    )


def test_each_row_has_its_effect_and_its_interval_on_either_scale(cluster, cohort, tmp_path):
    ends = [cohort.BETA + it * stats.norm.isf(0.025) * cohort.SE for it in (-1, 1)]
    kind = cohort.index % 4
    lower, upper = (it.where(kind == 0, np.exp(it)) for it in ends)
    cells = {
        "BETA": cohort.BETA.where(kind != 1),
        "odds_ratio": np.exp(cohort.BETA).where(kind % 2 == 1),
    }
    text = with_own_p(cohort, **cells, SE=np.nan, ci_lower=lower, ci_upper=upper)
    check(meta(cluster, tmp_path, text)[0], [*cluster.exports, cohort])


REFUSALS = {
    "A1 is nearly always REF": lambda it: by_hand(it, A1=it.REF, A2=it.ALT),
    "of the other allele at": lambda it: by_hand(it, A1=it.REF, A2=it.ALT, FRQ=it.FREQ),
    "ALT and Up both hold alleles": lambda it: by_hand(
        it, REF=it.REF, ALT=it.ALT, Up=it.ALT.where(it.BETA > 0, it.REF)
    ),
    "risk allele lowers the risk": lambda it: by_hand(
        it, REF=it.REF, ALT=it.ALT, RISK_ALLELE=it.ALT.where(it.BETA > 0, it.REF)
    ),
    "contradict the forward strand": lambda it: tools.regenie(
        tools.on_other_strand(it, tools.is_palindromic(it) & (it.index % 2 == 0))
    ),
    "those of the other allele": lambda it: tools.regenie(it.assign(FREQ=1 - it.FREQ)),
    "another genome build": lambda it: tools.ssf(it.assign(POS=it.POS + (it.index > 20))),
    "a file of its own": lambda it: tools.ssf(pd.concat([it, it.assign(BETA=0.5)])),
    "line 1: .* which allele": lambda it: tools.saige(it).replace("_Allele2", ""),
    "line 1: .* SCHEME STDERR": lambda it: tools.metal(it).replace("Effect", "Zscore"),
    "line 1: its effects are a linear": lambda _: "ID REF ALT A1 OBS_CT BETA SE T_STAT\n",
    "line 1: BOLT-LMM fits a binary": lambda _: "SNP ALLELE1 ALLELE0 BETA SE P_BOLT_LMM_INF\n",
    "too small for log odds ratios": lambda it: tools.regenie(
        it.assign(BETA=it.BETA / 25, SE=it.SE / 25)
    ),
    "mostly near 1, as ratios are": lambda it: by_hand(
        it.assign(BETA=np.exp(it.BETA)), EA=it.ALT, OA=it.REF
    ),
    "most of its rows .* their own p-value": lambda it: with_own_p(it, SE=it.SE / 1.96),
    "up to here, .* their own p-value": lambda it: with_own_p(
        it, BETA=it.BETA.where(it.index < 800, np.exp(it.BETA))
    ),
    "of its rows .* contradict": lambda it: with_own_p(
        it, P=np.nan, CHISQ=(1.96 * it.BETA / it.SE) ** 2
    ),
    "over a long run, most": lambda it: with_own_p(it, P=np.nan, BETA=it.BETA / it.SE),
    "holds no ratios or Z": lambda it: with_own_p(
        it, P=np.nan, BETA=it.BETA.where(it.index < 700, np.exp(it.BETA))
    ),
    "those of the ratios": lambda it: with_own_p(it, SE=it.SE * np.exp(it.BETA)),
    "line 2: OR .* exponential of the row's BETA": lambda it: with_own_p(
        it, OR=2 * np.exp(it.BETA)
    ),
    'term "ADDxsex"': lambda it: with_own_p(it, TEST=np.where(it.index % 2, "ADD", "ADDxsex")),
    'term "DOMDEV"': lambda it: with_own_p(it, TEST=np.where(it.index % 2, "ADD", "DOMDEV")),
    r"line \d+: it is a header": lambda it: (
        tools.regenie(it[:400]) + tools.regenie(it[400:]).replace("BETA", "OR")
    ),
    "line 1: it has no header": lambda it: tools.ssf(it).partition("\n")[2],
    'line 2: standard_error is "-1"': lambda it: tools.ssf(it.assign(SE=-1)),
    r"line 2: A1FREQ is \"\\u\{1b\}": lambda it: tools.regenie(it.assign(FREQ="\x1b[2J")),
    r"line \d+: it has \d+ cells": lambda it: tools.regenie(it)[:-30],
}


@pytest.mark.parametrize("cause", REFUSALS)
def test_a_file_that_would_give_wrong_rows_is_refused(cluster, cohort, tmp_path, cause):
    with pytest.raises(Failed, match=f"file0: .*{cause}"):
        meta(cluster, tmp_path, REFUSALS[cause](cohort))
    assert not (tmp_path / "meta.tsv").exists()


def test_nobody_counts_twice(cluster, cohort, tmp_path):
    women, men = cluster.scans
    with pytest.raises(Failed, match="may overlap"):
        meta(cluster, tmp_path, scans=[women, women])
    with pytest.raises(Failed, match="are the same"):
        meta(cluster, tmp_path, tools.ssf(cohort), tools.ssf(cohort))
    export = tmp_path / "men.tsv.gz"
    cluster.run("scan", "results", men, "--format", "ssf", "--out", export)
    with pytest.raises(Failed, match="exported as .* may overlap"):
        meta(cluster, tmp_path, export)
    with pytest.raises(Failed, match="would count twice"):
        meta(cluster, tmp_path, cluster.results(men).read_text())
    table, notices = meta(cluster, tmp_path, cluster.results(men), scans=[women])
    check(table, cluster.exports)
    assert "share people" not in notices
    everybody = cluster.scan("--pheno", "disease", "--site-intercepts").read_text()
    assert "seems to share people" in meta(cluster, tmp_path, everybody, scans=[women])[1]


def test_a_look_up_turns_each_row_to_the_tables_effect_allele(cluster, tmp_path):
    rows = cluster.exports[0].query("STATUS == 'OK'").assign(FREQ=lambda it: it.ALT_FREQ)
    is_indel = rows.REF.str.len() != rows.ALT.str.len()
    snps, indels = rows[~is_indel & ~tools.is_palindromic(rows)][:6], rows[is_indel][:2]
    rows = pd.concat([snps, indels], ignore_index=True)
    expected = tools.turned(rows, rows.index % 2 == 0)
    table = tools.on_other_strand(expected, rows.index == 4)
    place = table.CHROM.astype(str) + ":" + table.POS.astype(str)
    table.loc[2, "ID"] = "chr" + place[2]
    table.loc[6, "ID"] = f"{place[6]}:{rows.REF[6]}:{rows.ALT[6]}"
    table.loc[3, "ALT"], table.loc[5, "REF"] = table.ALT[3].lower(), "TTTT"
    table = table.rename(columns={"ALT": "Effect allele", "REF": "other_allele"})
    text = table[["ID", "Effect allele", "other_allele", "BETA"]].to_csv(index=False)
    (tmp_path / "paper.csv").write_text(f"Table 2\n{text}rs0,A,C,1\n")
    words = ("lookup", tmp_path / "paper.csv", "--study", "s", "--out", tmp_path / "out.tsv")
    notices = cluster.run(*words).stderr
    assert f"line 8: {rows.ID[5]} has other alleles" in notices and "such as rs0" in notices
    found = read(tmp_path / "out.tsv").query("NAME == 0").set_index("ID")
    assert list(found)[-2:] == ["EFFECT_ALLELE", "EFFECT_FREQ"] and len(found) == 7
    expected, rows = (it.drop(5).set_index("ID").loc[found.index] for it in (expected, rows))
    assert found.EFFECT_ALLELE.equals(expected.ALT) and found.BETA.equals(expected.BETA)
    assert found[["ALT", "ALT_FREQ", "SE", "P"]].equals(rows[["ALT", "ALT_FREQ", "SE", "P"]])
    np.testing.assert_allclose(found.EFFECT_FREQ, expected.FREQ)
    np.testing.assert_allclose(found.Z, found.BETA / found.SE)

    (tmp_path / "paper.csv").write_text(place[0])
    cluster.run(*words)
    assert list(read(tmp_path / "out.tsv").ID) == [snps.ID.iloc[0]] * 2
