"""Known issues with the limits on memory."""

import numpy as np
import pandas as pd
from e2e.cluster import NO_ADMISSION, Cluster, synth, until
from e2e.test_memory_limits import audit_log, limit, peak_mb

from .marker import known_issue, require

GATEWAY, LIMIT_MB = "site01-gateway", 800


@known_issue("a Cox model's null fit holds an indicator for each level, which no budget counts")
def test_cox_null_fits_with_many_levels_stay_within_a_gateways_memory(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=60_000, variants=4)
    random, traits = np.random.default_rng(1), [f"trait{index}" for index in range(32)]
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t", dtype=str, keep_default_na=False)
        table["batch"] = np.arange(len(table)) % (100 if "site01" in path.parts else 3)
        table["time"] = random.integers(1, 10, len(table))
        table[traits] = random.integers(2, size=(len(table), len(traits)))
        table.to_csv(path, sep="\t", index=False)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        limit(cluster, GATEWAY, LIMIT_MB)
        model = ["--model", "cox", "--time", "time", "--site-cat-covar", "batch"]
        cluster.run("scan", "submit", "--pheno", *traits, *model)
        is_within = lambda: peak_mb(cluster, GATEWAY) < LIMIT_MB
        plans = lambda: audit_log(cluster, GATEWAY).count("verdict on")
        until(lambda: plans() == len(traits) or not is_within(), "the plans", interval_s=0.5)
        require(is_within(), "the gateway exceeds its limit")
