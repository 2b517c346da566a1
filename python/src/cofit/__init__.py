"""Runs genome-wide association scans on a cofit consortium, by driving the `cofit` program.

import cofit

consortium = cofit.connect("analyst.toml")
scan = consortium.submit("disease", covar=["age"], site_intercepts=True, request_key="disease-1")
scan.wait()
results = scan.to_pandas()
"""

from ._consortium import Consortium, connect
from ._program import CofitError, CofitWarning
from ._records import ScanStatus, Trait
from ._scan import Scan, ScanNotComplete
from ._study import Study, StudyNotComplete

__all__ = [
    "CofitError",
    "CofitWarning",
    "Consortium",
    "Scan",
    "ScanNotComplete",
    "ScanStatus",
    "Study",
    "StudyNotComplete",
    "Trait",
    "connect",
]
