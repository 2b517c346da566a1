"""A score shows no more of a variant than its row would."""

import re
from collections.abc import Iterator

import numpy as np
import pandas as pd
import pytest
from known_issues.study import Study, snps, variant_id
from oracle import Variant

from .cluster import Cluster
from .test_scores import COLUMNS, prepare, write_public

VARIANTS = snps(90)
# In the group 1, these have twelve carriers each, one carrier of all, and most of theirs at one site.
RARE, LINKED, FOUNDER = VARIANTS[:10], VARIANTS[10:20], VARIANTS[20]
# Two sites lack the first of these, and nine and one people lack a call of the next two.
PARTLY_HELD, UNCALLED, COMMON = VARIANTS[21], VARIANTS[22:24], VARIANTS[25:]
ONE_SITE = VARIANTS[24]
SCORES = {
    "ONE": COMMON[:1],
    "NINE": COMMON[1:10],
    "WIDE": COMMON,
    "ONE_RARE": RARE[:1] + COMMON[:20],
    "NINE_RARE": RARE[:9] + COMMON[20:40],
    "TEN_RARE": RARE[:10] + COMMON[40:60],
    "LINKED": LINKED + COMMON[3:23],
    "ONE_SITE": [*LINKED, ONE_SITE, *COMMON[25:45]],
    "NINE_UNCALLED": UNCALLED[:1] + COMMON[30:50],
    "TEN_UNCALLED": UNCALLED + COMMON[45:65],
    "FOUNDER": [FOUNDER, *COMMON[5:25]],
    "PARTLY_HELD": [PARTLY_HELD, *COMMON[10:30]],
}


def register(cluster: Cluster, scores: dict[str, list[Variant]]) -> None:
    """Gives each variant a weight of one."""
    cluster.wait(cluster.submit("--pheno", "y", "--name", "base"))
    (folder := cluster.data / "scores").mkdir()
    for name, variants in scores.items():
        rows = [(it.chromosome, it.position, it.alt, it.ref, 1) for it in variants]
        public = write_public(
            cluster.state.parent / "public.txt", pd.DataFrame(rows, columns=COLUMNS)
        )
        assert prepare(cluster, public, folder / f"{name}.weights")["kept"] == len(variants)
    cluster.up()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("score-rules")
    study = Study(folder, VARIANTS, sites=6, people=600)
    study.table["group"] = np.arange(len(study.home)) % 2
    inside = (study.table.group == 1).to_numpy()
    for number, variant in enumerate(RARE):
        study.dosages[variant][inside] = 0
        study.dosages[variant][np.flatnonzero(inside)[number::150]] = 1
    for variant in LINKED:
        study.dosages[variant][inside] = 0
        study.dosages[variant][1001] = 1
    study.dosages[ONE_SITE][inside & ~study.at("c")] = 0
    study.dosages[UNCALLED[0]][0:2700:300] = study.dosages[UNCALLED[1]][17] = np.nan
    study.dosages[FOUNDER][inside & ~study.at("a")] = 0
    study.dosages[FOUNDER][np.flatnonzero(inside)[300::40]] = 1
    study.dosages[FOUNDER][inside & study.at("a")] = 2 * study.random.integers(0, 2, 300)
    study.dosages[FOUNDER][inside & study.at("ef")] = 0
    study.dosages[PARTLY_HELD][study.at("ef")] = np.nan
    # Among those who hold that variant, one person lacks this trait.
    study.table["z"] = study.normal()
    study.table.loc[[5, *range(2400, 2410), *range(3000, 3010)], "z"] = np.nan
    with Cluster(study.write(), folder / "state") as cluster:
        register(cluster, SCORES)
        yield cluster


def verdict(cluster: Cluster, options: str) -> str:
    words = options.split() + ([] if "--pheno" in options else ["--pheno", "y"])
    status = cluster.outcome(cluster.submit(*words, "--site-intercepts"))
    return f"{status['state']}: {status['reason']}"


