"""`verify` passes a true export, and no file that another program would read differently."""

import gzip
import json
import re
import shutil
import struct
import subprocess
import zlib
from types import SimpleNamespace

import pytest
from known_issues.support import HEIGHT, WORKER, add_analyst, finish, own_charter
from operating.support import names

from .cluster import NO_ADMISSION, Cluster, cofit, paused, synth, until
from .consumers import programs
from .test_standalone_exports import sidecar

# Writes copies of a Parquet export. Readers get the same rows from those named "same".
REWRITE = """
import decimal, json, os, sys, pandas, pyarrow, pyarrow.parquet as parquet
table, rows = parquet.read_table(sys.argv[1]), pandas.read_parquet(sys.argv[1])
os.chdir(sys.argv[2])
parquet.write_table(table, "same-arrow")
filters = {name: {"ndv": 999} for name in ("POS", "ID", "BETA")}
indexes = {"write_page_index": True, "bloom_filter_options": filters}
small = {"row_group_size": 700, "data_page_size": 512, "write_batch_size": 64}
parquet.write_table(table, "same-indexed", data_page_version="2.0", **indexes, **small)
parquet.write_table(table, "same-paged", data_page_version="2.0", **small)
overflowing = {"use_dictionary": ["ID"], "dictionary_pagesize_limit": 100, "write_batch_size": 64}
parquet.write_table(table, "same-mixed", **overflowing)
parquet.write_table(table, "same-bare", store_schema=False, write_statistics=False)
pandas.read_parquet(sys.argv[1], dtype_backend="numpy_nullable").to_parquet("same-pandas")
assert rows.N_CALLED.dtype == "float64"
rows.to_parquet("same-floats")
rows.assign(N_CALLED=rows.N_CALLED + 0.5).to_parquet("fraction")

described = json.loads(pyarrow.Table.from_pandas(rows).schema.metadata[b"pandas"])
for column in described["columns"]:
    column["name"] = {"REF": "ALT", "ALT": "REF"}.get(column["name"], column["name"])
parquet.write_table(table.replace_schema_metadata({"pandas": json.dumps(described)}), "renamed")
assert list(pandas.read_parquet("renamed").REF) == list(rows.ALT)
tenths = [decimal.Decimal(at) / 10 for at in rows.POS]
tenths = table.set_column(1, "POS", pyarrow.array(tenths, pyarrow.decimal128(18, 1)))
parquet.write_table(tenths, "decimal", store_decimal_as_integer=True, store_schema=False)
parquet.write_table(table.set_column(1, "POS", table["POS"].cast("duration[s]")), "duration")
parquet.write_table(table, "sorted", sorting_columns=[parquet.SortingColumn(13)])
"""


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    folder = tmp_path_factory.mktemp("verifying")
    # The names of ten sites are long enough that their statistics are shortened.
    data = synth(folder / "data", sites=10, people=3000, variants=1500)
    with Cluster(data, folder / "state", NO_ADMISSION) as cluster:
        scan = finish(cluster, "--pheno", "disease")
        tsv, parquet = (cluster.results(scan, folder / name) for name in ("a.tsv", "a.parquet"))
        subprocess.run([programs("analyst") / "python", "-c", REWRITE, parquet, folder], check=True)
        yield SimpleNamespace(cluster=cluster, folder=folder, tsv=tsv, parquet=parquet)


def verify(study, copy):
    shutil.copy(sidecar(study.tsv), sidecar(copy))
    return cofit("verify", copy, "--charter", study.cluster.state / "charter.toml", check=False)


@pytest.mark.parametrize("name", ["arrow", "indexed", "paged", "mixed", "bare", "pandas", "floats"])
def test_a_parquet_file_that_was_only_rewritten_verifies(study, name):
    done = verify(study, study.folder / f"same-{name}")
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    "name, problem",
    [
        ("renamed", "other columns"),
        ("decimal", "POS is declared"),
        ("duration", "other columns"),
        ("sorted", "sort order"),
        ("fraction", "N_CALLED of"),
    ],
)
def test_a_parquet_file_that_readers_show_differently_is_rejected(study, name, problem):
    done = verify(study, study.folder / name)
    assert done.returncode == 1 and problem in done.stderr


