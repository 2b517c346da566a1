"""Commands whose memory grows too fast with the variant list."""

import shutil
import subprocess
import sys

from e2e.cluster import COFIT, synth
from e2e.settings import settings_of

from .marker import known_issue, require
from .support import HEIGHT, WORKER, finish

VARIANTS = 400_000
# A list of 50 million variants should need at most 2 GB.
MAX_BYTES_PER_VARIANT = 40
# A child's peak starts at its parent's size, so the parent is a small process.
LAUNCHER = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], stdout=sys.stderr, check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""


def peak_bytes(*words):
    command = [sys.executable, "-c", LAUNCHER, COFIT, *words]
    return 1024 * int(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def cohorts(folder, variants):
    return synth(folder, sites=3, people=150, variants=variants, format="bed")


@known_issue("An import keeps several copies of a locator for each record.")
def test_an_import_needs_few_bytes_for_each_variant(start, tmp_path):
    peaks = []
    for variants in (VARIANTS // 2, VARIANTS):
        cluster = start(cohorts(tmp_path / f"data{variants}", variants))
        cluster.down()
        shutil.rmtree(settings_of(cluster.config(WORKER))["store"])
        peaks.append(peak_bytes("import", "--gateway", cluster.config("site01-gateway")))
        shutil.rmtree(cluster.state)
    growth = (peaks[1] - peaks[0]) / (VARIANTS // 2)
    require(growth <= MAX_BYTES_PER_VARIANT, f"each variant takes {growth:.0f} bytes")


@known_issue("`verify --online` holds the whole table.")
def test_an_online_verification_needs_no_more_memory_than_one_by_the_sidecar(start, tmp_path):
    cluster = start(cohorts(tmp_path / "data", VARIANTS))
    words = ["verify", cluster.results(finish(cluster, *HEIGHT)), "--profile", cluster.profile]
    growth = (peak_bytes(*words, "--online") - peak_bytes(*words)) / VARIANTS
    require(growth <= MAX_BYTES_PER_VARIANT / 4, f"each variant takes {growth:.0f} more bytes")
