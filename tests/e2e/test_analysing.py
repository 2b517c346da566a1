"""The analyst's guide, command by command, and the conveniences that it relies on."""

import gzip
import io
import json
import os
import re
import subprocess
from pathlib import Path

import pandas as pd
import pytest

from .cluster import COFIT, HANG_TIMEOUT_S, NO_ADMISSION, Cluster, synth

ROOT = Path(__file__).parents[2]


def blocks(page, language="sh"):
    return re.findall(rf"(?ms)^```{language}\n(.*?)^```", (ROOT / "docs" / page).read_text())


def follow(steps, tmp_path):
    script = "".join(steps)
    try:
        done = subprocess.run(
            ["bash", "-euxo", "pipefail", "-c", script],
            cwd=tmp_path,
            env={**os.environ, "PATH": f"{COFIT.parent}:{os.environ['PATH']}"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=2 * HANG_TIMEOUT_S,
        )
    finally:
        Cluster(tmp_path / "data", tmp_path / "trial").close()
    assert done.returncode == 0, done.stdout + done.stderr
    return done


def test_the_guide_ends_in_a_manhattan_plot(tmp_path):
    done = follow(blocks("analysing.md"), tmp_path)
    assert (tmp_path / "manhattan.png").read_bytes().startswith(b"\x89PNG")
    assert gzip.decompress((tmp_path / "disease.tsv.gz").read_bytes()).count(b"\n") == 5001
    assert done.stdout.count("is complete: 5000 of 5000") == 3 and "/#ticket=" in done.stdout


def test_the_worked_example_ends_in_a_papers_tables(tmp_path):
    follow(blocks("studies.md"), tmp_path)
    names = {"disease", "disease-women", "height"}
    deposit = {file.name for file in tmp_path.glob("paper/catalog/*.gz")}
    assert deposit == {f"{name}.tsv.gz" for name in names}
    rows, loci, known = (
        pd.read_csv(tmp_path / file, sep="\t")
        for file in ("results/disease.tsv", "paper/loci.tsv", "known.tsv")
    )
    assert rows.ID[rows.LOG10P.idxmax()] in set(loci.ID)
    assert len(known) == 9 and set(known.NAME) == names
    assert (tmp_path / "paper/figures/disease-qq.png").read_bytes().startswith(b"\x89PNG")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("analysing")
    synth(folder / "data", sites=3, people=600, variants=300)
    with Cluster(folder / "data", folder / "state", NO_ADMISSION) as cluster:
        yield cluster


def test_plinks_spelling_is_the_same_scan(cluster):
    ours = cluster.scan("--pheno", "height", "--covar", "age,PC1,PC2", "--region", "9,10,11")
    plinks = cluster.scan(*"--pheno-name height --covar-name age PC1-PC2 --chr 9-11".split())
    ours, plinks = (pd.read_csv(file, sep="\t") for file in (ours, plinks))
    assert set(ours.CHROM) == {9, 10, 11}
    pd.testing.assert_frame_equal(ours, plinks, rtol=0, atol=1e-6)


def test_one_failure_among_several_scans_is_not_missed(cluster):
    submitted = cluster.run("scan", "submit", "--pheno", "Height,height", "--json")
    misspelt, sound = json.loads(submitted.stdout)["ids"]
    done = cluster.run("scan", "wait", misspelt[:8], sound[:8], check=False)
    assert done.returncode == 1 and "Did you mean height?" in done.stderr
    assert f"{sound} is complete" in done.stdout

    out = cluster.state / "out.tsv"
    done = cluster.run("scan", "results", misspelt, "--out", out, check=False)
    assert done.returncode == 1 and "never ran" in done.stderr and not out.exists()
    assert "lacks rows" not in cluster.run("scan", "results", sound, "--out", out).stderr


def test_the_example_of_fine_mapping_has_the_output_that_it_shows(tmp_path):
    follow(blocks("fine-mapping.md"), tmp_path)
    _, shown = (
        pd.read_csv(io.StringIO(it), sep=r"\s+") for it in blocks("fine-mapping.md", "text")
    )
    found = pd.read_csv(tmp_path / "coloc.tsv", sep="\t")[shown.columns].round(3)
    pd.testing.assert_frame_equal(found, shown)


def test_the_example_of_scores_has_the_output_that_it_shows(tmp_path):
    follow(blocks("scores.md"), tmp_path)
    for name, text in zip(["plain", "score", "causal"], blocks("scores.md", "text"), strict=True):
        shown = pd.read_csv(io.StringIO(text), sep=r"\s+")
        found = pd.read_csv(tmp_path / f"{name}.tsv", sep="\t")[shown.columns]
        pd.testing.assert_frame_equal(found, shown, check_dtype=False, rtol=0.02, atol=0)
