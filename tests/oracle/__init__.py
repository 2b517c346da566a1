"""The outside oracle: the pooled fit that cofit must match, sharing no code with it.

`readers` and `data` read a consortium's folder with other people's libraries. `design` pools the
people. `reference` fits with statsmodels and R's brglm2; `fast` does the same in numpy, for sizes
that those cannot reach. `rows` adds the carrier filter, and `comparison` checks a results file.
`options` does the same for strata, conditioning, offsets and the other model options, and
`expressions` for expressions, filters and withdrawals.

    from oracle import Data, Scan, compare
    compare(Data("DATA"), Scan("disease", ["age", "sex"]), "results.tsv").require()

or `python tests/oracle DATA results.tsv --pheno disease --covar age,sex`.
"""

from .comparison import Report, compare, read_results
from .data import Data, Variant
from .design import Design, Scan
from .expressions import Derived
from .options import Model, compare_model
from .rows import expected_rows

__all__ = [
    "Data",
    "Derived",
    "Design",
    "Model",
    "Report",
    "Scan",
    "Variant",
    "compare",
    "compare_model",
    "expected_rows",
    "read_results",
]
