"""Each genotype file that is easy to misread is read rightly, stopped or reported."""

import gzip
import json
import shutil

import pandas as pd
import pytest
from oracle import Data, Scan, compare

from .awkward_cohort import RECORDS, VARIANTS, People, needs_ref, write_list
from .cluster import NO_ADMISSION, Cluster, Failed, cofit
from .cohorts import declare
from .misleading_files import CASES, flipped, without, write, write_sites

SCAN = Scan("level", ["male"])


def warnings_of(cluster, *options):
    """The notices of a scan that name a site, by site."""
    scan_id = cluster.submit(*SCAN.arguments(), *options)
    cluster.wait(scan_id)
    notices = [n for n in cluster.scan_status(scan_id)["notices"] if n.startswith("site ")]
    return sorted(tuple(notice.removeprefix("site ").split(": ", 1)) for notice in notices)


def assert_warns(warnings, chromosomes, silent=None):
    wanted = {
        n: words for n, (_, words, on) in CASES.items() if words and set(on) & set(chromosomes)
    }
    wanted.pop(silent, None)
    assert {site for site, _ in warnings} == wanted.keys()
    assert all(wanted[site] in text for site, text in warnings), warnings
    assert all("should" in text or "waived" in text for _, text in warnings), warnings


@pytest.fixture(scope="module")
def faulty(tmp_path_factory):
    folder = tmp_path_factory.mktemp("faulty")
    data, expected = write_sites(folder, fault=True)
    # The list has the records with several ALT alleles on one line each.
    write_list(data, [(c, at, ref, ",".join(alts)) for c, at, (ref, *alts) in RECORDS])
    cluster = Cluster(data, folder / "state", NO_ADMISSION)
    try:
        cluster.said = cluster.up().stderr
        rows = (cluster.state / "variants.tsv").read_text()
        assert [tuple(line.split()[3:]) for line in rows.splitlines()[1:]] == [
            v[2:] for v in VARIANTS
        ]
        (expected / "variants.tsv").write_text(rows)
        yield cluster, expected
    finally:
        cluster.close()


def test_every_fault_is_read_as_expected(faulty):
    cluster, expected = faulty
    compare(Data(expected), SCAN, cluster.scan(*SCAN.arguments()), jobs=1).require()


@pytest.mark.parametrize("chromosome", "1X")
def test_a_scan_gets_the_verdicts_on_its_chromosomes_and_no_detail(faulty, chromosome):
    warnings = warnings_of(faulty[0], "--chr", chromosome)
    assert_warns(warnings, chromosome)
    assert not any("genotypes." in text or "500" in text for _, text in warnings)


def test_a_scan_gets_the_verdicts_on_the_chromosomes_that_it_conditions_on(faulty):
    condition = ":".join(map(str, next(variant for variant in VARIANTS if variant[0] == "X")))
    assert_warns(warnings_of(faulty[0], "--chr", "1", "--condition", condition), "1X")


def test_warnings_reach_the_operator(faulty):
    cluster, words = faulty[0], CASES["fixploidy"][1]
    settings = cluster.config("fixploidy-gateway")
    assert "warning: site fixploidy: chromosome X or Y was left out" in cluster.said
    assert words in cluster.log("fixploidy-gateway")
    assert words in cluster.run("doctor", settings, check=False).stdout
    imported = cluster.run("import", "--gateway", settings, "--json")
    assert (
        words in imported.stderr and "genotypes.bcf" in json.loads(imported.stdout)["warnings"][0]
    )


def test_what_is_left_out_is_counted_by_reason(faulty):
    (line,) = [line for line in faulty[0].said.splitlines() if line.startswith("odd_records: ")]
    assert " 1 with polyploid calls" in line
    for reason in ["for lack of genotypes", "for lack of a position"]:
        assert f" 1 left out {reason}" in line


def test_a_region_that_matches_nothing_is_an_error(faulty):
    cluster = faulty[0]
    everything = cluster.submit(*SCAN.arguments(), "--chr", "1-23,25")
    assert cluster.scan_status(everything)["variants"] == len(VARIANTS)
    with pytest.raises(Failed, match="region 7 has none"):
        cluster.submit(*SCAN.arguments(), "--chr", "7,X")


def edited_settings(cluster, site, name, **changes):
    """A copy of a gateway's settings, with its own store and these lines in [genotypes]."""
    path = cluster.state / "config" / f"{name}.toml"
    lines = cluster.config(f"{site}-gateway").read_text().splitlines()
    lines = [line for line in lines if line.split(" ")[0] not in changes]
    place = lines.index("[genotypes]") + 1
    lines[place:place] = [f"{key} = {json.dumps(value)}" for key, value in changes.items()]
    path.write_text("\n".join([f'store = "{name}-store"', *lines]))
    return path


def test_patterns_exclusions_and_a_mistyped_path(faulty):
    cluster = faulty[0]

    def imported(pattern, **more):
        files = [str(cluster.data / "sites/file_per_sex" / pattern)]
        settings = edited_settings(cluster, "file_per_sex", "edited", files=files, **more)
        return json.loads(cluster.run("import", "--gateway", settings, "--json").stdout)

    assert imported("geno*.vcf")["matched"] == len(VARIANTS)
    palindromic = sum(variant[2:] in [("A", "T"), ("C", "G")] for variant in VARIANTS)
    report = imported("geno*.vcf", exclude_palindromic=True)
    assert (report["matched"], report["warnings"]) == (len(VARIANTS) - palindromic, [])
    with pytest.raises(Failed, match="genotpyes.vcf: does not exist"):
        imported("genotpyes.vcf")


