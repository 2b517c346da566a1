"""A scan stops before its first row if a site's column has another unit, origin or coding."""

import json
import subprocess

import numpy as np
import pytest
from known_issues.study import Study, snps
from oracle import Scan, read_results

from .cluster import NO_ADMISSION, Cluster, cofit
from .cohorts import declare, write_phenotypes
from .test_sound_sites import with_chromosome_x

OWN = "--site-intercepts"


def draw(folder):
    study = Study(folder, snps(12), people=600)
    table, random, people = study.table, study.random, len(study.table)
    table["sex"], table["statin"] = random.integers(1, 3, people), random.integers(2, size=people)
    table["smoker"], table["bmi"] = random.integers(3, size=people), 27 + 4 * study.normal()
    table["drinks"] = random.gamma(3, 2, people).round()
    table["height"], table["haemoglobin"] = 170 + 9 * study.normal(), 8.7 + 0.7 * study.normal()
    table["disease"], table["PC1"] = 1 * (random.random(people) < 0.15), 1 + study.normal()
    table["diet"] = random.choice(["mixed", "vegan"], people)
    older = (table["age"] - table["age"].mean()) / table["age"].std()
    table["ldl"] = 0.6 * older - 1.2 * (table["statin"] - 0.5) + 0.5 * study.normal()
    table["frail"] = 1 * (older + study.normal() > 0)
    return study


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    study = draw(tmp_path_factory.mktemp("columns"))
    with Cluster(study.write(), study.folder / "state", NO_ADMISSION) as cluster:
        yield study, cluster


@pytest.fixture
def cluster(running):
    """A cluster with `rewrite`, which changes one site's columns until the test ends."""
    study, cluster = running

    def rewrite(site, **changes):
        table = study.table[study.at(site)]
        changed = {name: change(table[name]) for name, change in changes.items()}
        write_phenotypes(study.data / "sites" / site, table.assign(**changed))

    cluster.rewrite = rewrite
    yield cluster
    for site in study.sites:
        rewrite(site)
    for record in cluster.state.glob("**/inputs/*-columns"):
        record.unlink()


def failure(cluster, *words):
    status = cluster.outcome(cluster.submit("--pheno", *words))
    assert (status["state"], status["published"]) == ("failed", 0), status
    return status["reason"]


def confirm(cluster, site):
    done = cofit("phenotypes", "confirm", "--gateway", cluster.config(f"{site}-gateway"), "--json")
    return json.loads(done.stdout)["columns"]


def for_some(code):
    return lambda values: values.mask(np.arange(len(values)) % 25 == 0, code)


@pytest.mark.parametrize(
    "column, change, words",
    [
        ("age", lambda age: 12 * age, "y --covar age"),
        ("age", lambda age: 2010 - age, "y --covar age^2"),
        ("age", lambda age: (age - 55) / 9, "y --keep-if age<60"),
        ("sex", lambda sex: 2 - sex, "y --covar sex"),
        ("statin", lambda statin: 2 - statin, "y --cat-covar statin"),
        ("smoker", lambda level: level + 1, "y --keep-if smoker=1"),
        ("diet", lambda diet: diet.str.upper(), "y --stratum diet=vegan"),
        ("haemoglobin", lambda value: 1.611 * value, "haemoglobin"),
        ("height", lambda value: value / 2.54, "height"),
        ("disease", lambda disease: 1 - disease, "disease"),
        ("drinks", for_some(-10), "y --covar drinks"),
        ("bmi", for_some(0), "y --covar bmi"),
    ],
)
def test_a_site_with_another_unit_or_coding_stops_the_scan(cluster, column, change, words):
    cluster.scan("--pheno", *words.split(), OWN)
    cluster.rewrite("c", **{column: change})
    reason = failure(cluster, *words.split(), OWN)
    assert f": {column} " in reason and " at site c. " in reason and ";" not in reason, reason
    assert "`cofit phenotypes confirm" in reason


def test_one_stop_lists_every_site_and_column_and_a_dry_run_finds_it(cluster, tmp_path):
    cluster.rewrite("a", age=lambda age: 12 * age, height=lambda value: value / 2.54)
    cluster.rewrite("e", sex=lambda sex: 2 - sex)
    reason = failure(cluster, "height", "--covar", "age,sex", OWN)
    listed = [(it.split()[0], it[-1]) for it in reason.split(": ")[1].split(". ")[0].split("; ")]
    assert listed == [("age", "a"), ("height", "a"), ("sex", "e")]
    (plan := tmp_path / "plan.csv").write_text("name,pheno\ntall,height\n")
    done = cluster.run("study", "submit", plan, "--name", "dry", "--dry-run", OWN, check=False)
    assert "height has another spread" in done.stdout + done.stderr


def test_a_cohort_of_children_confirms_once_until_its_unit_changes(running, cluster):
    young = {"age": lambda age: (age - 38) / 2, "height": lambda value: 2 * value - 210}
    scan = ("height", "--covar", "age", OWN)
    cluster.rewrite("b", **young)
    failure(cluster, *scan)
    assert (confirm(cluster, "a"), confirm(cluster, "b")) == ([], ["age", "height"])
    cluster.kill("b-gateway")
    cluster.start("b-gateway")
    cluster.rewrite("b", **young | {"age": lambda age: (age - 37) / 2})
    assert {row["STATUS"] for row in read_results(cluster.scan("--pheno", *scan))} == {"OK"}
    cluster.rewrite("b", **young | {"age": lambda age: 6 * (age - 38)})
    assert "height" not in failure(cluster, *scan)


