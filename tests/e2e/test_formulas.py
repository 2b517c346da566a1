"""A column that the dictionary derives is scanned, allowed and checked like one in the files."""

import json

import numpy as np
import pytest
from known_issues.study import Study
from oracle import Model, compare_model

from .cluster import NO_ADMISSION, Cluster, cofit
from .settings import amend

LDL = "ldl / (1 - 0.3 * statin)"
DICTIONARY = f"""NAME\tTYPE\tMIN\tMAX\tLEVELS\tUNIT\tFORMULA
ldl\tquantitative\tNA\tNA\tNA\tmmol/L\tNA
ldl_adj\tquantitative\t0\t30\tNA\tmmol/L\t{LDL}
untreated\tbinary\tNA\tNA\tNA\tNA\t1 - statin
ratio\tquantitative\tNA\tNA\tNA\tNA\tldl/statin
too_high\tquantitative\t0\t30\tNA\tNA\tldl * 38.67
secret\tquantitative\tNA\tNA\tNA\tNA\ty + private
of_coded\tquantitative\tNA\tNA\tNA\tNA\tldl + coded
mistyped\tquantitative\tNA\tNA\tNA\tNA\tldl + statn
y\tquantitative\tNA\tNA\tNA\tNA\tNA
statin\tbinary\tNA\tNA\tNA\tNA\tNA
at_b\tbinary\tNA\tNA\tNA\tNA\tNA
age\tquantitative\tNA\tNA\tNA\tNA\tNA
private\tquantitative\tNA\tNA\tNA\tNA\tNA
coded\tquantitative\tNA\tNA\tNA\tNA\tNA
"""
DERIVED = ["ldl_adj", "untreated", "ratio", "too_high", "secret", "of_coded", "mistyped"]


def write(folder):
    """Writes the files, and then gives the study the derived columns as numpy computes them."""
    study = Study(folder, sites=6)
    table, people = study.table, len(study.table)
    table["ldl"] = (4 + 0.7 * study.normal()).round(2)
    table["statin"] = study.random.choice([0, 1, np.nan], people, p=[0.6, 0.37, 0.03])
    table["private"], table["at_b"] = study.normal(), study.at("b") * 1
    table["coded"] = np.where(np.arange(people) == 5, -9, study.random.random(people).round(3))
    study.write()
    (study.data / "dictionary.tsv").write_text(DICTIONARY)
    study.file("withdrawn.txt").write_text("a1\na2\n")
    table.loc[[1, 2], ["ldl", "statin", "y"]] = np.nan
    table["ldl_adj"] = np.where(table.statin == 1, table.ldl / 0.7, table.ldl + table.statin)
    table["untreated"] = 1 - table.statin
    table["ratio"] = table.ldl.where(table.statin == 1)
    return study


def problems(study, results, model):
    """Compares an export with the pooled fit of the study's present table."""
    return compare_model(study.accept(), model, results).problems


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    study = write(tmp_path_factory.mktemp("formulas"))
    with Cluster(study.data, study.folder / "state", NO_ADMISSION) as cluster:
        cluster.kill("c-gateway")
        allowed = [*DERIVED, "age", "y", "ldl", "statin", "statn", "coded"]
        amend(cluster.config("c-gateway"), allowed_columns=allowed)
        cluster.start("c-gateway")
        yield study, cluster


@pytest.mark.parametrize(
    "model",
    [
        Model("ldl_adj", ["age"]),
        Model("untreated", ["ldl_adj"]),
        Model("y", ["age"], cat_covar=["untreated"]),
        Model("ratio", ["age"]),
    ],
)
def test_a_derived_column_gives_the_pooled_fit(consortium, model):
    study, cluster = consortium
    cluster.wait(scan := cluster.submit(*model.arguments(), "--on-site-loss", "reduce"))
    assert not problems(study, cluster.results(scan), model)
    notices = str(cluster.scan_status(scan)["notices"])
    assert ("ratio is undefined" in notices) == ("ratio" in str(model))


