"""Writes one cohort's estimates as each tool does, with the headers that their sources print."""

import numpy as np
import pandas as pd
from scipy import stats

COMPLEMENT = str.maketrans("ACGT", "TGCA")


def turned(rows, which):
    """Returns the same estimates, stated for the other allele in the rows `which`."""
    rows = rows.copy()
    rows.loc[which, ["REF", "ALT"]] = rows.loc[which, ["ALT", "REF"]].to_numpy()
    rows.loc[which, "BETA"] *= -1
    rows.loc[which, "FREQ"] = 1 - rows.FREQ[which]
    return rows


def on_other_strand(rows, which):
    rows = rows.copy()
    for allele in ("REF", "ALT"):
        rows.loc[which, allele] = rows[allele][which].str.translate(COMPLEMENT)
    return rows


def is_palindromic(rows):
    return rows.REF.str.translate(COMPLEMENT) == rows.ALT


def _p(rows):
    return 2 * stats.norm.sf(abs(rows.BETA / rows.SE))


def regenie(r):
    place = {"CHROM": r.CHROM, "GENPOS": r.POS, "ID": "x" + r.ID}
    alleles = {"ALLELE0": r.REF, "ALLELE1": r.ALT, "A1FREQ": r.FREQ, "INFO": 1, "N": r.N}
    fit = {"TEST": "ADD", "BETA": r.BETA, "SE": r.SE, "CHISQ": (r.BETA / r.SE) ** 2}
    table = pd.DataFrame(place | alleles | fit | {"LOG10P": -np.log10(_p(r)), "EXTRA": "NA"})
    return table.to_csv(sep=" ", index=False)


def saige(r):
    place = {"CHR": "chr" + r.CHROM.astype(str), "POS": r.POS, "MarkerID": r.ID}
    alleles = {"Allele1": r.REF, "Allele2": r.ALT, "AC_Allele2": 2 * r.N * r.FREQ}
    fit = {"AF_Allele2": r.FREQ, "MissingRate": 0, "BETA": r.BETA, "SE": r.SE, "Tstat": 1, "var": 1}
    people = {"p.value": _p(r), "Is.SPA": "false", "N_case": 100, "N_ctrl": r.N - 100}
    return pd.DataFrame(place | alleles | fit | people).to_csv(sep="\t", index=False)


def metal(r, marker=None):
    r = r.sample(frac=1, random_state=1)
    alleles = {"Allele1": r.ALT.str.lower(), "Allele2": r.REF.str.lower(), "Freq1": r.FREQ}
    fit = {"FreqSE": 0, "Effect": r.BETA, "StdErr": r.SE, "P-value": _p(r), "Direction": "+?"}
    columns = {"MarkerName": marker(r) if marker else r.ID} | alleles | fit
    return pd.DataFrame(columns | {"TotalSampleSize": r.N}).to_csv(sep="\t", index=False)


def metal_by_position(r):
    return metal(r, lambda r: "chr" + r.CHROM.astype(str) + ":" + r.POS.astype(str))


def ssf(r):
    place = {"chromosome": r.CHROM, "base_pair_location": r.POS}
    fit = {"effect_allele": r.ALT, "other_allele": r.REF, "odds_ratio": np.exp(r.BETA)}
    rest = {"standard_error": r.SE, "effect_allele_frequency": r.FREQ, "p_value": _p(r)}
    table = pd.DataFrame(place | fit | rest | {"rsid": "#NA", "n": r.N})
    return table.to_csv(sep="\t", index=False)
