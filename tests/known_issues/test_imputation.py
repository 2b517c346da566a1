"""Sites that impute from arrays, and the custodian's panel."""

import gzip
import json
import re
import shutil

from e2e.cluster import Failed, cofit, flags, until
from e2e.cohorts import read_phenotypes
from e2e.settings import amend, settings_of
from e2e.test_array_sites import synth_arrays

from .marker import known_issue, require
from .study import edit_records
from .support import HEIGHT, amend_charter, disk, estimates

ARRAY, PANEL = "sites/site01/array.vcf.gz", "panel/haplotypes.vcf.gz"


def arrays(tmp_path, sites=3):
    return synth_arrays(tmp_path / "data", sites=sites, people=300 * sites, variants=1500)


def build(data, out, *words, panel=PANEL, check=True):
    options = flags(map=data / "panel/genetic.map", out=out, threads=1)
    return cofit("panel", "build", data / panel, *options, *words, check=check)


def impute(model, array, out, check=True):
    return cofit("impute", *flags(model=model, target=array, out=out, threads=1), check=check)


def records_of(path):
    return [line for line in gzip.decompress(path.read_bytes()).splitlines() if line[:1] != b"#"]


def number(variant_id):
    return int(variant_id.removeprefix("syn"))


def scan_unless_refused(start, data):
    try:
        return estimates(start(data), *HEIGHT)
    except Failed:
        return []


@known_issue("nothing checks that the phase of an array is plausible")
def test_unphased_calls_that_are_written_as_phased_are_not_imputed(tmp_path):
    data = arrays(tmp_path)
    build(data, model := tmp_path / "model")
    edit_records(data / ARRAY, lambda record: [[c.replace("1|0", "0|1") for c in record]])
    done = impute(model, data / ARRAY, tmp_path / "out.vcf.gz", check=False)
    require(done.returncode, "an array in which every heterozygote is 0|1 is imputed")


@known_issue("of two probes for one marker the first is used")
def test_the_order_of_two_probes_that_disagree_does_not_matter(tmp_path):
    data, outputs = arrays(tmp_path), []
    build(data, model := tmp_path / "model")
    for order in (1, -1):

        def with_failed_probe(record):
            failed = [*record[:2], f"{record[2]}_2", *record[3:9], *record[:8:-1]]
            return [record, failed][::order] if number(record[2]) % 10 == 0 else [record]

        shutil.copy(data / ARRAY, array := tmp_path / "array.vcf.gz")
        edit_records(array, with_failed_probe)
        if impute(model, array, out := tmp_path / f"{order}.vcf.gz", check=False).returncode:
            return
        outputs.append(records_of(out))
    require(outputs[0] == outputs[1], "the dosages depend on the order of the probes")


@known_issue("nothing compares an imputing site's model with the variant list")
def test_a_site_that_imputes_on_another_build_does_not_take_part(start, tmp_path):
    data = arrays(tmp_path, sites=4)
    build(data, model := tmp_path / "model")
    for array in sorted(data.glob("sites/*/array.vcf.gz"))[1:]:
        impute(model, array, array.with_name("genotypes.vcf.gz"))
        array.unlink()
    for name in (ARRAY, PANEL):
        edit_records(data / name, lambda r: [[r[0], str(int(r[1]) + 60_137), *r[2:]]])
    rows = scan_unless_refused(start, data)
    lacking = [row for row in rows if row["N_CALLED"] != row["N"] and "site01" in row["SITES"]]
    require(not lacking, f"{len(lacking)} of {len(rows)} rows name a site that adds no dosage")


@known_issue("the model's untrimmed alleles are not matched to the list's trimmed ones")
def test_panel_variants_with_a_shared_first_base_are_imputed(start, tmp_path):
    data = arrays(tmp_path)

    def padded(r):
        is_chosen = number(r[2]) % 10 == 0
        return [
            [r[0], str(int(r[1]) - 1), r[2], "C" + r[3], "C" + r[4], *r[5:]] if is_chosen else r
        ]

    edit_records(data / PANEL, padded)
    rows = estimates(start(data), *HEIGHT)
    assert rows
    count = sum(number(row["ID"]) % 10 == 0 for row in rows)
    require(count > len(rows) / 40, f"{count} of {len(rows)} estimates are of that tenth")


@known_issue("local up gives exclude.txt only to sites that import")
def test_a_site_that_imputes_leaves_out_the_variants_that_it_excludes(start, tmp_path):
    data = arrays(tmp_path)
    (data / "sites/site01/exclude.txt").write_text("".join(f"syn{k}\n" for k in range(200)))
    rows = [row for row in scan_unless_refused(start, data) if number(row["ID"]) < 200]
    used = sum(row["N_CALLED"] == row["N"] for row in rows)
    require(not used, f"{used} excluded variants have the site's dosages")


