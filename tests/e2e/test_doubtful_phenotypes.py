"""Each person is analysed with their own values as the site meant them, or the scan does not run."""

import shutil
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Scan, compare, read_results

from .cluster import NO_ADMISSION, Cluster, synth, until
from .cohorts import edit_phenotypes, read_phenotypes, write_phenotypes
from .settings import settings_of

SITE, GATEWAY = "site01", "site01-gateway"
MODEL, WITH_SMOKER = Scan("y", ["years"]), Scan("y", ["years", "smoker"])


def true_values(site, table):
    """The first site has people in families of four, and numbers for ids."""
    random, people = np.random.default_rng(int(site[-2:])), len(table)
    table = table[["IID"]].assign(
        years=random.integers(40, 70, people),
        smoker=np.resize([0, 1, 0, 1, 1, 0, np.nan], people),
        statin=np.resize([0, 0, 1], people),
        one_two=np.resize([1, 2, 1, 1, 2, 3 if site == SITE else 1], people),
        y=random.normal(size=people).round(4),
    )
    table.loc[people - 1, "y"] = 1.875
    if site == SITE:
        table["IID"] = [str(99_900 + row) for row in range(people)]
        table.insert(0, "FID", [f"family{row // 4}" for row in range(people)])
    return table


def make_data(folder):
    synth(folder, sites=3, people=1500, variants=30)
    for site in (folder / "sites").iterdir():
        ids = pd.read_csv(site / "genotypes.psam", sep="\t", dtype=str)
        write_phenotypes(site, ids.rename(columns={"#IID": "IID"}))
    edit_phenotypes(folder, true_values)
    name_samples(folder / "sites" / SITE, read_phenotypes(folder / "sites" / SITE))
    return folder


def name_samples(site, table):
    ids = table[["FID", "IID"]].rename(columns={"FID": "#FID"})
    ids.to_csv(site / "genotypes.psam", sep="\t", index=False)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("doubtful")
    with Cluster(make_data(folder / "data"), folder / "state", NO_ADMISSION, workers=1) as cluster:
        cluster.site = cluster.data / "sites" / SITE
        yield cluster


@pytest.fixture
def cluster(shared_cluster, tmp_path):
    """The gateways have read the sound files, of which `truth` is a copy. They are put back after
    each test."""
    cluster = shared_cluster
    cluster.truth = shutil.copytree(cluster.data, tmp_path / "truth")
    cluster.run("phenotypes", "confirm", "--gateway", cluster.config(GATEWAY))
    cluster.wait(cluster.submit(*MODEL.arguments()))
    sound = {path: path.read_bytes() for path in cluster.data.glob("sites/*/phenotypes.tsv")}
    files = set(cluster.data.glob("sites/*/*"))
    yield cluster
    for path in set(cluster.data.glob("sites/*/*")) - files:
        path.unlink()
    for path, contents in sound.items():
        path.write_bytes(contents)


def rewrite(path, change):
    path.write_text(change(path.read_text()))


def require_true_rows(cluster, model=MODEL, scan=None):
    """Returns the scan's notices about the site, once its rows are those of the true values."""
    cluster.wait(scan := scan or cluster.submit(*model.arguments()))
    compare(Data(cluster.truth), model, cluster.results(scan), jobs=1).require()
    return notices(cluster, scan)


def notices(cluster, scan):
    return " ".join(one for one in cluster.scan_status(scan)["notices"] if SITE in one)


def waiting_scan(cluster, phrase, model=MODEL):
    """Submits a scan, and returns its id once it waits for this reason."""
    scan = cluster.submit(*model.arguments())

    def waits():
        status = cluster.scan_status(scan)
        assert status["state"] in ("queued", "running") and not status["published"], status
        return phrase in (status["reason"] or "")

    until(waits, phrase)
    return scan


def fits(cluster, *words):
    """Runs a scan, and returns each estimated row's N and BETA."""
    rows = [row for row in read_results(cluster.scan(*words)) if row["STATUS"] == "OK"]
    assert rows
    return np.array([[float(row["N"]), float(row["BETA"])] for row in rows])


def drop_first_person(cluster):
    truth = cluster.truth / "sites" / SITE
    table = read_phenotypes(truth)
    table.loc[0, "y"] = np.nan
    write_phenotypes(truth, table)


