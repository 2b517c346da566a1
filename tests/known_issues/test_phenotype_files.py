"""Each person is analysed with their own values as the site meant them, or the scan does not run."""

import numpy as np
from e2e.cohorts import export, write_phenotypes
from oracle import Scan

from .marker import known_issue, require
from .study import MODEL, Study, write_records
from .support import estimates, finish

PHENOTYPES = "phenotypes.tsv"
WITH_SMOKER = Scan("y", ["age", "smoker"])


def rewrite(path, change):
    path.write_text(change(path.read_text()))


def start_and_scan(study, start, model=MODEL):
    """Starts a cluster whose gateways have read the sound files."""
    cluster = start(study.data)
    rows = estimates(cluster, *model.arguments())
    assert rows and not study.first_wrong(rows, model)
    return cluster


def write_loco(study, path, site, offsets):
    lines = [["FID_IID", *(f"{person}_{person}" for person in study.ids(site))]]
    lines += [[chromosome, *offsets[study.at(site)]] for chromosome in range(1, 24)]
    path.write_text("".join(" ".join(map(str, line)) + " \n" for line in lines))


def with_coded_smokers(tmp_path, recode):
    """Site a writes -1 for a missing value of `smoker`, and has this recode.txt."""
    study = Study(tmp_path)
    study.table["smoker"] = study.random.integers(0, 2, len(study.table)) * 1.0
    study.table.loc[:29, "smoker"] = np.nan
    study.write()
    rewrite(study.file(PHENOTYPES), lambda text: text.replace("\tNA\n", "\t-1\n"))
    study.file("recode.txt").write_text(recode)
    return study


@known_issue("people are matched by IID although their families differ")
def test_nobody_gets_the_line_of_another_family(start, tmp_path):
    study = Study(tmp_path)
    study.write(own_genotypes="a")
    ids = [f"family{row // 4}_{person}" for row, person in enumerate(study.ids())]
    source = write_records(tmp_path / "source.vcf.gz", ids, study.calls())
    export(["--vcf", source, "--id-delim"], study.file(""), "pgen")
    table = study.table[study.at("a")].copy()
    table.insert(0, "FID", ["family9", *(name.split("_")[0] for name in ids[1:])])
    write_phenotypes(study.file(""), table)
    study.table.loc[0, "y"] = np.nan
    study.start_and_check(start)


@known_issue("an id that R wrote as 1e+05 matches nobody")
def test_an_id_in_scientific_notation_does_not_drop_its_person(start, tmp_path):
    study = Study(tmp_path)
    study.table.loc[study.at("a"), "IID"] = [str(99_900 + row) for row in range(300)]
    study.write()
    rewrite(study.file(PHENOTYPES), lambda text: text.replace("\n100000\t", "\n1e+05\t"))
    study.start_and_check(start)


@known_issue("the check for lost lines is skipped when the genotyped people change")
def test_lines_that_are_lost_during_a_new_import_are_noticed(start, tmp_path):
    study = Study(tmp_path)
    study.write(own_genotypes="a")
    but_one = {variant: calls[1:] for variant, calls in study.calls().items()}
    write_records(study.file("genotypes.vcf.gz"), study.ids()[1:], but_one)
    cluster = start(study.data)
    assert estimates(cluster, *MODEL.arguments())
    write_records(study.file("genotypes.vcf.gz"), study.ids(), study.calls())
    rewrite(study.file(PHENOTYPES), lambda text: "".join(text.splitlines(True)[:-12]))
    if not cluster.run("local", "up", study.data, "--state", cluster.state, check=False).returncode:
        study.check(cluster)


@known_issue("-0.0 is another label than 0")
def test_a_filter_for_zero_keeps_negative_zero(start, tmp_path):
    study = Study(tmp_path)
    study.table["statin"] = np.resize(["0.0", "-0.0", "1.0"], len(study.table))
    rows = estimates(start(study.write()), *MODEL.arguments(), "--keep-if", "statin=0")
    require(rows[0]["N"] == "1000", f"{rows[0]['N']} of 1000 people are analysed")


