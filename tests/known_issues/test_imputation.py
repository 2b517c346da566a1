"""Sites that impute from arrays, and the custodian's panel."""

from dataclasses import replace

import numpy as np
import pytest
from e2e.faulty_arrays import edited
from e2e.test_faulty_arrays import Imputation

from .marker import known_issue, require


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
