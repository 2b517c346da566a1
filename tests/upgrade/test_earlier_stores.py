"""The doctor names a store of release 0.1.0 that differs from what its files give now."""

from e2e.cluster import cofit
from e2e.faulty_arrays import Population, sparser_cases, write_vcf

from .fixture import RELEASES, restore, set_input_times


def test_the_doctor_finds_a_misread_store_and_an_import_mends_it(tmp_path):
    cluster = restore(RELEASES / "0.1.0", tmp_path, trusted=False)
    settings = cluster.config("a-gateway")

    def findings():
        return cluster.run("doctor", settings, check=False).stdout

    assert "an earlier release imported it; its files read the same" in findings()

    # The fixture's inputs were all read rightly. Changing the last variant on X, with the file's
    # size and time kept, leaves a store that looks current and holds other dosages.
    bed = cluster.data / "sites/a/genotypes.bed"
    bed.write_bytes(bed.read_bytes()[:-30] + b"\xaa" * 30)
    set_input_times(tmp_path)
    assert "misread dosages on chromosome X" in findings()

    assert "variants matched" in cluster.run("import", "--gateway", settings).stdout
    assert "an earlier release" not in findings()


def test_the_doctor_checks_the_array_of_a_store_that_was_imputed(tmp_path):
    # The fixture has no array site. Its store of 0.1.0 is given a model and an array instead.
    cluster, population = restore(RELEASES / "0.1.0", tmp_path, trusted=False), Population()
    settings, array, panel = cluster.config("a-gateway"), tmp_path / "array.vcf", tmp_path / "panel"
    population.write_panel(panel)
    model = cluster.state / "state/a-gateway/store/panel-model"
    cofit("panel", "build", "haplotypes.vcf", "--map", "genetic.map", "--out", model, cwd=panel)
    table = f'file = "{array}"\nvariants = "{cluster.state}/variants.tsv"\naddress = "127.0.0.1:1"'
    table += f'\nsex = "{tmp_path}/sexes.txt"'
    settings.write_text(f"{settings.read_text().split('[genotypes]')[0]}[imputation]\n{table}\n")

    def findings(records):
        write_vcf(array, records)
        return cluster.run("doctor", settings, check=False).stdout

    assert "imputed it; no marker that it used is now left out" in findings(population.array(1))
    assert "markers that the checks now leave out" in findings(sparser_cases(population.array(1)))
