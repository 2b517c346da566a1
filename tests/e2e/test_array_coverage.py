"""A site that imputes loses no variant or typed call unnoticed, and uses no doubtful one."""

import gzip
import re
import shutil
import subprocess
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from cyvcf2 import VCF

from . import faulty_arrays as arrays
from .cluster import NO_ADMISSION, Cluster, Failed, cofit, flags
from .faulty_arrays import PEOPLE, Record, edited, first, write_vcf
from .test_faulty_arrays import SCAN, Imputation, notices_by_site, write_site


@pytest.fixture(scope="module")
def imputation(tmp_path_factory):
    return Imputation(tmp_path_factory.mktemp("arrays"))


def unphased(record, people=first(PEOPLE)):
    pairs = record.haplotypes.reshape(-1, 2).copy()
    pairs[people] = np.sort(pairs[people])
    return replace(record, haplotypes=pairs.ravel())


def test_unphased_calls_that_are_written_as_phased_are_refused(imputation):
    array = edited(imputation.clean, unphased)
    # Exchanging REF and ALT afterwards turns 0|1 into 1|0.
    for faulty in (array, edited(array, Record.swapped, lambda index, _: index % 2)):
        done = imputation.run(faulty, check=False)
        assert done.returncode and "seem to be unphased" in done.stderr and "beagle" in done.stderr


@pytest.mark.parametrize("chromosome, shuffles", [("20", True), ("X", True), ("X", False)])
def test_shuffled_phase_or_an_unphased_x_is_not_used(imputation, chromosome, shuffles):
    random = np.random.default_rng(1)

    def shuffled(record):
        pairs = random.permuted(record.haplotypes.reshape(-1, 2), axis=1)
        return replace(record, haplotypes=pairs.ravel())

    edit = shuffled if shuffles else unphased
    array = edited(imputation.clean, edit, lambda _, r: r.chromosome == chromosome)
    done = imputation.run(array, check=False)
    assert done.returncode and f"seem to be unphased: on chromosome {chromosome}" in done.stderr


def test_an_unphased_batch_is_refused(tmp_path):
    imputation = Imputation(tmp_path)
    on_20 = [record for record in imputation.population.panel if record.chromosome == "20"]
    spread = lambda records: [replace(r, position=3 * r.position) for r in records]
    write_vcf(tmp_path / "panel/wide.vcf", spread(on_20), "other")
    imputation.build(imputation.model, "--release-log", tmp_path / "log", panel="wide.vcf")
    array = spread(record for record in imputation.clean if record.chromosome == "20")
    assert imputation.warnings(array) == []
    done = imputation.run(edited(array, lambda r: unphased(r, first(20))), check=False)
    assert done.returncode and "people all have their alleles in one order" in done.stderr


def test_no_error_names_the_person_of_an_unphased_call(imputation, tmp_path):
    path = write_vcf(tmp_path / "array.vcf", imputation.clean, "id_")
    path.write_text(path.read_text().replace("|", "/"))
    out, genetic_map = tmp_path / "out", imputation.folder / "panel/genetic.map"
    for words in (
        ("impute", *flags(model=imputation.model, target=path, out=out)),
        ("panel", "build", path, *flags(map=genetic_map, out=out)),
    ):
        said = cofit(*words, check=False).stderr
        assert "unphased" in said and not re.search(r"id_\d", said)


def with_second_probes(array, probes):
    """Replaces every tenth record by those that `probes` returns."""
    return [new for k, r in enumerate(array) for new in (probes(r) if k % 10 == 0 else [r])]


@pytest.mark.parametrize("order", [1, -1])
def test_probes_that_contradict_each_other_are_not_used(imputation, order):
    def with_failed_probe(record):
        return [record, replace(record, haplotypes=record.haplotypes[::-1])][::order]

    array = with_second_probes(imputation.clean, with_failed_probe)
    (warning,) = imputation.warnings(array)
    assert "several probes" in warning
    others = with_second_probes(imputation.clean, lambda _: [])
    assert (imputation.dosages(array) == imputation.dosages(others)).all()


def test_probes_that_agree_fill_each_others_missing_calls(imputation):
    def split(record):
        other = record.swapped() if len(record.ref + record.alt) == 2 else record
        return [record.without(first(120)), other.without(~first(200))]

    array = with_second_probes(imputation.clean, split)
    assert imputation.warnings(array) == []
    assert (imputation.dosages(array, "listed") == imputation.dosages(imputation.clean)).all()