def write_offsets(cluster, folder_of=lambda site: site, seed=1):
    """Writes each site's predictions of `y`, and REGENIE's list of them."""
    for site in (cluster.data / "sites").iterdir():
        table, folder = read_phenotypes(site), folder_of(site)
        names = table.get("FID", table["IID"]) + "_" + table["IID"]
        values = np.random.default_rng(seed).normal(size=len(table)).round(4) / 4
        lines = [["FID_IID", *names], *([number, *values] for number in range(1, 24))]
        folder.mkdir(exist_ok=True)
        text = "".join(" ".join(map(str, line)) + " \n" for line in lines)
        (folder / "step1_1.loco").write_text(text)
        (folder / "step1_pred.list").write_text(f"y {folder / 'step1_1.loco'}\n")


def test_nobody_gets_the_line_of_another_family(cluster):
    rewrite(cluster.site / "phenotypes.tsv", lambda text: text.replace("family0\t", "other\t", 1))
    cluster.run("phenotypes", "confirm", "--gateway", cluster.config(GATEWAY))
    drop_first_person(cluster)
    assert "another FID" in require_true_rows(cluster)


def test_an_id_in_scientific_notation_keeps_its_person(cluster):
    rewrite(cluster.site / "phenotypes.tsv", lambda text: text.replace("\t100000\t", "\t1e+05\t"))
    cluster.run("phenotypes", "confirm", "--gateway", cluster.config(GATEWAY))
    assert "only as numbers" in require_true_rows(cluster)


def test_negative_zero_is_the_label_zero(cluster):
    options = [("--keep-if", "statin=0"), ("--stratum", "statin=0"), ("--cat-covar", "statin")]
    sound = [fits(cluster, *MODEL.arguments(), *option) for option in options]
    table = read_phenotypes(cluster.site)
    table["statin"] = np.resize(["0.0", "-0.0", "1.0"], len(table))
    write_phenotypes(cluster.site, table)
    for expected, option in zip(sound, options):
        assert fits(cluster, *MODEL.arguments(), *option) == pytest.approx(expected, abs=1e-6)


def test_offsets_do_not_come_from_the_folder_that_they_were_copied_from(cluster, tmp_path):
    write_offsets(cluster, lambda site: tmp_path / site.name)
    for path in tmp_path.glob("site0*/step1*"):
        shutil.copy(path, cluster.data / "sites" / path.parent.name)
    sound = fits(cluster, *MODEL.arguments(), "--offsets", "step1")
    write_offsets(cluster, lambda site: tmp_path / site.name, seed=2)
    for path in tmp_path.glob("site0*/step1_pred.list"):
        rewrite(path, lambda text: "another_trait" + text.removeprefix("y"))
    assert fits(cluster, *MODEL.arguments(), "--offsets", "step1") == pytest.approx(sound, abs=1e-6)


def test_offsets_that_are_cut_in_their_last_value_are_not_used(cluster):
    write_offsets(cluster)
    rewrite(cluster.site / "step1_1.loco", lambda text: text[: text.index(" \n2 ") - 1])
    scan = cluster.submit("--pheno", "y", "--offsets", "step1", "--region", "1")
    status = cluster.outcome(scan)
    assert status["state"] == "failed" and "may be cut" in status["reason"], status


def test_a_rank_transformed_trait_has_the_offsets_of_its_column(cluster):
    write_offsets(cluster)
    words = ("--pheno", "rint(y)", "--offsets", "step1")
    cluster.wait(scan := cluster.submit(*words))
    assert "--apply-rint" in notices(cluster, scan)
    by_column = fits(cluster, *words)
    for path in cluster.data.glob("sites/*/step1_pred.list"):
        path.write_text("y absent.loco\nrint(y) step1_1.loco\n")
    assert fits(cluster, *words) == pytest.approx(by_column, abs=1e-6)


def test_a_trait_of_ones_and_twos_is_not_a_quantity_for_one_sites_third_code(cluster):
    status = cluster.outcome(cluster.submit("--pheno", "one_two"))
    assert status["state"] == "failed" and not status["published"], status
    assert "site02, site03" in status["reason"] and f"other values at {SITE}" in status["reason"]
    cluster.confirm_columns(Scan("one_two", model="linear").arguments())
    require_true_rows(cluster, Scan("one_two", model="linear"))


def test_a_first_file_that_is_cut_in_its_last_value_is_waited_for(cluster):
    path, gateway = cluster.site / "phenotypes.tsv", settings_of(cluster.config(GATEWAY))
    whole = path.read_text()
    path.write_text(whole.removesuffix(".875\n"))
    shutil.rmtree(Path(gateway["history_dir"], "inputs"), ignore_errors=True)
    scan = waiting_scan(cluster, "seems to be cut")
    path.write_text(whole.removesuffix("\n"))
    assert not require_true_rows(cluster, scan=scan)


