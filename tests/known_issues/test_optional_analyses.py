"""What `--coding`, `--case-freq` and `--heterogeneity` show in differences of scans."""

import numpy as np
import pandas as pd
from oracle import Variant

from .marker import known_issue, require
from .study import Study
from .test_disclosure import STANDARD


def scan(cluster, words):
    return pd.read_csv(cluster.scan("--pheno", *words.split()), sep="\t")


@known_issue("no scan counts the carriers among the cases by whom two scans differ")
def test_a_stratum_does_not_show_the_one_other_case_who_is_a_carrier(start, tmp_path):
    study = Study(tmp_path, people=600)
    table, dosages = study.table, next(iter(study.dosages.values()))
    table["sex"] = table.index % 2 + 1
    male_cases = np.flatnonzero(table.index % 200 == 0)
    table["case"] = 1 * (table.index.isin(male_cases) | (table.sex == 2) & (table.y > 0.5))
    dosages[male_cases] = male_cases == 0
    cluster = start(study.write(), STANDARD)
    rows = [scan(cluster, f"case --case-freq {who}").iloc[0] for who in ("", "--stratum sex=2")]
    everyone, women = (2 * row.N_CASES * row.ALT_FREQ_CASES for row in rows)
    require(not abs(everyone - women - 1) < 0.01, "one of the 15 male cases is a carrier")


@known_issue("sites that abstain count among the three by which two scans must differ")
def test_two_tests_of_heterogeneity_do_not_differ_by_one_sites_term(start, tmp_path):
    leads = [Variant("1", 10**6 * (1 + k), "A", "G") for k in range(20)]
    study = Study(tmp_path, leads, sites=11, people=[1500] * 8 + [60, 19, 19])
    study.table["kept"] = 1 * ~study.at("ijk")
    for dosages in study.dosages.values():
        study.table["y"] += dosages * (0.3 + study.random.normal(0, 0.5) * study.at("i"))
    cluster = start(study.write(), {"min_group_size": 6})
    model = "y --site-intercepts --heterogeneity"
    whole, most = scan(cluster, model), scan(cluster, f"{model} --keep-if kept=1")
    terms = []
    for dosages, beta in zip(study.dosages.values(), whole.BETA):
        own, trait = dosages[study.at("i")], study.table.y[study.at("i")]
        terms.append(min(9, round(59 * np.corrcoef(own, trait - beta * own)[0, 1] ** 2)))
    shown = (abs(whole.HET_Q - most.HET_Q - terms) <= 1).sum()
    require(shown < 15, f"{shown} of site i's 20 terms are shown to within 1")