def test_typed_calls_at_a_marker_without_alt_are_kept(imputation):
    def is_rare(_, record):
        return len(record.ref + record.alt) == 2 and abs(record.haplotypes.mean() - 0.5) > 0.45

    def monomorphic(record):
        return replace(record, haplotypes=0 * record.haplotypes + round(record.haplotypes.mean()))

    def without_alt(record):
        return replace(record.swapped() if record.haplotypes[0] else record, alt=".")

    both = edited(imputation.clean, monomorphic, is_rare)
    chosen = {record.key: record for record in both if np.ptp(record.haplotypes) == 0}
    assert {record.haplotypes[0] for record in chosen.values()} == {0, 1}
    # A record whose one allele is not the panel's REF contradicts the rest of the file.
    against = {key for key, record in chosen.items() if record.haplotypes[0]}
    said = imputation.run(edited(both, without_alt, lambda _, r: r.key in against)).stderr
    assert f"{len(against)} were left out" in said
    chosen = set(chosen) - against
    dosages = imputation.dosages(edited(both, without_alt, lambda _, r: r.key in chosen))
    assert (dosages == imputation.dosages(both)).all()
    assert (np.ptp(dosages, axis=1) == 0).sum() >= len(chosen) - 2


def test_no_call_without_alt_is_replaced_in_silence(imputation):
    """Every tenth SNP has only REF, however common ALT is in the panel."""

    def is_chosen(index, record):
        return index % 10 == 0 and len(record.ref + record.alt) == 2

    both = edited(imputation.clean, lambda r: replace(r, haplotypes=0 * r.haplotypes), is_chosen)
    array = edited(both, lambda record: replace(record, alt="."), is_chosen)
    dosages = imputation.dosages(array)
    keys = [(v.CHROM, v.POS, v.REF, *v.ALT) for v in VCF(imputation.folder / "out.vcf.gz")]
    largest = dict(zip(keys, dosages.max(axis=1)))
    chosen = [r for k, r in enumerate(imputation.clean) if is_chosen(k, r) and r.key in largest]
    replaced = [record for record in chosen if largest[record.key] > 0]
    assert (dosages == imputation.dosages(both)).all()
    # Only a probe that has plainly failed is imputed, and the warning counts each one.
    assert len(replaced) < len(chosen) and all(r.haplotypes.mean() > 0.1 for r in replaced)
    (warning,) = imputation.warnings(array)
    assert "frequencies far from the panel's" in warning
    assert int(re.search(r"(\d+) markers", warning)[1]) >= len(replaced)


def test_one_halved_male_costs_only_his_own_calls_on_x(imputation):
    def on_x(edit):
        sound = arrays.males_on_x(imputation.clean, lambda first: first)
        return edited(sound, edit, lambda _, record: record.chromosome == "X")

    heterozygous = [r.haplotypes.reshape(-1, 2).max(axis=1) for r in imputation.clean]
    person = np.arange(PEOPLE) == 2 * np.sum(heterozygous, axis=0)[::2].argmax()

    def halved(record):
        pairs = record.haplotypes.reshape(-1, 2).copy()
        pairs[person] = [0, pairs[person].max()]
        return replace(record, haplotypes=pairs.ravel())

    (warning,) = imputation.warnings(on_x(halved))
    assert "have no dosages on X" in warning
    expected = imputation.dosages(on_x(lambda record: record.without(person)))
    found = imputation.dosages(on_x(halved))
    is_x = [record.CHROM == "X" for record in VCF(imputation.folder / "out.vcf.gz")]
    expected[np.ix_(is_x, person)] = np.nan
    assert any(is_x) and np.array_equal(found, expected, equal_nan=True)


def test_x_is_not_imputed_if_males_are_halved(imputation):
    on_20 = [record for record in imputation.clean if record.chromosome == "20"]
    halved = imputation.dosages(arrays.halved_males(imputation.clean))
    assert np.array_equal(halved, imputation.dosages(on_20))


def test_halved_males_are_found_where_the_major_allele_is_first(imputation):
    def major_first(array):
        return edited(array, Record.swapped, lambda _, record: record.haplotypes.mean() > 0.5)

    (warning,) = imputation.warnings(major_first(arrays.halved_males(imputation.clean)))
    assert "males with heterozygous calls" in warning
    assert imputation.warnings(major_first(arrays.males_on_x(imputation.clean, lambda x: x))) == []


def test_women_on_a_short_x_with_the_major_allele_first_are_imputed(imputation):
    on_20 = [record for record in imputation.population.real if record.chromosome == "20"]
    short = edited(arrays.short_x(imputation.population), Record.swapped, is_major)
    for on_x in (short, arrays.short_x(imputation.population)):
        assert "was not imputed" not in imputation.run(on_20 + on_x).stderr


def test_x_is_imputed_only_if_a_table_gives_the_sexes(imputation, tmp_path):
    path = write_vcf(tmp_path / "array.vcf", arrays.males_on_x(imputation.clean, lambda x: x))
    files = flags(model=imputation.model, target=path, out=tmp_path / "out.vcf.gz", threads=2)
    assert "X was not imputed" in cofit("impute", *files).stderr
    rows = [line.split("\t") for line in path.read_text().splitlines()]
    for row in (row for row in rows if row[0] == "X"):
        row[9::2] = [call[0] for call in row[9::2]]
    path.write_text("".join("\t".join(row) + "\n" for row in rows))
    refused = cofit("impute", *files, check=False)
    assert refused.returncode != 0 and "--sex" in refused.stderr
    assert "warning" not in cofit("impute", *files, "--sex", tmp_path / "sexes.txt").stderr
    on_x = [record for record in VCF(tmp_path / "out.vcf.gz") if record.CHROM == "X"]
    assert {record.INFO["COFIT_DIPLOID"] for record in on_x} == {PEOPLE}