def test_a_file_that_is_cut_in_its_last_value_is_waited_for(cluster):
    path = cluster.site / "phenotypes.tsv"
    whole = path.read_text()
    path.write_text(whole.removesuffix(".875\n"))
    scan = waiting_scan(cluster, "seems to be cut")
    path.write_text(whole.removesuffix("\n"))
    assert not require_true_rows(cluster, scan=scan)


@pytest.mark.parametrize(
    "spoilt, phrase", [("", "lost a code"), ("Smoker -1=NA\n", "a column that the files lack")]
)
def test_an_emptied_or_misspelt_recode_file_is_waited_for(cluster, spoilt, phrase):
    recode = cluster.site / "recode.txt"
    write_phenotypes(cluster.site, read_phenotypes(cluster.site).fillna({"smoker": -1}))
    if not spoilt:
        recode.write_text("smoker -1=NA\n")
        require_true_rows(cluster, WITH_SMOKER)
    recode.write_text(spoilt)
    scan = waiting_scan(cluster, phrase, WITH_SMOKER)
    assert phrase in cluster.run("doctor", cluster.config(GATEWAY), check=False).stdout
    # The waiting scan must not meet the file while it is being written.
    recode.with_name("draft").write_text("smoker -1=NA\n")
    recode.with_name("draft").replace(recode)
    assert not require_true_rows(cluster, WITH_SMOKER, scan)


def test_two_covariate_files_that_disagree_are_waited_for(cluster):
    table, earlier = read_phenotypes(cluster.site), cluster.site / "covariates.tsv"
    write_phenotypes(cluster.site, table.drop(columns="years"))
    table[["IID", "years"]].to_csv(cluster.site / "covariates.csv", index=False)
    table[["IID"]].assign(years=table.years.to_numpy()[::-1]).to_csv(earlier, sep="\t", index=False)
    scan = waiting_scan(cluster, "differs from covariates.tsv")
    earlier.unlink()
    assert not require_true_rows(cluster, scan=scan)


@pytest.mark.parametrize("code", [-999, -9, 99])
def test_a_code_in_the_covariate_file_does_not_replace_a_missing_value(cluster, code):
    coded = read_phenotypes(cluster.site)[["FID", "IID", "smoker"]].fillna(code)
    coded.to_csv(cluster.site / "covariates.tsv", sep="\t", index=False)
    status = cluster.outcome(cluster.submit(*WITH_SMOKER.arguments()))
    assert status["state"] == "failed" and "column smoker differs" in status["reason"], status
    (cluster.site / "recode.txt").write_text(f"smoker {code}=NA\n")
    assert not require_true_rows(cluster, WITH_SMOKER)


def test_minus_nine_among_labels_must_be_declared(cluster):
    write_phenotypes(cluster.site, read_phenotypes(cluster.site).fillna({"smoker": -9}))
    for option in [("--cat-covar", "smoker"), ("--keep-if", "smoker!=1")]:
        status = cluster.outcome(cluster.submit(*MODEL.arguments(), *option))
        assert status["state"] == "failed" and "`smoker CODE=NA`" in status["reason"], status


@pytest.fixture
def own_cluster(tmp_path):
    """A cluster for a change that cannot be undone. The test starts it."""
    cluster = Cluster(make_data(tmp_path / "data"), tmp_path / "state", NO_ADMISSION, workers=1)
    cluster.site = cluster.data / "sites" / SITE
    cluster.truth = shutil.copytree(cluster.data, tmp_path / "truth")
    yield cluster
    cluster.close()


def test_lines_that_are_lost_during_a_new_import_are_noticed(own_cluster):
    cluster, table = own_cluster, read_phenotypes(own_cluster.site)
    name_samples(cluster.site, table.replace({"IID": {"99900": "unknown"}}))
    cluster.up()
    cluster.wait(cluster.submit(*MODEL.arguments()))
    cluster.down()
    name_samples(cluster.site, table)
    write_phenotypes(cluster.site, table[:-12])
    cluster.up()
    scan = waiting_scan(cluster, "lost rows")
    write_phenotypes(cluster.site, table)
    assert not require_true_rows(cluster, scan=scan)


def test_the_line_of_a_withdrawn_person_does_not_fail_a_scan(own_cluster):
    cluster, table = own_cluster, read_phenotypes(own_cluster.site)
    write_phenotypes(cluster.site, table.assign(years=["withdrawn", *table.years[1:]]))
    (cluster.site / "withdrawn.txt").write_text("99900\n")
    cluster.up()
    drop_first_person(cluster)
    require_true_rows(cluster)
