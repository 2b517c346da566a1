"""Sites that impute from arrays, and the custodian's panel."""

import json
from dataclasses import replace

import numpy as np
import pytest
from e2e.cluster import cofit, flags
from e2e.faulty_arrays import edited
from e2e.settings import settings_of
from e2e.test_array_sites import synth_arrays
from e2e.test_faulty_arrays import Imputation

from .marker import known_issue, require
from .support import amend_charter, disk

PANEL = "panel/haplotypes.vcf.gz"


def arrays(tmp_path, sites=3):
    return synth_arrays(tmp_path / "data", sites=sites, people=300 * sites, variants=1500)


def build(data, out, *words, panel=PANEL, check=True):
    options = flags(map=data / "panel/genetic.map", out=out, threads=1)
    return cofit("panel", "build", data / panel, *options, *words, check=check)


@pytest.mark.parametrize("chromosome", ["20", "X"])
@known_issue("false phase is noticed only if it has one order, and not on X")
def test_shuffled_phase_or_an_unphased_x_is_not_used(tmp_path, chromosome):
    imputation, random = Imputation(tmp_path), np.random.default_rng(1)

    def unphased(record):
        pairs = record.haplotypes.reshape(-1, 2)
        pairs = np.sort(pairs) if chromosome == "X" else random.permuted(pairs, axis=1)
        return replace(record, haplotypes=pairs.ravel())

    array = edited(imputation.clean, unphased, lambda _, r: r.chromosome == chromosome)
    require(imputation.run(array, check=False).returncode, "the false phase is used")


def pin_new_model(cluster):
    """Stops the custodian, replaces its model by one with larger pools, and pins that one."""
    cluster.kill("custodian")
    (model := disk(cluster, "custodian") / "model").unlink()
    settings = settings_of(cluster.config("custodian"))
    options = flags(key=settings["key"], **{"min-pool": 6, "release-log": settings["release_log"]})
    build(cluster.data, model, *options, "--allow-second-release")
    digest = json.loads(cofit("panel", "audit", model, "--json").stdout)["model"]
    amend_charter(cluster, "reimpute", "--site", "site01,site02,site03", "--model", digest)


@known_issue("doctor does not compare the custodian's model with the charter", strict=False)
def test_doctor_fails_for_a_custodian_that_cannot_build_the_pinned_model(start, tmp_path):
    cluster = start(arrays(tmp_path))
    pin_new_model(cluster)
    (disk(cluster, "custodian") / "model").unlink()
    config = cluster.config("custodian")
    assert cofit("custodian", "--config", config, check=False).returncode
    require(cofit("doctor", config, check=False).returncode, "doctor passes")
