"""Results are combined only if their signed plans show one model and one version of the data."""

import pandas as pd
import pytest
from known_issues.study import Study, snps

from .cluster import Cluster, Failed, until
from .cohorts import complete_dictionary, declare, write_phenotypes, write_sexes
from .test_fit import fit

ON_X = snps(5, "X", 10_000_000)
HALVED = "--x-males 0/1 --males sex=1 --build b38"
COX = "--pheno ill --model cox --time"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("combined")
    study = Study(folder, [*snps(20), *ON_X], sites=3, people=600)
    table, row = study.table, study.table.index
    table["sex"], table["ancestry"], table["ill"] = 1 + row % 2, 1 + row % 3, 1 * (table.y > 0.5)
    table["years"], table["months"] = study.random.integers(1, 30, (2, len(row)))
    table["gene"] = study.normal()
    table["x"] = (table.gene + study.normal()).round(4)
    for variant in ON_X:
        study.dosages[variant][::2] = 2.0 * (study.dosages[variant][::2] > 0)
    study.write()
    for site in study.sites:
        write_sexes(sexes := study.file("sexes.tsv", site), study.ids(site), row[:600] % 2 == 0)
        declare(sexes.parent, sex=sexes.name)
    (study.data / "dictionary.tsv").write_text("NAME\tTYPE\nancestry\tcategorical\n")
    complete_dictionary(study.data)
    with Cluster(study.data, folder / "state", policy="none") as cluster:
        cluster.study = study
        yield cluster


def scan(cluster, words):
    trait = [] if "--pheno" in words else ["--pheno", "y"]
    cluster.wait(scan := cluster.submit(*trait, *words.split(), "--site-intercepts"))
    return scan


def edit(cluster, column):
    """Adds a little to a column at one site."""
    table, here = cluster.study.table, cluster.study.at("b")
    table.loc[here, column] += 1
    write_phenotypes(cluster.data / "sites/b", table[here])


@pytest.mark.parametrize("command", ["meta", "compare"])
@pytest.mark.parametrize("column, is_refused", [("age", True), ("y", True), ("gene", False)])
def test_strata_need_one_version_of_their_trait_and_of_the_column_that_parts_them(
    cluster, tmp_path, command, column, is_refused
):
    young = scan(cluster, "--keep-if age<55 --covar gene")
    edit(cluster, column)
    old = scan(cluster, "--keep-if age>=55 --covar gene")
    done = cluster.run(command, young, old, "--out", out := tmp_path / "out.tsv", check=False)
    assert (f"two versions of the column {column}," in done.stderr) == is_refused, done.stderr
    assert out.exists() != is_refused


@pytest.mark.parametrize(
    "one, other, option", [(HALVED, "", "--x-males"), (f"{COX} years", f"{COX} months", "--time")]
)
def test_an_option_that_changes_the_effect_must_agree(cluster, tmp_path, one, other, option):
    scans = scan(cluster, f"{one} --keep-if age<55"), scan(cluster, f"{other} --keep-if age>=55")
    with pytest.raises(Failed, match=f"different effects, since {option} is"):
        cluster.run("compare", *scans, "--out", tmp_path / "out.tsv")


def test_the_coding_of_males_matters_only_on_x_and_other_covariates_get_a_notice(cluster, tmp_path):
    young = scan(cluster, f"{HALVED} --keep-if age<55 --covar age,gene")
    old = scan(cluster, "--region 1 --keep-if age>=55")
    done = cluster.run("compare", young, old, "--out", tmp_path / "out.tsv")
    assert "only some of the scans are adjusted by gene," in done.stderr


def test_the_codes_of_a_categorical_column_have_no_order(cluster, tmp_path):
    scans = [scan(cluster, f"--stratum ancestry={code}") for code in (1, 2, 3)]
    cluster.run("compare", *scans, "--out", out := tmp_path / "out.tsv")
    table = pd.read_csv(out, sep="\t")
    assert table.BETA_INT.isna().all() and table.Q.notna().all()


@pytest.mark.parametrize("factor", [1, 1.25], ids=["same exposure", "recalibrated"])
def test_a_randomisation_needs_one_version_of_its_columns(tmp_path, factor):
    study = Study(tmp_path)
    table, sound = study.table, study.table.y[7]
    table["gene"] = study.normal()
    table["x"] = (table.gene + study.normal()).round(4)
    # A mistyped value holds the two fits of the trait, while that of the exposure runs.
    table.loc[7, "y"] = 90.125
    words = "--pheno y --site-intercepts --exposure x --instrument gene --request-key once".split()
    with Cluster(study.write(), tmp_path / "state") as cluster:
        with pytest.raises(Failed, match="is held"):
            fit(cluster, tmp_path, *words)
        table.loc[7, "y"] = sound
        table.loc[study.at("a"), "x"] *= factor
        write_phenotypes(study.data / "sites/a", table[study.at("a")].round(4))
        cluster.rebuild()

        def repeat():
            done = cluster.run("fit", *words, "--out", tmp_path / "fit.tsv", check=False)
            return "is held" not in done.stderr and done

        done = until(repeat, "the fits")
    is_refused = "the three fits have two versions of the column x," in done.stderr
    assert is_refused == bool(done.returncode) == (factor != 1), done.stderr
