import os

from e2e.ports import FOR_LOCAL_UP

os.environ["COFIT_PORTS"] = f"{FOR_LOCAL_UP[0]}-{FOR_LOCAL_UP[-1]}"