def thrift_count(value):
    """A field of 64 bits that follows the field before it, for a value from 64 to 8,191."""
    return bytes([0x16, 2 * value & 127 | 128, 2 * value >> 7])


@pytest.mark.parametrize("claim", ["number of rows", "statistics", "page index"])
def test_a_false_claim_about_a_parquet_files_values_is_rejected(study, tmp_path, claim):
    positions = [int(line.split("\t")[1]) for line in study.tsv.read_text().splitlines()[1:]]
    true, false = (struct.pack("<q", end(positions)) for end in (max, min))
    if claim == "number of rows":
        true, false = thrift_count(len(positions)), thrift_count(len(positions) // 2)
    data = study.parquet.read_bytes()
    footer = footer_of(data)
    if claim == "page index":
        at = data.rindex(true, 0, footer)
        data = data[:at] + false + data[at + 8 :]
    else:
        data = data[:footer] + data[footer:].replace(true, false)
    (forged := tmp_path / "forged.parquet").write_bytes(data)
    done = verify(study, forged)
    assert done.returncode == 1 and f"false {claim}" in done.stderr


@pytest.mark.parametrize("name", ["arrow", "paged"])
def test_false_statistics_in_a_page_header_are_rejected(study, tmp_path, name):
    # The pages are compressed, and their headers give each bound after its length.
    positions = [int(line.split("\t")[1]) for line in study.tsv.read_text().splitlines()[1:]]
    true, false = (b"\x18\x08" + struct.pack("<q", end(positions)) for end in (max, min))
    data = (study.folder / f"same-{name}").read_bytes()
    assert data.index(true) < footer_of(data)
    (forged := tmp_path / "forged.parquet").write_bytes(data.replace(true, false, 1))
    done = verify(study, forged)
    assert done.returncode == 1 and "pages with false statistics" in done.stderr


def test_a_footer_that_hides_the_pages_without_a_dictionary_is_rejected(study, tmp_path):
    data = bytearray((study.folder / "same-mixed").read_bytes())
    # The counts of pages by type and encoding: the dictionary's, and then two kinds of data page.
    counts = rb"\x3c\x15\x04\x15\x00\x15\x02\x00(\x15\x00\x15.\x15.\x00){2}"
    start, end = re.compile(counts, re.S).search(data, footer_of(data)).span()
    data[data.index(b"\x15\x00\x15\x00\x15", start + 8, end) + 3] = 0x10
    (forged := tmp_path / "forged.parquet").write_bytes(data)
    done = verify(study, forged)
    assert done.returncode == 1 and "hides an encoding of ID" in done.stderr


def test_a_page_index_with_wider_bounds_verifies_as_polars_writes_it(study, tmp_path):
    last = max(int(line.split("\t")[1]) for line in study.tsv.read_text().splitlines()[1:])
    data = bytearray(study.parquet.read_bytes())
    at = data.rindex(struct.pack("<q", last), 0, footer_of(data))
    data[at : at + 8] = struct.pack("<q", last + 1)
    (copy := tmp_path / "copy.parquet").write_bytes(data)
    done = verify(study, copy)
    assert done.returncode == 0, done.stderr


def footer_of(data):
    return len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]


@pytest.mark.parametrize("part", ["footer", "page header", "paths"])
def test_a_parquet_file_that_parsers_read_differently_is_rejected(study, tmp_path, part):
    """Our library goes by a field's number and its column's place. Others go by type and path."""
    data, problem = bytearray(study.parquet.read_bytes()), "may take differently"
    if part == "paths":
        at = footer_of(data)
        ref, alt = (data.index(b"\x19\x18\x03" + name, at) for name in (b"REF", b"ALT"))
        data[ref + 3 : ref + 6], data[alt + 3 : alt + 6] = b"ALT", b"REF"
        problem = "values of REF another name"
    else:
        # The first field is a number. As a string, it would swallow the fields that follow it.
        at = footer_of(data) if part == "footer" else len(b"PAR1")
        assert data[at] == 0x15
        data[at] = 0x18
    (forged := tmp_path / "forged.parquet").write_bytes(data)
    done = verify(study, forged)
    assert done.returncode == 1 and problem in done.stderr