def test_the_provenance_has_the_formula_and_the_unit(consortium, tmp_path):
    _, cluster = consortium
    cluster.wait(scan := cluster.submit("--pheno", "rint(ldl_adj)"))
    cluster.results(scan, tmp_path / "rows.tsv")
    (provenance,) = tmp_path.glob("*.json")
    record = "column ldl_adj is computed as ldl/(1-0.3*statin) at each site, in mmol/L"
    assert record in provenance.read_text()


def refusal(cluster, *words):
    done = cluster.run("scan", "submit", *words, "--dry-run", check=False)
    assert done.returncode != 0
    return done.stderr


@pytest.mark.parametrize(
    "words, cause",
    [
        ("--pheno secret", "site c does not allow column private"),
        ("--pheno y --keep-if secret>0", "site c does not allow column private"),
        ("--pheno too_high", "the formula of column too_high gives a value that"),
        ("--pheno of_coded", "column coded has what may be a code"),
        ("--pheno mistyped", "site a lacks the column statn"),
    ],
)
def test_a_formula_gets_round_no_check(consortium, words, cause):
    assert cause in refusal(consortium[1], *words.split())


def test_a_derived_column_is_listed_where_its_inputs_are_allowed(consortium):
    traits = json.loads(consortium[1].run("traits", "--json").stdout)["traits"]
    sites = {one["name"]: "".join(one["sites"]) for one in traits}
    assert [sites.get(name) for name in ("ldl_adj", "secret", "mistyped")] == [
        "abcdef",
        "abdef",
        None,
    ]


@pytest.mark.parametrize(
    "old, new, cause",
    [
        (
            "0.3",
            "0.2",
            "ldl_adj has the formula ldl/(1-0.2*statin) at site b, but the formula ldl/",
        ),
        (LDL, "NA", "column ldl_adj has no formula at site b"),
        ("mmol/L\tldl", "mg/dL\tldl", "column ldl_adj has the unit mg/dL at site b"),
        ("mmol/L\tNA", "mg/dL\tNA", "column ldl has the unit mg/dL at site b"),
        ("NA\nprivate", "ldl + 1\nprivate", "column age has a formula in dictionary.tsv, and is"),
    ],
)
def test_a_site_with_another_dictionary_is_named(consortium, old, new, cause):
    study, cluster = consortium
    own = study.file("dictionary.tsv", "b")
    own.write_text(DICTIONARY.replace(old, new))
    try:
        message = refusal(cluster, "--pheno", "ldl_adj", "--covar", "age")
    finally:
        own.unlink()
    assert cause in message and "site b" in message


def test_an_edited_formula_is_an_edited_column(tmp_path):
    """The edit changes values only at site b, whose consent covers the formula that it saw."""
    study, model = write(tmp_path), Model("ldl_adj", ["age"], site_intercepts=True)

    def edit(term):
        (study.data / "dictionary.tsv").write_text(DICTIONARY.replace(LDL, f"{LDL} + {term}"))

    with Cluster(study.data, tmp_path / "state", {"min_group_size": 100}) as cluster:
        cluster.kill("b-gateway")
        amend(config := cluster.config("b-gateway"), delegate_consent=False)
        cluster.start("b-gateway")
        cluster.scan(*model.arguments())
        edit("2 * at_b")
        cofit("history", "consent", "--config", config, "changes")
        edit("at_b")
        status = cluster.outcome(scan := cluster.submit(*model.arguments()))
        assert status["state"] == "held" and "history rebuild" in status["reason"], status
        rebuilt = json.loads(
            cluster.as_approver("history", "rebuild", "--json", check=False).stdout
        )
        assert rebuilt["without_consent"] == ["b"]
        cofit("history", "consent", "--config", config, "changes")
        assert cluster.rebuild()["accepted"] == ["b"]
        cluster.wait(scan)
        study.table["ldl_adj"] += study.table.at_b
        assert not problems(study, cluster.results(scan), model)
