"""A multi-ancestry paper of 78 scans, run on a local cluster. `__main__.py` says what it measures."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))