@pytest.mark.parametrize(
    "options, cause",
    [
        ("--no-variants --covar ONE*ONE", "cannot be part of ONE*ONE"),
        ("--no-variants --covar WIDE^2", "cannot be part of WIDE^2"),
        ("--no-variants --covar group*WIDE", "cannot be part of group*WIDE"),
        ("--no-variants --covar rint(WIDE)^2", "cannot be part of rint(WIDE)^2"),
        ("--no-variants --pheno log(WIDE)", "cannot be part of log(WIDE)"),
        ("--no-variants --covar log(WIDE)", "cannot be part of log(WIDE)"),
        ("--no-variants --site-covar log(WIDE)", "cannot be part of log(WIDE)"),
        ("--no-variants --covar rint(NINE)", "has under 10 variants"),
        ("--no-variants --cat-covar decile(ONE)", "has under 10 variants"),
        ("--pheno ONE --rint-residuals", "has under 10 variants"),
        ("--no-variants --site-covar ONE", "over a tenth of its variance"),
        ("--covar NINE", "over a tenth of its variance"),
        ("--pheno ONE", "over a tenth of its variance"),
        ("--covar WIDE,TEN_RARE", "with another score"),
        (f"--covar WIDE --condition {variant_id(COMMON[0])}", "cannot go with --condition"),
    ],
)
def test_a_score_is_no_other_coding_or_condition(
    cluster: Cluster, options: str, cause: str
) -> None:
    found = verdict(cluster, options)
    assert found.startswith("refused") and cause in found


@pytest.mark.parametrize(
    "options", ["--no-variants --covar ONE", "--no-variants --covar NINE,WIDE"]
)
def test_any_score_can_be_a_plain_covariate_of_a_fit(cluster: Cluster, options: str) -> None:
    assert verdict(cluster, options).startswith("complete")


@pytest.mark.parametrize(
    "score, people, count",
    [
        ("WIDE", "--pheno y --stratum group=1", 0),
        ("ONE_RARE", "--pheno y", 0),
        ("ONE_RARE", "--pheno y --stratum group=1", 1),
        ("NINE_RARE", "--pheno y --stratum group=1", 9),
        ("TEN_RARE", "--pheno y --stratum group=1", 10),
        ("FOUNDER", "--pheno y --stratum group=1", 1),
        ("PARTLY_HELD", "--pheno z", 1),
    ],
)
def test_a_fit_is_refused_if_a_scan_withholds_one_to_nine_variants(
    cluster: Cluster, score: str, people: str, count: int
) -> None:
    found = verdict(cluster, f"{people} --no-variants --covar {score}")
    rows = pd.read_csv(cluster.scan(*people.split(), "--site-intercepts"), sep="\t").set_index("ID")
    assert (rows.STATUS[map(variant_id, SCORES[score])] == "WITHHELD").sum() == count
    if 0 < count < 10:
        assert found.startswith("refused") and f"withhold {count} of the variants" in found
    else:
        assert found.startswith("complete")


def test_the_rule_holds_for_a_scan_and_for_a_score_as_the_trait(cluster: Cluster) -> None:
    for options in "--covar ONE_RARE", "--pheno ONE_RARE --covar age --no-variants":
        assert "withhold 1 of the variants" in verdict(cluster, f"{options} --stratum group=1")


@pytest.mark.parametrize(
    "options, expected",
    [
        ("--covar LINKED --stratum group=1", "refused: .* variants with under ten carriers"),
        ("--covar ONE_SITE --stratum group=1", "refused: .* ten carriers at three sites"),
        ("--covar NINE_UNCALLED", "refused: under ten of these people lack a call"),
        ("--covar TEN_UNCALLED", "complete"),
    ],
)
def test_the_rows_leave_nobody_or_ten_people_of_a_score(
    cluster: Cluster, options: str, expected: str
) -> None:
    assert re.match(expected, verdict(cluster, f"{options} --no-variants"))
