"""The doctor names a store of release 0.1.0 that differs from what its files give now."""

from .fixture import RELEASES, restore, set_input_times


def test_the_doctor_finds_a_misread_store_and_an_import_mends_it(tmp_path):
    cluster = restore(RELEASES / "0.1.0", tmp_path)
    settings = cluster.config("a-gateway")

    def findings():
        return cluster.run("doctor", settings, check=False).stdout

    assert "an earlier release imported it; a sample of its chunks reads the same" in findings()

    # The fixture's inputs were all read rightly. Changing the last variant on X, with the file's
    # size and time kept, leaves a store that looks current and holds other dosages.
    bed = cluster.data / "sites/a/genotypes.bed"
    bed.write_bytes(bed.read_bytes()[:-30] + b"\xaa" * 30)
    set_input_times(tmp_path)
    assert "misread dosages on or next to chromosome X" in findings()

    assert "variants matched" in cluster.run("import", "--gateway", settings).stdout
    assert "an earlier release" not in findings()
