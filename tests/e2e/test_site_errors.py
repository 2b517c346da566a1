"""An error at one site is named in the notices when `scan wait` returns, and clean data pass."""

import json
import re
import shutil
import signal
import subprocess

import numpy as np
import pandas as pd
import pytest

from .cluster import NO_ADMISSION, Cluster, Failed, cofit, synth
from .cohorts import (
    declare,
    european_genomes,
    liver_cohort,
    read_phenotypes,
    split_into_sites,
    write_phenotypes,
)

# The second site is wholly of a distant ancestry, and the third is admixed.
DIVERSE = ["--preset", "diverse", "--sites", 6, "--people", 24_000, "--variants", 1500, "--seed", 2]
MODEL = ["--covar", "age,sex,PC1-PC4", "--site-intercepts"]
WITHOUT_TRENDS = ["--covar", "PC1-PC4", "--site-intercepts"]


def diverse(out, *errors, options=()):
    planted = [word for error in errors for word in ("--site-error", error)]
    cofit("synth", "--out", out, *DIVERSE, *planted, *options)
    return out


def remove_trends(data, trait):
    """Leaves only a trait and the PCs, since its trend with age or sex would stop a scan before any row."""
    for site in (data / "sites").iterdir():
        write_phenotypes(site, read_phenotypes(site).filter(regex=rf"^(FID|IID|PC\d+|{trait})$"))
    return data


def notices(cluster, *arguments):
    scan_id = cluster.submit(*arguments)
    cluster.wait(scan_id)
    return cluster.scan_status(scan_id)["notices"]


def verdicts(cluster, *arguments):
    """The notices about each site. The checks must have been made."""
    found = {}
    for notice in notices(cluster, *arguments):
        assert "could not be compared" not in notice
        if named := re.fullmatch(r"site (\w+)\W+(.*)", notice):
            found.setdefault(named[1], []).append(named[2])
    return found


def assert_only(found, expected):
    """Each site of `expected` has one verdict, with those words, and no other site has any."""
    assert found.keys() == expected.keys(), found
    for site, words in expected.items():
        assert len(found[site]) == 1 and words in found[site][0], found[site]


def own_report(cluster, site):
    out = cluster.state / f"{site}.html"
    done = cofit("qc", "--gateway", cluster.config(f"{site}-gateway"), "--out", out, "--json")
    return [warning["check"] for warning in json.loads(done.stdout)["warnings"]], out.read_text()


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    folder = tmp_path_factory.mktemp("clean")
    shutil.copytree(diverse(folder / "data"), folder / "original")
    with Cluster(folder / "data", folder / "state", NO_ADMISSION) as cluster:
        yield cluster


@pytest.fixture
def clean(shared):
    """A cluster of clean data, whose phenotype files a test may change."""
    yield shared
    copy_phenotypes(shared.data.parent / "original", shared.data)


def copy_phenotypes(source, data):
    for path in source.glob("sites/*/phenotypes.tsv"):
        shutil.copy(path, data / path.relative_to(source))


def standardise(cluster, negated_at):
    """Makes `height` a z-score, whose values alone cannot show a wrong sign."""
    for site in (cluster.data / "sites").iterdir():
        table = read_phenotypes(site)
        height = (table["height"] - table["height"].mean()) / table["height"].std()
        write_phenotypes(site, table.assign(height=-height if site.name == negated_at else height))
    remove_trends(cluster.data, "height")


@pytest.mark.parametrize("trait", ["height", "disease", "rare_disease", "common17", "null_trait"])
@pytest.mark.parametrize("model", [MODEL, []], ids=["adjusted", "unadjusted"])
def test_distant_ancestries_raise_no_alarm(clean, trait, model):
    assert verdicts(clean, "--pheno", trait, *model) == {}


@pytest.mark.parametrize("cohort", [european_genomes, liver_cohort])
def test_real_genotypes_raise_no_alarm(cohort, tmp_path):
    data = split_into_sites(cohort(tmp_path), tmp_path / "data", 4000)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        for trait in ("level", "high"):
            assert verdicts(cluster, "--pheno", trait, "--covar", "age,sex") == {}


@pytest.mark.parametrize(
    "error, trait, words",
    [
        # With half of the people cases, only the effects at the hits show it.
        ("site02:trait-sign", "common17", "cases and controls exchanged"),
        ("site02:shuffled-ids", "height", "different people"),
    ],
)
def test_an_error_in_the_phenotypes_names_its_site(clean, tmp_path, error, trait, words):
    copy_phenotypes(diverse(tmp_path, error, options=["--no-genotypes"]), clean.data)
    remove_trends(clean.data, trait)
    site = error.split(":")[0]
    found = verdicts(clean, "--pheno", trait, *WITHOUT_TRENDS)
    assert_only(found, {site: words})
    assert found[site][0] in clean.log(f"{site}-gateway")