@known_issue("the error for an unphased array names its first unphased person")
def test_no_log_names_the_person_of_an_unphased_call(start, tmp_path):
    cluster = start(arrays(tmp_path))
    cluster.kill("site01-gateway")
    edit_records(cluster.data / ARRAY, lambda record: [[c.replace("|", "/") for c in record]])
    cluster.run("local", "start", "--state", cluster.state, "site01-gateway", check=False)
    until(lambda: "unphased" in cluster.log("site01-gateway"), "the error")
    people = set(read_phenotypes(cluster.data / "sites/site01").IID)
    named = people & set(re.findall(r"\w+", cluster.log("site01-gateway")))
    require(not named, f"the log names {named}")


@known_issue("a small region has too few markers to be recognised under other names")
def test_a_region_is_not_released_again_under_other_sample_names(tmp_path):
    data, log = arrays(tmp_path), ["--release-log", tmp_path / "releases"]
    build(data, tmp_path / "first", *log)
    lines = gzip.decompress((data / PANEL).read_bytes()).decode().splitlines()
    meta = [line for line in lines if line.startswith("##")]
    header, *records = (line.split("\t") for line in lines[len(meta) :])
    header[9:] = [f"renamed{k}" for k in range(len(header) - 9)]
    region = ["\t".join(columns[:-1]) for columns in [header, *records[:50]]]
    (data / "second.vcf").write_text("\n".join([*meta, *region, ""]))
    done = build(data, tmp_path / "second", *log, panel="second.vcf", check=False)
    require(done.returncode, "the region is released again, without one person")


@known_issue("an array's marker is matched by both alleles, so one without ALT matches nothing")
def test_typed_calls_at_a_marker_without_alt_are_kept(tmp_path):
    data, chosen = arrays(tmp_path), set()
    build(data, model := tmp_path / "model")

    def without_alt(record):
        if number(record[2]) % 10:
            return [record]
        chosen.add(record[1].encode())
        return [[*record[:4], ".", *record[5:9], *["0|0"] * len(record[9:])]]

    edit_records(data / ARRAY, without_alt)
    if impute(model, data / ARRAY, out := tmp_path / "out.vcf.gz", check=False).returncode:
        return
    records = [line.split(b"\t") for line in records_of(out)]
    largest = max(float(cell) for r in records if r[1] in chosen for cell in r[9:])
    require(largest == 0, f"a typed call of 0|0 has the dosage {largest}")


def pin_new_model(cluster):
    """Stops the custodian, replaces its model by one with larger pools, and pins that one."""
    cluster.kill("custodian")
    (model := disk(cluster, "custodian") / "model").unlink()
    settings = settings_of(cluster.config("custodian"))
    options = flags(key=settings["key"], **{"min-pool": 6, "release-log": settings["release_log"]})
    build(cluster.data, model, *options, "--allow-second-release")
    digest = json.loads(cofit("panel", "audit", model, "--json").stdout)["model"]
    amend_charter(cluster, "reimpute", "--site", "site01,site02,site03", "--model", digest)


@known_issue("a gateway reads the pinned model only at its start", strict=False)
def test_a_freeze_after_a_new_model_does_not_pin_the_old_genotypes(start, tmp_path):
    cluster = start(arrays(tmp_path))
    pin_new_model(cluster)
    amend(cluster.config("custodian"), min_pool=6)
    cluster.start("custodian")
    freeze = ("freeze", "--variants", cluster.state / "variants.tsv")

    def try_scan():
        if cluster.run(*freeze, check=False).returncode == 0:
            submitted = cluster.run("scan", "submit", *HEIGHT, check=False)
            return submitted.returncode == 0 and cluster.outcome(submitted.stdout.split()[0])

    status = until(try_scan, "a scan on a new freeze", interval_s=0.5)
    require("another panel model" not in str(status["notices"]), status["notices"])


@known_issue("doctor does not compare the custodian's model with the charter", strict=False)
def test_doctor_fails_for_a_custodian_that_cannot_build_the_pinned_model(start, tmp_path):
    cluster = start(arrays(tmp_path))
    pin_new_model(cluster)
    (disk(cluster, "custodian") / "model").unlink()
    config = cluster.config("custodian")
    assert cofit("custodian", "--config", config, check=False).returncode
    require(cofit("doctor", config, check=False).returncode, "doctor passes")