@known_issue("the absolute path in REGENIE's list wins over the file beside the list")
def test_offsets_do_not_come_from_the_folder_that_they_were_copied_from(start, tmp_path):
    study = Study(tmp_path)
    study.write()

    right, another_traits = study.normal() / 4, study.normal() / 4
    for site in study.sites:
        (work := tmp_path / f"regenie-{site}").mkdir()
        write_loco(study, work / "step1_1.loco", site, another_traits)
        write_loco(study, study.file("step1_1.loco", site), site, right)
        study.file("step1_pred.list", site).write_text(f"y {work / 'step1_1.loco'}\n")
    cluster = start(study.data)
    doubtful = estimates(cluster, *MODEL.arguments(), "--offsets", "step1")
    for site in study.sites:
        study.file("step1_pred.list", site).write_text("y step1_1.loco\n")
    sound = estimates(cluster, *MODEL.arguments(), "--offsets", "step1")
    assert sound
    errors = [abs(float(a["BETA"]) - float(b["BETA"])) for a, b in zip(doubtful, sound)]
    require(max(errors, default=0) < 1e-6, f"BETA is off by {max(errors, default=0)}")


@known_issue("sites that code a trait 1/2 do not count against one that has a third value")
def test_a_trait_of_ones_and_twos_is_not_a_quantity_for_one_sites_third_code(start, tmp_path):
    study = Study(tmp_path)
    study.table["y"] = 1 + (study.table.y > 0.8)
    study.table.loc[:23, "y"] = 3
    rows = estimates(start(study.write()), *MODEL.arguments())
    require(all(row["METHOD"] != "OLS" for row in rows), "the trait is fitted by least squares")


@known_issue("a last line without a line break is taken as whole")
def test_a_file_that_is_cut_in_its_last_value_is_not_used(start, tmp_path):
    study = Study(tmp_path)
    study.table.loc[299, "y"] = 1.875
    study.write()
    cluster = start_and_scan(study, start)
    rewrite(study.file(PHENOTYPES), lambda text: text.removesuffix(".875\n"))
    study.check(cluster)


@known_issue("only the existence of recode.txt is remembered")
def test_an_emptied_recode_file_is_not_obeyed(start, tmp_path):
    study = with_coded_smokers(tmp_path, "smoker -1=NA\n")
    cluster = start_and_scan(study, start, WITH_SMOKER)
    study.file("recode.txt").write_text("")
    study.check(cluster, WITH_SMOKER)


@known_issue("a line of recode.txt for an unknown column is ignored")
def test_a_misspelt_column_in_the_recode_file_stops_the_scan(start, tmp_path):
    with_coded_smokers(tmp_path, "Smoker -1=NA\n").start_and_check(start, WITH_SMOKER)


@known_issue("of two covariate files only the first is read")
def test_two_covariate_files_that_disagree_are_not_used(start, tmp_path):
    study = Study(tmp_path)
    study.write()
    table = study.table[study.at("a")]
    write_phenotypes(study.file(""), table[["IID", "y"]])
    table[["IID", "age"]].to_csv(study.file("covariates.csv"), index=False)
    earlier = table[["IID"]].assign(age=table.age.to_numpy()[::-1])
    earlier.to_csv(study.file("covariates.tsv"), sep="\t", index=False)
    study.start_and_check(start)


@known_issue("codes for missing values are reported only in numeric columns")
def test_minus_nine_in_a_categorical_covariate_gives_a_notice(start, tmp_path):
    study = Study(tmp_path)
    study.table["smoking"] = study.random.integers(0, 3, len(study.table))
    study.table.loc[:44, "smoking"] = -9
    cluster = start(study.write())
    scan = finish(cluster, *MODEL.arguments(), "--cat-covar", "smoking")
    notices = cluster.scan_status(scan)["notices"]
    require(any("-9" in notice for notice in notices), f"the notices are {notices}")


@known_issue("REGENIE's list is searched for the text of the expression, and not for its column")
def test_a_rank_transformed_trait_can_have_offsets(start, tmp_path):
    study = Study(tmp_path)
    study.write()
    for site in study.sites:
        write_loco(study, study.file("step1_1.loco", site), site, study.normal() / 4)
        study.file("step1_pred.list", site).write_text("y step1_1.loco\n")
    cluster = start(study.data)
    finish(cluster, "--pheno", "y", "--offsets", "step1")
    status = cluster.outcome(cluster.submit("--pheno", "rint(y)", "--offsets", "step1"))
    require(status["state"] == "complete", status["reason"])


@known_issue("a withdrawn person's line is still parsed")
def test_the_line_of_a_withdrawn_person_does_not_fail_a_scan(start, tmp_path):
    study = Study(tmp_path)
    study.table["age"] = ["withdrawn", *study.table.age[1:]]
    study.write()
    study.file("withdrawn.txt").write_text("a0\n")
    cluster = start(study.data)
    status = cluster.outcome(cluster.submit(*MODEL.arguments()))
    require(status["state"] == "complete", status["reason"])
