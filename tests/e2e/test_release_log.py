"""The custodian's record of releases."""

import gzip

from .cluster import cofit, flags
from .test_array_sites import synth_arrays


def test_a_region_is_not_released_again_under_other_sample_names(tmp_path):
    panel = synth_arrays(tmp_path / "data", sites=3, people=900, variants=1500) / "panel"
    options = flags(map=panel / "genetic.map", threads=1) + ["--release-log", tmp_path / "releases"]
    cofit("panel", "build", panel / "haplotypes.vcf.gz", "--out", tmp_path / "first", *options)
    lines = gzip.decompress((panel / "haplotypes.vcf.gz").read_bytes()).decode().splitlines()
    meta = [line for line in lines if line.startswith("##")]
    header, *records = (line.split("\t") for line in lines[len(meta) :])
    header[9:] = [f"renamed{k}" for k in range(len(header) - 9)]
    region = ["\t".join(columns[:-1]) for columns in [header, *records[:50]]]
    (panel / "second.vcf").write_text("\n".join([*meta, *region, ""]))
    second = ["panel", "build", panel / "second.vcf", "--out", tmp_path / "second", *options]
    refused = cofit(*second, check=False)
    assert refused.returncode and "to rule out an overlap" in refused.stderr
    assert not (tmp_path / "second").exists()
    cofit(*second, "--allow-second-release")
