"""A bad genotype file or variant list stops `local up`, with a message that names the place."""

import gzip
import shutil

import pytest
from oracle import Data, Scan, compare

from .cluster import NO_ADMISSION, Cluster, Failed, processes_under, synth

FILES = {
    "pgen": "sites/site01/genotypes.pgen",
    "vcf": "sites/site02/genotypes.vcf.gz",
    "bgen": "sites/site03/genotypes.bgen",
    "bed": "sites/site04/genotypes.bed",
    "bcf": "sites/site05/genotypes.bcf",
}


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    return synth(
        tmp_path_factory.mktemp("sound"), sites=5, people=1000, variants=400, format="mixed"
    )


@pytest.fixture
def data(sound, tmp_path):
    return shutil.copytree(sound, tmp_path / "data")


def complaint(data):
    cluster = Cluster(data, data.parent / "state", NO_ADMISSION)
    try:
        with pytest.raises(Failed) as failure:
            cluster.up()
        assert not processes_under(cluster.state)
    finally:
        cluster.close()
    return failure.value.stderr


def edit_line(path, number, edit):
    """Changes the cells of a line, counting from 1, given all the lines' cells."""
    opener = gzip.open if path.suffix == ".gz" else open
    with opener(path, "rt") as file:
        lines = [line.split("\t") for line in file.read().splitlines()]
    lines[number - 1] = edit(lines[number - 1], lines)
    with opener(path, "wt") as file:
        file.writelines("\t".join(cells) + "\n" for cells in lines)


@pytest.mark.parametrize("format_", FILES)
def test_a_truncated_file(data, format_):
    path = data / FILES[format_]
    path.write_bytes(path.read_bytes()[: path.stat().st_size * 2 // 3])
    assert FILES[format_] in complaint(data)


@pytest.mark.parametrize("format_", FILES)
def test_a_corrupt_file(data, format_):
    path = data / FILES[format_]
    content = bytearray(path.read_bytes())
    start = 0 if format_ == "bed" else len(content) // 2  # Any bytes are a valid body of a .bed.
    content[start : start + 2000] = b"\xfe" * 2000
    path.write_bytes(content)
    assert FILES[format_] in complaint(data)


@pytest.mark.parametrize("name", ["site01/genotypes.psam", "site04/genotypes.fam"])
def test_duplicate_ids(data, name):
    edit_line(data / "sites" / name, 9, lambda _, lines: lines[3])
    message = complaint(data)
    assert name in message and "line 9" in message


def test_a_dosage_out_of_range(data):
    edit_line(data / FILES["vcf"], 40, lambda c, _: c[:8] + ["DS"] + ["2.5"] * len(c[9:]))
    message = complaint(data)
    assert FILES["vcf"] in message and "line 40" in message


@pytest.mark.parametrize("name", ["variants.tsv", "sites/site01/genotypes.pvar"])
def test_a_position_that_is_no_number(data, name):
    edit_line(data / name, 7, lambda cells, _: [cells[0], "12x4", *cells[2:]])
    message = complaint(data)
    assert name in message and "line 7" in message


@pytest.mark.parametrize("name", ["site04/genotypes.bim", "site02/phenotypes.tsv"])
def test_a_missing_file(data, name):
    (data / "sites" / name).unlink()
    stem, _, ending = name.partition(".")
    message = complaint(data)
    assert stem in message and f".{ending}" in message


def test_nothing_of_a_failed_import_is_left_in_use(sound, data):
    path = data / FILES["bgen"]
    path.write_bytes(path.read_bytes()[:-100])
    complaint(data)
    shutil.copy(sound / FILES["bgen"], path)
    with Cluster(data, data.parent / "state", NO_ADMISSION) as cluster:
        scan = Scan("height", ["age"])
        compare(Data(data), scan, cluster.scan(*scan.arguments()), jobs=1).require()