@pytest.mark.parametrize(
    "error, trait, words",
    [
        ("site03:trait-sign", "height", "another range"),
        ("site01:trait-sign", "height", "another range"),
        ("site06:trait-sign", "disease", "cases and controls exchanged"),
        ("site05:trait-unit", "height", "another unit"),
        ("site01:trait-unit", "height", "another unit"),
    ],
)
def test_an_error_that_the_values_show_stops_the_scan(clean, tmp_path, error, trait, words):
    copy_phenotypes(diverse(tmp_path, error, options=["--no-genotypes"]), clean.data)
    assert_stops(clean, ["--pheno", trait, *MODEL], error.split(":")[0], words)


def assert_stops(cluster, arguments, site, words):
    status = cluster.outcome(cluster.submit(*arguments))
    assert (status["state"], status["published"]) == ("failed", 0), status
    assert words in status["reason"] and f" at site {site}. " in status["reason"]
    assert ";" not in status["reason"]


def test_a_trait_with_minus_nine_fails_and_names_its_site(clean, tmp_path):
    copy_phenotypes(diverse(tmp_path, "site04:minus-nine", options=["--no-genotypes"]), clean.data)
    status = clean.outcome(clean.submit("--pheno", "height", *MODEL))
    assert status["state"] == "failed", status
    assert "site04" in status["reason"] and "`height CODE=NA`" in status["reason"]


def test_a_unit_a_thousand_times_too_small_blames_no_other_site(clean):
    site = clean.data / "sites/site06"
    write_phenotypes(site, read_phenotypes(site).eval("height = height * 1000"))
    assert_stops(clean, ["--pheno", "height", *MODEL], "site06", "another unit")
    assert verdicts(clean, "--pheno", "rint(height)", *MODEL) == {}


def test_no_verdict_rests_on_variants_that_the_analyst_chose(clean):
    standardise(clean, negated_at="site03")
    assert verdicts(clean, "--pheno", "height", *WITHOUT_TRENDS, "--chr", "1-21") == {}
    assert_only(verdicts(clean, "--pheno", "height", *WITHOUT_TRENDS), {"site03": "wrong sign"})
    assert "trait sign" in own_report(clean, "site03")[0]


def test_a_site_with_most_of_the_people_is_outvoted(tmp_path):
    data = synth(tmp_path / "data", sites=6, people=60_000, variants=400)
    for site in ("site02", "site03", "site04"):
        shutil.rmtree(data / "sites" / site)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        standardise(cluster, negated_at="site01")
        assert_only(
            verdicts(cluster, "--pheno", "height", *WITHOUT_TRENDS), {"site01": "wrong sign"}
        )


def test_a_site_that_restarted_during_the_scan_is_still_checked(tmp_path):
    data = synth(tmp_path / "data", sites=4, people=20_000, variants=12_000)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        standardise(cluster, negated_at="site03")
        cluster.signal("site03-gateway", signal.SIGSTOP)
        scan_id = cluster.submit("--pheno", "height", *WITHOUT_TRENDS)
        cluster.hold_midway(scan_id, "site03-gateway")
        cluster.kill("site03-gateway")
        cluster.start("site03-gateway")
        assert "site site03: its trait height" in cluster.wait(scan_id).stderr
        out = tmp_path / "report.html"
        cluster.run("scan", "report", scan_id, "--out", out, "--accept-doubted", scan_id)
        assert "site site03: its trait height" in out.read_text()