def test_a_recoded_site_gives_the_pooled_fit_and_has_nothing_left_to_confirm(running, cluster):
    study, model = running[0], Scan("y", ["sex"], site_intercepts=True)
    cluster.rewrite("c", sex=lambda sex: 2 - sex)
    failure(cluster, *model.arguments()[1:])
    (recode := study.file("recode.txt", "c")).write_text("sex 0=2\n")
    try:
        assert study.first_wrong(read_results(cluster.scan(*model.arguments())), model) is None
        assert confirm(cluster, "c") == []
    finally:
        recode.write_text("sex 2=2\n")
        confirm(cluster, "c")


def test_a_milder_use_of_a_column_leaves_it_to_be_confirmed(cluster):
    cluster.rewrite("e", disease=lambda disease: 1 - disease)
    failure(cluster, "disease", OWN)
    cluster.scan("--pheno", "y", "--covar", "disease", OWN)
    assert confirm(cluster, "e") == ["disease"]
    cluster.scan("--pheno", "disease", OWN)


@pytest.mark.parametrize(
    "outcome, column, reversed_",
    [("ldl", "statin", "statin"), ("ldl", "age", "ldl"), ("frail", "age", "frail")],
)
def test_a_reversed_column_that_looks_sound_stops_the_scan_by_its_trend(
    running, cluster, outcome, column, reversed_
):
    words = (outcome, "--covar", column, OWN)
    cluster.wait(cluster.submit("--pheno", *words))
    cluster.rewrite("b", **{reversed_: lambda it: -it if reversed_ == "ldl" else 1 - it})
    trend = f"the trend of {outcome} with {column}"
    reason = failure(cluster, *words)
    assert f"{trend} is the opposite" in reason and " at site b. " in reason and ";" not in reason
    assert confirm(cluster, "b") == [trend]
    cluster.wait(cluster.submit("--pheno", *words))


def test_a_confirmed_cohort_of_children_is_not_asked_about_its_trends(cluster):
    cluster.rewrite("c", age=lambda age: (90 - age) / 4)
    assert "trend" not in failure(cluster, "ldl", "--covar", "age", OWN)
    assert confirm(cluster, "c") == ["age"]
    cluster.wait(cluster.submit("--pheno", "frail", "--covar", "age", OWN))


def test_both_sides_of_a_tie_must_answer(cluster):
    cluster.rewrite("a", age=lambda age: 12 * age)
    cluster.rewrite("b", age=lambda age: 12 * age)
    cluster.rewrite("c", age=lambda age: np.nan * age)
    confirm(cluster, "c")
    assert "at sites a, b, d, e." in failure(cluster, "y", "--covar", "age", OWN)
    confirm(cluster, "d")
    confirm(cluster, "e")
    assert "at sites a, b." in failure(cluster, "y", "--covar", "age", OWN)


def test_columns_that_may_differ_stop_nothing(cluster):
    women, distant, inches = (
        (lambda sex: 0 * sex + 2),
        (lambda it: 3 * it + 40),
        (lambda it: it / 2.54),
    )
    cluster.rewrite("d", sex=women, PC1=distant, height=inches, age=lambda age: 12 * age)
    rows = cluster.scan("--pheno", "rint(height)", "--covar", "sex,PC1", "--site-covar", "age")
    assert {row["STATUS"] for row in read_results(rows)} == {"OK"}


def test_sexes_that_are_exchanged_against_the_sample_files_stop_the_scan(tmp_path):
    study = draw(tmp_path)
    study.write()
    study.table[["IID", "sex"]].to_csv(
        tmp_path / "sex.txt", sep=" ", index=False, header=["#IID", "SEX"]
    )
    for site in study.sites:
        source = study.file("genotypes.vcf.gz", site)
        convert = ["plink2", "--threads", "1", "--memory", "700", "--vcf", source, "--make-pgen"]
        convert += ["--update-sex", tmp_path / "sex.txt", "--out", study.file("genotypes", site)]
        subprocess.run(convert, check=True, capture_output=True)
        source.unlink()
        study.file("genotypes.log", site).unlink()
        declare(source.parent, strand="forward")
    table = study.table[study.at("d")]
    write_phenotypes(study.data / "sites/d", table.assign(sex=3 - table.sex))
    with Cluster(study.data, tmp_path / "state") as cluster:
        assert "other way round at site d." in failure(cluster, "y", "--stratum", "sex=1", OWN)


@pytest.mark.parametrize(
    "column, words",
    [("sex_visit1", "--covar sex_visit1"), ("p31", "--x-males 0/1 --males p31=1 --build b38")],
)
def test_sexes_that_are_exchanged_against_x_stop_the_first_scan(tmp_path, column, words):
    study, is_male = with_chromosome_x(tmp_path)
    study.table[column] = np.where(study.at("c"), 1 - is_male, is_male)
    with Cluster(study.write(), tmp_path / "state") as cluster:
        assert "other way round at site c." in failure(cluster, "y", *words.split(), OWN)