def bgzf_block(text, extra_size=0):
    deflated = zlib.compress(text, wbits=-15)
    header = b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0"
    size = struct.pack("<H", len(deflated) + 25 + extra_size)
    return header + size + deflated + struct.pack("<II", zlib.crc32(text), len(text))


def test_a_bgzf_block_whose_size_hides_a_row_from_htslib_is_rejected(study, tmp_path):
    blocks = [bgzf_block(line) for line in [*study.tsv.read_bytes().splitlines(True), b""]]
    hidden, copy = blocks[5] + bgzf_block(b""), tmp_path / "copy.tsv.gz"

    def verify_with(block):
        copy.write_bytes(b"".join([*blocks[:5], block, hidden, *blocks[6:]]))
        return verify(study, copy)

    assert verify_with(bgzf_block(b"")).returncode == 0
    assert "block has a false size" in verify_with(bgzf_block(b"", len(hidden))).stderr
    assert verify_with(bgzf_block(b"", -1)).returncode == 1
    copy.write_bytes(gzip.compress(study.tsv.read_bytes()))
    assert verify(study, copy).returncode == 0


def test_a_row_that_is_joined_to_a_very_long_line_is_noticed(study, tmp_path):
    lines, forged = study.tsv.read_text().splitlines(), tmp_path / "forged.tsv.gz"
    cells = lines[5].split("\t")
    cells[5] += "." + "0" * ((16 << 20) - len(lines[5]) - 1)
    lines[5:7] = ["\t".join(cells) + lines[6]]
    forged.write_bytes(gzip.compress("\n".join([*lines, ""]).encode()))
    done = verify(study, forged)
    assert done.returncode == 1 and "line 6" in done.stderr


def test_a_number_that_is_padded_until_pandas_misreads_it_is_rejected(study, tmp_path):
    rows = [line.split("\t") for line in study.tsv.read_text().splitlines()]
    people, forged = rows[5][5], tmp_path / "forged.tsv"
    rows[5][5] = f"0.{'0' * 20}{people}e{20 + len(people)}"
    forged.write_text("".join("\t".join(row) + "\n" for row in rows))
    assert "line 6: N of" in verify(study, forged).stderr


def test_a_true_file_verifies_after_a_wider_scan_of_its_model(study, tmp_path):
    cluster = study.cluster
    scan = finish(cluster, *HEIGHT, "--chr", "22")
    trial = cluster.results(scan, tmp_path / "trial.tsv")
    sidecar(trial).unlink()
    finish(cluster, *HEIGHT)
    assert json.loads(cluster.run("verify", trial, "--json").stdout)["id"] == scan
    header, _, *rest = trial.read_text().splitlines(True)
    trial.write_text("".join([header, *rest]))
    assert f"1 of scan {scan} were removed" in cluster.run("verify", trial, check=False).stderr


def test_a_file_that_is_cut_after_its_header_matches_no_scan(study, tmp_path):
    cut = tmp_path / "cut.tsv"
    cut.write_text(study.tsv.read_text().splitlines(True)[0])
    done = study.cluster.run("verify", cut, check=False)
    assert done.returncode == 1 and "has no rows" in done.stderr


