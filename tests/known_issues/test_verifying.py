"""`verify` rejects a file that says anything false about its values."""

import shutil
import struct
import subprocess

from e2e.consumers import programs
from e2e.test_standalone_exports import sidecar

from .marker import known_issue, require
from .support import HEIGHT, finish

REWRITE = """
import sys, pyarrow.parquet as parquet
parquet.write_table(parquet.read_table(sys.argv[1]), sys.argv[2], write_page_index=False)
"""


@known_issue("the statistics in a Parquet page's header are not compared with its values")
def test_false_statistics_in_a_page_header_are_rejected(start, tmp_path):
    cluster, copy = start(), tmp_path / "copy.parquet"
    scan = finish(cluster, *HEIGHT)
    tsv, parquet = (cluster.results(scan, tmp_path / name) for name in ("a.tsv", "a.parquet"))
    subprocess.run([programs("analyst") / "python", "-c", REWRITE, parquet, copy], check=True)
    shutil.copy(sidecar(parquet), sidecar(copy))
    cluster.run("verify", copy)

    # The pages are compressed, and their headers give each bound after its length.
    positions = [int(line.split("\t")[1]) for line in tsv.read_text().splitlines()[1:]]
    true, false = (b"\x18\x08" + struct.pack("<q", end(positions)) for end in (max, min))
    data = copy.read_bytes()
    assert data.index(true) < len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    copy.write_bytes(data.replace(true, false, 1))
    require(cluster.run("verify", copy, check=False).returncode != 0, "the file verifies")
