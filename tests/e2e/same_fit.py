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


def depends_on_fill(row, column):
    """Whether a cell may differ between two definitions of the fill."""
    return row["N_CALLED"] != row["N"] and column in SLACK.keys() - {"ALT_FREQ"}


def assert_same_fit(text, other, has_other_fill=False):
    """Requires the estimates to agree to 1e-6, and `other`'s remaining cells to the letter.

    With `has_other_fill`, the estimates may differ where dosages are missing.
    """
    tables = (csv.DictReader(one.splitlines(), delimiter="\t") for one in (text, other))
    for row, expected in zip(*tables, strict=True):
        for column, cell in expected.items():
            if row[column] != cell and not (has_other_fill and depends_on_fill(expected, column)):
                assert column in SLACK, (column, row, expected)
                near = pytest.approx(float(cell), **SLACK[column])
                assert float(row[column]) == near, (column, row, expected)