def test_an_early_ssf_export_verifies_online_although_it_leaves_out_some_alleles(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=40_000, format="bed")
    listed = [line.split("\t") for line in (data / "variants.tsv").read_text().splitlines()]
    symbolic = {(row[0], row[1]): row[4] for row in listed[1::2]}
    for row in listed[1::2]:
        row[4] = "<DEL>"
    (data / "variants.tsv").write_text("".join("\t".join(row) + "\n" for row in listed))
    for bim in data.glob("sites/*/genotypes.bim"):
        rows = [line.split() for line in bim.read_text().splitlines()]
        for row in rows:
            alternate = symbolic.get((row[0], row[3]))
            row[4:] = ["<DEL>" if allele == alternate else allele for allele in row[4:]]
        bim.write_text("".join("\t".join(row) + "\n" for row in rows))
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        with paused(cluster.node(name=WORKER)["pid"]):
            scan, out = cluster.submit(*HEIGHT), tmp_path / "early.tsv.gz"
            for _ in range(2):
                cluster.hold_midway(scan, WORKER)
            cluster.run("scan", "results", scan, "--out", out, "--format", "ssf")
        cluster.wait(scan)
        done = cluster.run("verify", out, "--online", "--filtered", "--json")
        assert json.loads(done.stdout)["lacking"] > 0


def test_a_new_analyst_exports_only_what_verifies_with_the_earlier_charter(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        scan, out = finish(cluster, *HEIGHT), tmp_path / "height.tsv"
        file = cluster.state / "charter.toml"
        earlier = shutil.copy(file, tmp_path / "earlier.toml")
        copies = [own_charter(cluster, gateway) for gateway in names(cluster, "gateway")]
        export = ("scan", "results", scan, "--out", out, "--profile", add_analyst(cluster, "ben"))
        assert "have yet to accept" in cofit(*export, check=False).stderr and not out.exists()

        for copy in copies:
            shutil.copy(file, draft := tmp_path / "draft.toml")
            draft.replace(copy)
        until(lambda: cofit(*export, check=False).returncode == 0, "the sites to accept ben")
        cofit("verify", out, "--charter", earlier)


def test_a_file_that_is_cut_among_its_refused_rows_does_not_verify(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    exported, whole, cut = (tmp_path / f"{name}.tsv" for name in ("exported", "whole", "cut"))
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.wait(cluster.submit(*HEIGHT))
        cluster.kill("site02-gateway")
        scan = cluster.submit(*HEIGHT, "--site-timeout", "1")
        assert cluster.outcome(scan)["state"] == "incomplete"
        cluster.run("scan", "results", scan, "--out", exported, check=False)
        lines = exported.read_text().splitlines(keepends=True)
        assert "REFUSED" in lines[1]
        whole.write_text("".join(lines))
        cut.write_text("".join(lines[:2]))
        cluster.run("verify", whole)
        cluster.run("verify", cut, "--filtered")
        done = cluster.run("verify", cut, check=False)
        assert done.returncode and f"{len(lines) - 2} of scan" in done.stderr


def test_refused_rows_of_variants_that_were_not_asked_for_do_not_verify(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    exported, padded = tmp_path / "exported.tsv", tmp_path / "padded.tsv"
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.kill("site02-gateway")
        files = []
        for options in ([], ["--chr", "2"]):
            scan = cluster.submit(*HEIGHT, "--site-timeout", "1", *options)
            assert cluster.outcome(scan)["state"] == "incomplete"
            cluster.run("scan", "results", scan, "--out", exported, check=False)
            files.append(exported.read_text().splitlines(keepends=True))
        whole, part = files
        assert "REFUSED" in whole[1] and whole[1] not in part
        padded.write_text("".join(part))
        cluster.run("verify", padded, "--scan", scan)
        padded.write_text("".join(whole[:2] + part[1:-1]))
        done = cluster.run("verify", padded, "--scan", scan, check=False)
        assert done.returncode and "no such result" in done.stderr


def test_a_file_without_a_sidecar_that_was_cut_between_batches_does_not_verify(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=5000)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        lines = cluster.results(scan := finish(cluster, *HEIGHT)).read_text().splitlines(True)
        for rows in range(0, 5000, 512):
            (cut := tmp_path / "cut.tsv").write_text("".join(lines[: rows + 1]))
            done = cluster.run("verify", cut, "--scan", scan, check=False)
            assert done.returncode != 0 and "--filtered" in done.stderr
