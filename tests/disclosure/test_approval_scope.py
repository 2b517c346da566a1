"""An approval releases only what its approver was shown."""

import pytest
from e2e.cluster import Cluster, Failed
from e2e.test_score_rules import register
from known_issues.study import Study, snps, variant_id

VARIANTS = snps(60)
# Each of these traits has one mistyped value.
TRAITS = ["in_study", "conditioned", "scored", "scanned"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("approval-scope")
    study = Study(folder, VARIANTS, people=300)
    for number, trait in enumerate(TRAITS):
        study.table[trait] = study.normal()
        study.table.loc[number, trait] = 900
    with Cluster(study.write(), folder / "state") as cluster:
        register(cluster, {"FIRST": VARIANTS[:30], "SECOND": VARIANTS[30:]})
        yield cluster


def submit(cluster, trait, *options):
    scan = cluster.submit("--pheno", trait, "--site-intercepts", *options)
    return scan, cluster.outcome(scan)


def is_covered(cluster, trait, *options):
    _, status = submit(cluster, trait, *options)
    assert status["state"] == "complete" or "outlier check" in status["reason"]
    return status["state"] == "complete"


def approve(cluster, trait, *options):
    scan, status = submit(cluster, trait, *options)
    assert "outlier check" in status["reason"]
    cluster.as_approver("scan", "approve", scan, "--reason", "minute 4")
    cluster.wait(scan)


def conditioning(*places):
    return "--no-variants", "--condition", ",".join(variant_id(VARIANTS[it]) for it in places)


def test_a_studys_approval_releases_an_outlier_only_on_request(cluster, tmp_path):
    (plan := tmp_path / "plan.csv").write_text("name,pheno\nmistyped,in_study\n")
    cluster.run("study", "submit", plan, "--name", "paper", "--site-intercepts")
    listing = cluster.as_approver("study", "wait", "paper", check=False).stdout
    assert "could expose under ten people" in listing and "--few-people" in listing
    approval = "study", "approve", "paper", "--reason", "minute 4"
    with pytest.raises(Failed, match="could expose under ten people: mistyped"):
        cluster.as_approver(*approval)
    cluster.as_approver(*approval, "--few-people")
    cluster.run("study", "wait", "paper")


def test_the_approval_of_a_fit_covers_only_its_own_conditioning_variants(cluster):
    approve(cluster, "conditioned", *conditioning(3, 7))
    assert is_covered(cluster, "conditioned", *conditioning(7))
    assert is_covered(cluster, "conditioned", "--no-variants")
    assert not is_covered(cluster, "conditioned", *conditioning(7, 8))


def test_the_approval_of_a_fit_covers_only_its_own_score(cluster):
    approve(cluster, "scored", "--no-variants", "--covar", "FIRST")
    assert is_covered(cluster, "scored", "--no-variants", "--covar", "age,FIRST")
    assert not is_covered(cluster, "scored", "--no-variants", "--covar", "SECOND")
    assert not is_covered(cluster, "scored", *conditioning(3))
    assert not is_covered(cluster, "scored")


def test_the_approval_of_all_rows_covers_the_fits_that_follow(cluster):
    approve(cluster, "scanned")
    assert is_covered(cluster, "scanned", *conditioning(20, 40))
    assert is_covered(cluster, "scanned", "--no-variants", "--covar", "SECOND")
