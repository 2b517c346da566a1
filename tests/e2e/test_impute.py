"""`cofit panel` and `cofit impute`, against outside tools."""

import json
import re
import subprocess

import lshmm
import numpy as np
import pytest
from cyvcf2 import VCF

from .cluster import cofit


def write_vcf(path, positions, haplotypes):
    names = "\t".join(f"p{person}" for person in range(haplotypes.shape[1] // 2))
    lines = [
        "##fileformat=VCFv4.2",
        f"#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{names}",
    ]
    for position, row in zip(positions, haplotypes):
        calls = "\t".join(f"{a}|{b}" for a, b in row.reshape(-1, 2))
        lines.append(f"1\t{position}\t.\tA\tG\t.\t.\t.\tGT\t{calls}")
    path.write_text("\n".join(lines) + "\n")
    return path


def impute(model, target, out):
    cofit("impute", "--model", model, "--target", target, "--out", out, "--threads", 2)
    return np.array([variant.format("DS")[:, 0] for variant in VCF(out)])


@pytest.mark.filterwarnings("ignore:A scalar mutation probability")
def test_without_pooling_it_is_li_stephens(tmp_path):
    """With a block for each variant and a state for each haplotype, lshmm must agree."""
    rng = np.random.default_rng(1)
    sites, haplotypes, targets = 90, 24, 6
    panel = (rng.random((sites, haplotypes)) < 0.4).astype(np.int8)
    copied = np.repeat(rng.integers(haplotypes, size=(sites // 15, targets)), 15, axis=0)
    truth = np.take_along_axis(panel, copied, axis=1) ^ (rng.random((sites, targets)) < 0.02)
    positions = np.cumsum(rng.integers(5000, 15_000, sites))
    typed = np.arange(sites) % 3 == 1
    (tmp_path / "map").write_text("1 . 0 1\n1 . 10 10000001\n")
    write_vcf(tmp_path / "panel.vcf", positions, panel)
    write_vcf(tmp_path / "array.vcf", positions[typed], truth[typed])
    cofit(*"panel build panel.vcf --map map --out model --min-pool 1".split(), cwd=tmp_path)
    dosages = impute(tmp_path / "model", tmp_path / "array.vcf", tmp_path / "out.vcf.gz")

    per_cm = 1.5 * (5000 / haplotypes) ** (1 / 3)
    jumps = np.concatenate([[0], 1 - (1 - 1e-5) * np.exp(-per_cm * np.diff(positions) / 1e6)])
    expected = []
    for target in truth.T:
        query = np.where(typed, target, lshmm.core.MISSING).astype(np.int8)[None]
        rates = dict(prob_recombination=jumps, prob_mutation=1e-3, scale_mutation_rate=False)
        forward, scale, _ = lshmm.forwards(panel, query, 1, **rates)
        posterior = forward * lshmm.backwards(panel, query, 1, scale, **rates)
        expected.append((posterior * panel).sum(axis=1) / posterior.sum(axis=1))
    expected = np.add(expected[0::2], expected[1::2]).T
    assert np.mean(np.abs(expected - np.round(expected))[~typed] > 0.05) > 0.2
    # Dosages are written in thousandths.
    assert np.abs(dosages - expected)[~typed].max() < 7e-4


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """A model, an array, and the dosages that they give."""
    folder = tmp_path_factory.mktemp("impute")
    cofit("synth", "--out", folder, "--arrays", "--sites", 1, "--people", 400, "--variants", 3000)
    model, array = folder / "model", folder / "sites/site01/array.vcf.gz"
    panel = folder / "panel"
    haplotypes, genetic_map = panel / "haplotypes.vcf.gz", panel / "genetic.map"
    cofit("panel", "build", haplotypes, "--map", genetic_map, "--out", model)
    return model, array, impute(model, array, folder / "out.vcf.gz")


@pytest.mark.parametrize("name", ["array.vcf", "the site's array.vcf"])
def test_the_command_offered_for_unphased_input_works(site, tmp_path, name):
    model, array, expected = site
    text = subprocess.run(["bcftools", "view", array], capture_output=True, check=True).stdout
    unphased = tmp_path / name
    unphased.write_bytes(text.replace(b"1|0", b"0|1").replace(b"|", b"/"))
    out = tmp_path / "out.vcf.gz"
    refusal = cofit("impute", "--model", model, "--target", unphased, "--out", out, check=False)
    assert refusal.returncode != 0 and "unphased" in refusal.stderr and not out.exists()

    subprocess.run(refusal.stderr.splitlines()[-1], shell=True, check=True, capture_output=True)
    dosages = impute(model, re.search("and use (.*), which", refusal.stderr)[1], out)
    assert np.corrcoef(dosages.ravel(), expected.ravel())[0, 1] > 0.98


@pytest.mark.parametrize("command", ["impute", "panel build", "variants list", "variants union"])
def test_a_command_does_not_replace_its_input(site, tmp_path, command):
    model, array, _ = site
    panel = model.parent / "panel"
    before = (panel / "haplotypes.vcf.gz" if command == "panel build" else array).read_bytes()
    (given := tmp_path / "given.vcf.gz").write_bytes(before)
    options = {
        "impute": ["--model", model, "--target"],
        "panel build": ["--map", panel / "genetic.map"],
        "variants list": [],
        "variants union": [],
    }
    out = tmp_path / ".." / tmp_path.name / given.name
    done = cofit(*command.split(), *options[command], given, "--out", out, check=False)
    assert given.read_bytes() == before
    assert done.returncode == 1 and "also an input" in done.stderr


def test_bcf_gives_the_same_model_and_dosages(site, tmp_path):
    model, array, expected = site
    panel = model.parent / "panel"
    for source, name in (panel / "haplotypes.vcf.gz", "panel.bcf"), (array, "array.bcf"):
        subprocess.run(["bcftools", "view", "-Ob", "-o", tmp_path / name, source], check=True)
    build = ("panel", "build", tmp_path / "panel.bcf", "--map", panel / "genetic.map")
    built = json.loads(cofit(*build, "--out", tmp_path / "model", "--json").stdout)
    audit = json.loads(cofit("panel", "audit", model, "--json").stdout)
    assert built["model"] == audit["model"]
    assert all(audit[part]["fewest_people"] >= 5 for part in ("states", "edges", "allele_counts"))
    assert (impute(model, tmp_path / "array.bcf", tmp_path / "out.vcf.gz") == expected).all()
    subprocess.run(["tabix", tmp_path / "out.vcf.gz"], check=True)

    second = cofit(*build, "--out", tmp_path / "other", "--min-pool", 6, check=False)
    assert "--allow-second-release" in second.stderr and not (tmp_path / "other").exists()