def is_major(_, record):
    return record.haplotypes.mean() > 0.5


def test_the_advice_on_phasing_works_with_haploid_males(imputation, tmp_path):
    array = edited(arrays.males_on_x(imputation.clean, lambda x: x), unphased)
    path = write_vcf(tmp_path / "array.vcf", array)
    rows = [line.split("\t") for line in path.read_text().splitlines()]
    for row in (row for row in rows if row[0] == "X"):
        row[9::2] = [call[0] for call in row[9::2]]
    genotype = '##FORMAT=<ID=GT,Number=1,Type=String,Description="">'
    rows[1:1] = [["##contig=<ID=20>"], ["##contig=<ID=X>"], [genotype]]
    path.write_text("".join("\t".join(row) + "\n" for row in rows))

    def impute(target, check):
        files = flags(model=imputation.model, target=target, out=tmp_path / "out.vcf.gz")
        options = flags(sex=tmp_path / "sexes.txt", threads=2)
        return cofit("impute", *files, *options, check=check).stderr

    advice = impute(path, check=False)
    for command in re.findall("`(bcftools .*?)`", advice):
        path.write_bytes(subprocess.check_output(command.replace("FILE", str(path)), shell=True))
    path.write_bytes(gzip.decompress(path.read_bytes()))
    quickly = " nthreads=2 burnin=1 iterations=2"
    subprocess.run(advice.splitlines()[-1] + quickly, shell=True, check=True)
    assert "warning" not in impute(re.search("and use (.*), which", advice)[1], check=True)


def consortium(imputation, data, panel, listed):
    """Three sites with arrays, a panel, and a list whose ids are the numbers of its lines."""
    write_vcf(data / "panel/haplotypes.vcf", panel, "panel")
    shutil.copy(imputation.folder / "panel/genetic.map", data / "panel")
    lines = [f"{r.chromosome}\t{r.position}\t{k}\t{r.ref}\t{r.alt}\n" for k, r in enumerate(listed)]
    (data / "variants.tsv").write_text("".join(lines))
    for seed, name in enumerate("abc"):
        write_vcf(write_site(data, name) / "array.vcf", imputation.population.array(seed), name)
    return Cluster(data, data.parent / "state", NO_ADMISSION)


def moved(records):
    """The records on another build. One lands on a variant with its alleles, as some always do."""
    return edited(records, lambda r: replace(r, position=r.position + 60_137), lambda k, _: k != 99)


def test_a_panel_on_another_build_than_the_list_stops_the_site(imputation, tmp_path):
    panel = imputation.population.panel
    with pytest.raises(Failed, match=r"site \w: .*one genome build"):
        with consortium(imputation, tmp_path / "data", panel, moved(panel)):
            pass


@pytest.fixture(scope="module")
def cluster(imputation, tmp_path_factory):
    """The panel has a shared first base in a third of its SNPs, the list has X on another build,
    and site a excludes a hundred variants."""
    panel, data = imputation.population.panel, tmp_path_factory.mktemp("imputing") / "data"

    def padded(r):
        return replace(r, position=r.position - 1, ref="C" + r.ref, alt="C" + r.alt)

    on_20, on_x = ([r for r in panel if r.chromosome == name] for name in ("20", "X"))
    untrimmed = edited(panel, padded, lambda k, r: k % 3 == 0 and len(r.ref + r.alt) == 2)
    cluster = consortium(imputation, data, untrimmed, on_20 + moved(on_x))
    exclude(cluster, range(100))
    with cluster:
        yield cluster


def exclude(cluster, numbers):
    (cluster.data / "sites/a/exclude.txt").write_text("".join(f"{k}\n" for k in numbers))


def results(cluster, chromosome):
    return pd.read_table(cluster.scan(*SCAN, "--chr", chromosome), index_col="ID")


def test_panel_variants_with_a_shared_first_base_are_imputed(cluster):
    is_estimated = results(cluster, "20").STATUS.loc[200:] == "OK"
    assert is_estimated.groupby(is_estimated.index % 3).mean().min() > 0.9
    assert notices_by_site(cluster, "--chr", "20") == []


def test_a_chromosome_on_another_build_is_left_out_with_a_notice(cluster):
    notices = notices_by_site(cluster, "--chr", "X")
    assert [site for site, text in notices if "another genome build" in text] == list("abc")
    assert "OK" not in set(results(cluster, "X").STATUS)


def test_a_site_that_imputes_leaves_out_the_variants_that_it_excludes(cluster):
    def used():
        return set(results(cluster, "20").query("N_CALLED == N").index)

    before = used()
    assert not before & set(range(100)) and before & set(range(100, 200))
    exclude(cluster, range(100, 200))
    cluster.up()
    after = used()
    assert after & set(range(100)) and not after & set(range(100, 200))