def test_without_the_faults_there_is_no_warning(tmp_path):
    data, expected = write_sites(tmp_path, fault=False)
    cluster = Cluster(data, tmp_path / "state", NO_ADMISSION)
    try:
        assert "warning" not in cluster.up().stderr
        assert warnings_of(cluster) == []
        compare(Data(expected), SCAN, cluster.scan(*SCAN.arguments()), jobs=1).require()
    finally:
        cluster.close()


def test_the_union_of_the_lists_hides_no_fault(tmp_path):
    data, _ = write_sites(tmp_path, fault=True)
    (data / "variants.tsv").unlink()
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        warnings = warnings_of(cluster)
    # The union has that site's insertions too, so only a declaration says who has which.
    unconfirmed = [warning for warning in warnings if "the list has both ways" in warning[1]]
    settings = {name: (data / "sites" / name / "declarations.toml").read_text() for name in CASES}
    undeclared = {name for name, text in settings.items() if "ref = " not in text}
    assert {site for site, _ in unconfirmed} == undeclared - {"coded_indels"}
    warnings = [warning for warning in warnings if warning not in unconfirmed]
    assert_warns(warnings, "1X", silent="only_the_mirror")


@pytest.fixture
def three_sites(tmp_path):
    return write_sites(tmp_path, fault=False, names=["ref_last", "allele_zero", "unsplit"])[0]


def refusal(data):
    with pytest.raises(Failed) as failure, Cluster(data, data.parent / "state", NO_ADMISSION):
        pass
    return failure.value.stderr


def edit_lines(path, edit):
    path.write_text("".join(edit(path.read_text().splitlines(keepends=True))))


def test_a_sample_file_in_another_order_is_refused(three_sites):
    edit_lines(three_sites / "sites/ref_last/genotypes.sample", lambda ls: ls[:2] + sorted(ls[2:]))
    assert "site ref_last" in (message := refusal(three_sites)) and "another order" in message


def test_a_fam_that_has_lost_a_line_is_refused(three_sites):
    edit_lines(
        three_sites / "sites/allele_zero/genotypes.fam", lambda lines: lines[:9] + lines[10:]
    )
    assert "site allele_zero" in (message := refusal(three_sites)) and "line was deleted" in message


def test_a_site_on_the_other_strand_is_refused(three_sites):
    people = People("unsplit", 2)
    write(three_sites / "sites/unsplit", people, map(flipped, people.calls()))
    assert "site unsplit" in (message := refusal(three_sites)) and "other strand" in message


def test_a_site_on_another_build_is_refused_although_it_is_in_the_union(three_sites):
    people = People("unsplit", 2)
    write(
        three_sites / "sites/unsplit",
        people,
        [r.where(position=r.position + 17) for r in people.calls()],
    )
    (three_sites / "variants.tsv").unlink()
    assert "site unsplit" in (message := refusal(three_sites)) and "genome build" in message


def test_alleles_that_differ_only_in_case_are_told_apart(tmp_path):
    """`plink --simulate` names the alleles D and d."""
    data, expected = write_sites(tmp_path, fault=False, names=["unsplit", "excluded", "duplicates"])
    write_list(data, [(*VARIANTS[0][:2], "D", "d"), *VARIANTS[1:]])
    for seed, name in enumerate(["unsplit", "excluded", "duplicates"]):
        people = People(name, seed)
        dosages = people.dosages()
        first = dosages.pop(VARIANTS[0])
        dosages = without(dosages, needs_ref)
        alleles, held = (("d", "D"), 2 - first) if seed == 1 else (("D", "d"), first)
        write(
            data / "sites" / name,
            people,
            people.records_of({(*VARIANTS[0][:2], *alleles): held, **dosages}),
        )
        declare(data / "sites" / name, strand="forward", sex="sex.tsv")
        people.write_expected(
            expected / "sites" / name, {(*VARIANTS[0][:2], "D", "d"): first, **dosages}
        )
    shutil.copy(data / "variants.tsv", expected)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        compare(Data(expected), SCAN, cluster.scan(*SCAN.arguments()), jobs=1).require()
        assert warnings_of(cluster) == []


def test_imputation_does_not_give_a_listed_indel_the_dosages_of_its_mirror(tmp_path):
    data = tmp_path / "data"
    cofit("synth", "--out", data, "--arrays", "--sites", 3, "--people", 600, "--variants", 1500)
    panel = pd.read_table(data / "panel/haplotypes.vcf.gz", comment="#", header=None, dtype=str)
    rows = panel[[0, 1, 3, 4]].values.tolist()
    # The most common variant becomes an insertion in the panel, unless an array has it.
    typed = pd.concat(
        pd.read_table(array, comment="#", header=None, usecols=[1], dtype=str)[1]
        for array in data.glob("sites/*/array.vcf.gz")
    )
    heterozygous = (panel.iloc[:, 9:] == "0|1").sum(axis=1)
    chosen = heterozygous[~panel[1].isin(typed)].idxmax()
    panel.loc[chosen, [3, 4]] = ["C", "CCCT"]
    path = data / "panel/haplotypes.vcf.gz"
    header = [line for line in gzip.open(path, "rt") if line.startswith("#")]
    text = "".join(header) + panel.to_csv(sep="\t", header=False, index=False)
    path.write_bytes(gzip.compress(text.encode()))
    for alleles, status in [(["C", "CCCT"], "OK"), (["CCCT", "C"], "WITHHELD")]:
        rows[chosen][2:] = alleles
        write_list(data, rows)
        with Cluster(data, tmp_path / status, NO_ADMISSION) as cluster:
            results = pd.read_table(cluster.scan("--pheno", "height"), index_col="ID")
        assert results.STATUS[f"v{chosen}"] == status
