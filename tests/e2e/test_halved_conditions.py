"""A conditioning variant on X is filled with its mean before the males are halved."""

import numpy as np
import pandas as pd
from known_issues.study import Study, snps, variant_id
from oracle.comparison import TOLERANCE
from oracle.extended import EXTENDED, Basis, least_squares
from oracle.fill import filled

from .cluster import Cluster


def test_close_proxies_are_right_beside_a_halved_variant_that_some_women_lack(tmp_path):
    (*proxies, lead), on_x = snps(6), snps(5, "X", 50_000_000)
    study = Study(tmp_path, [*proxies, lead, *on_x], sites=6, people=6000)
    table, dosages, male = study.table, study.dosages, study.table.index % 2 == 0
    table["sex"], table["y"] = 2 - male, (3400 + 500 * table.y).round()
    for variant in on_x:
        dosages[variant][male] = 2 * study.random.binomial(1, 0.3, male.sum())
    dosages[on_x[0]][[1, 7001, 20_001]] = np.nan
    for variant in proxies:
        dosages[variant] = dosages[lead].copy()
        for site in study.sites:
            without = np.flatnonzero((dosages[lead] == 0) & study.at(site))
            dosages[variant][study.random.choice(without, 2)] = 1
    data = study.write()
    for site in study.sites:
        study.file("declarations.toml", site).write_text('sex = "phenotypes.tsv"\n')
    words = "--pheno y --covar age,sex --x-males 0/1 --males sex=1 --build b38 --condition".split()
    with Cluster(data, tmp_path / "state") as cluster:
        path = cluster.scan(*words, f"{variant_id(on_x[0])},{variant_id(lead)}")
    rows = pd.read_csv(path, sep="\t")
    halved = filled(dosages[on_x[0]].astype(EXTENDED)) * (1 - 0.5 * male)
    basis = Basis([np.ones(len(table)), table.age, table.sex, halved, dosages[lead]])
    for row, variant in zip(rows.itertuples(), proxies):
        residual = basis.residual(dosages[variant].astype(EXTENDED))
        fit = least_squares(basis.residual(table.y), residual, 5)
        assert row.STATUS == "OK" and abs(row.BETA - fit.beta) < TOLERANCE
