"""A request key of 0.2.0 gives its scan only while the command can be compared with it."""

import lzma

from .fixture import fixed_port_of, restore
from .test_repeated_variant import KEYED, LEDGER, RELEASE


def test_a_key_without_recorded_options_stops_after_a_new_freeze(tmp_path):
    words = (*KEYED, "--firth", "fallback", "--chr", "2-3")
    with fixed_port_of(RELEASE):
        cluster = restore(RELEASE, tmp_path)
        (cluster.state / "ledger/ledger.sqlite-wal").unlink()
        (cluster.state / "ledger/ledger.sqlite").write_bytes(lzma.decompress(LEDGER.read_bytes()))
        with cluster:
            cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
            done = cluster.run("scan", "submit", *words, check=False)
    assert done.returncode != 0 and "does not record how its variants" in done.stderr
