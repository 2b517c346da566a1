"""Compares two exports of one model whose sites rounded with different secrets or releases."""

import csv

import pytest

SLACK = {
    **dict.fromkeys(["BETA", "SE"], {"abs": 1e-6}),
    # A frequency has six decimals, and the last may be rounded either way.
    "ALT_FREQ": {"abs": 1.5e-6},
    # These follow from the estimates, and magnify their last digit.
    **dict.fromkeys(["Z", "CHISQ", "P", "LOG10P"], {"abs": 1e-4, "rel": 1e-4}),
}


def assert_same_fit(text, other):
    """Requires the estimates to agree to 1e-6, and `other`'s remaining cells to the letter."""
    tables = (csv.DictReader(one.splitlines(), delimiter="\t") for one in (text, other))
    for row, expected in zip(*tables, strict=True):
        for column, cell in expected.items():
            if row[column] != cell:
                assert column in SLACK, (column, row, expected)
                near = pytest.approx(float(cell), **SLACK[column])
                assert float(row[column]) == near, (column, row, expected)