def test_a_check_that_cannot_be_made_does_not_hold_the_scan_up(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=3000, variants=2000, seed=1)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        # Only an import on one thread stores the chunks in the order of the chromosomes.
        cluster.down()
        folder = cluster.state / "state/site02-gateway/store"
        shutil.rmtree(folder)
        # The survey that the freeze took is lost too, so the checks must take it again.
        (folder.parent / "quality").unlink()
        cofit("import", "--gateway", cluster.config("site02-gateway"), "--threads", 1)
        cluster.up()
        # The end of the store is lost for good. The scan does not read it, but the checks do.
        (data / "sites/site02/genotypes.pgen").unlink()
        (store,) = folder.glob("chunks.*")
        with store.open("r+b") as file:
            file.seek(store.stat().st_size * 3 // 4)
            file.write(b"\xff" * (store.stat().st_size // 8))
        found = notices(cluster, "--pheno", "height", "--chr", "1", "--site-timeout", "10s")
        assert any("could not be compared" in notice for notice in found)


GENOTYPE_ERRORS = {
    "site03": ("minor-as-alt", "seem to count the other allele"),
    "site04": ("missing-calls", "missing calls"),
    "site05": ("lost-heterozygotes", "Hardy-Weinberg"),
}


def test_errors_in_the_genotypes_name_their_sites(tmp_path):
    errors = [f"{site}:{error}" for site, (error, _) in GENOTYPE_ERRORS.items()]
    data = diverse(tmp_path / "data", *errors, "site06:joined-ids")
    joined = data / "sites/site06"
    table = read_phenotypes(joined)
    write_phenotypes(joined, pd.concat([table["IID"].rename("FID"), table], axis=1))
    expected = {site: words for site, (_, words) in GENOTYPE_ERRORS.items()}
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        assert own_report(cluster, "site05")[0] == ["Hardy-Weinberg"]
        for scan in [("height", *MODEL), ("disease", "--chr", "3")]:
            found = verdicts(cluster, "--pheno", *scan)
            # The freeze has set most of that site's reversed variants aside. Its secret limits decide
            # whether enough are left for the check of frequencies to name the site too.
            found["site03"] = [it for it in found["site03"] if "one minus the other" not in it]
            assert_only(found, expected)
        checks, page = own_report(cluster, "site03")
        assert set(checks) <= {"allele frequencies"} and page.count("<svg") > 20
        listed = re.findall(r"<td>\w+/\w+</td><td[^>]*>([\d.]+)</td><td[^>]*>([\d.]+)</td>", page)
        # The freeze has left few reversed variants, so the list reaches one that ancestry opposes.
        reversed_ones = [float(here) < 0.5 < float(others) for here, others in listed]
        assert bool(listed) == bool(checks)
        assert reversed_ones.count(False) <= len(listed) // 5
        assert own_report(cluster, "site06")[0] == []


@pytest.mark.parametrize(
    ("error", "cause"), [("build", "genome build"), ("strand", "other strand")]
)
def test_a_site_on_another_build_or_strand_is_stopped(tmp_path, error, cause):
    data = synth(
        tmp_path / "data", sites=3, people=600, variants=200, **{"site-error": f"site02:{error}"}
    )
    with pytest.raises(Failed, match=f"(?s)site02.*{cause}"):
        with Cluster(data, tmp_path / "state", NO_ADMISSION):
            pass


def write_with_x(site, is_male, random):
    """Writes 100 variants on chromosome 1 and on X, where males are haploid."""
    people = [f"p{number}" for number in range(len(is_male))]
    lines = ["##fileformat=VCFv4.2", "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT"]
    lines[-1] += "".join(f"\t{person}" for person in people)
    for chromosome in ("1", "X"):
        for position in range(5_000_000, 5_000_100):
            alleles = zip(random.binomial(1, 0.3, (len(people), 2)), is_male)
            calls = [
                f"{a}" if male and chromosome == "X" else f"{a}/{b}" for (a, b), male in alleles
            ]
            lines.append("\t".join([chromosome, str(position), *".AG...", "GT", *calls]))
    site.mkdir(parents=True)
    with open(site / "genotypes.vcf.gz", "wb") as out:
        subprocess.run(["bgzip"], input="\n".join(lines).encode() + b"\n", stdout=out, check=True)
    return people


def test_sex_is_checked_against_x(tmp_path):
    random, data = np.random.default_rng(1), tmp_path / "data"
    for name in ("right", "right_too", "women", "reversed", "shuffled"):
        is_male = random.random(300) < (0 if name == "women" else 0.5)
        people = write_with_x(data / "sites" / name, is_male, random)
        recorded = {"reversed": ~is_male, "shuffled": random.permutation(is_male)}.get(
            name, is_male
        )
        table = pd.DataFrame({"IID": people, "y": random.normal(size=300), "sex": 2 - recorded})
        write_phenotypes(data / "sites" / name, table)
        declare(data / "sites" / name, sex="ploidy")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        expected = {"shuffled": "different people"}
        assert_only(verdicts(cluster, "--pheno", "y"), expected)
        assert_stops(cluster, ["--pheno", "y", "--stratum", "sex=1"], "reversed", "other way round")
        assert "Male by X" in own_report(cluster, "reversed")[1]
