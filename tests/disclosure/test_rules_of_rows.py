"""An analyst can learn the rule that withheld each row."""

import numpy as np
import pandas as pd
from e2e.cluster import ConfirmingCluster
from known_issues.study import Study, snps


def rules(cluster, *words, trait="y"):
    """The rule of each withheld row, by its variant's place. The status counts the same."""
    scan = cluster.submit("--pheno", trait, "--site-intercepts", *words)
    out = cluster.state.parent / "withheld.tsv"
    status = cluster.outcome(scan)
    assert status["state"] == "complete", status["reason"]
    out.unlink(missing_ok=True)
    cluster.run("scan", "withheld", scan, "--out", out)
    table = pd.read_csv(out, sep="\t")
    counts = {rule: count for rule, count in status["withheld_by_rule"].items() if count}
    assert table.RULE.value_counts().to_dict() == counts
    return dict(zip((table.POS - 1_000_000) // 1000, table.RULE))


def test_each_withheld_row_names_its_own_rule(tmp_path):
    study = Study(tmp_path, variants := snps(400), sites=6, people=1000)
    row = study.table.index % 1000
    study.table["drug"] = np.where(study.at("abc"), study.normal(), 0)
    study.table["kept"] = 1 * ~(study.at("a") & (row < 5) | study.at("bc") & (row < 15))
    study.dosages[variants[0]][study.at("cdef")] = 0
    study.dosages[variants[1]][row > 1] = 0
    study.dosages[variants[2]][~study.at("d")] = (row[~study.at("d")] % 200 == 99) * 1
    study.dosages[variants[3]][study.at("bc")] = np.nan
    study.dosages[variants[4]] = study.dosages[variants[4]].clip(0, 1)
    with ConfirmingCluster(study.write(), tmp_path / "state") as cluster:
        always = {0: "few_sites", 1: "few_carriers", 2: "founder_variant"}
        assert rules(cluster) == always
        assert rules(cluster, "--covar", "drug") == always | {3: "shared_covariate"}
        assert rules(cluster, "--coding", "recessive") == always | {4: "rare_sex_or_genotype"}
        assert rules(cluster, "--keep-if", "kept=1") == always | {3: "earlier_scan"}


def test_a_rule_does_not_show_where_a_handful_of_carriers_are(tmp_path):
    study = Study(tmp_path, variants := snps(400), sites=10, people=[700] * 5 + [600] * 5)
    row = study.table.groupby(study.home).cumcount()
    study.table["sex"] = 1 + row % 2
    is_woman = study.table.sex == 2
    study.dosages[variants[0]][study.at("ghij") & is_woman] = 0
    # The only woman who carries the first of these is at site f, and none carries the second.
    study.dosages[variants[1]][is_woman] = (study.at("f") & (row == 1))[is_woman]
    study.dosages[variants[2]][is_woman] = 0
    with ConfirmingCluster(study.write(), tmp_path / "state", groups=2) as cluster:
        expected = {0: "privacy_group", 1: "few_carriers", 2: "few_carriers"}
        assert rules(cluster, "--stratum", "sex=2") == expected
