"""What a check has set aside or found wrong is marked, and is not used."""

import pandas as pd
from e2e.cohorts import tool
from e2e.faulty_arrays import Record, edited
from e2e.test_array_sites import synth_arrays
from e2e.test_faulty_arrays import imputation  # noqa: F401
from e2e.test_reversed_alleles import REVERSED, linked_study, write_reversed

from .marker import known_issue, require
from .study import variant_id
from .support import HEIGHT


@known_issue("only the signed freeze lists the variants at which a site was outvoted")
def test_an_export_tells_which_rows_lack_an_outvoted_site(start, tmp_path):
    cluster = start(write_reversed(linked_study(tmp_path)).data)
    out = cluster.scan("--pheno", "y")
    rows = pd.read_csv(out, sep="\t", index_col="ID", keep_default_na=False)
    name, labels = variant_id(REVERSED[1]), rows.drop(columns=["REF", "ALT"]).select_dtypes(object)
    is_marked = (labels.loc[name] != labels.iloc[0]).any()
    is_named = name in out.with_name(f"{out.name}.provenance.json").read_text()
    require(is_marked or is_named, "the row looks like those that have every site's genotypes")


@known_issue("`exclude` applies only to the imputed dosages")
def test_an_excluded_marker_does_not_decide_its_neighbours_dosages(start, tmp_path):
    data = synth_arrays(tmp_path / "data", sites=3, people=600, variants=1500)
    site = data / "sites/site01"
    markers = tool("bcftools", "query", "-f", "%ID\n", site / "array.vcf.gz").split()
    cluster = start(data)
    before = pd.read_csv(cluster.scan(*HEIGHT), sep="\t", index_col="ID")
    cluster.down()
    (site / "exclude.txt").write_text("".join(f"{marker}\n" for marker in markers[::2]))
    cluster.up()
    after = pd.read_csv(cluster.scan(*HEIGHT), sep="\t", index_col="ID")
    assert after.BETA.count() < before.BETA.count()
    shift = (after.ALT_FREQ - before.ALT_FREQ).drop(markers, errors="ignore").abs().max()
    require(shift > 1e-5, "the other variants are imputed from the excluded markers")


@known_issue("all warnings have one key in the header, of which bcftools keeps one file's lines")
def test_joined_files_keep_the_warnings_of_each(imputation, tmp_path):  # noqa: F811
    def impute(chromosome, change):
        array = [record for record in imputation.clean if record.chromosome == chromosome]
        out = tmp_path / f"{chromosome}.vcf.gz"
        imputation.run(edited(array, change, lambda number, _: number % 50 == 0), out)
        return out

    def warnings(path):
        header = tool("bcftools", "view", "--header-only", path)
        return {line for line in header.splitlines() if line.startswith("##cofit_warning")}

    parts = impute("20", Record.flipped), impute("X", Record.reversed)
    assert warnings(parts[0]) and warnings(parts[1]) - warnings(parts[0])
    tool("bcftools", "concat", *parts, "--output", joined := tmp_path / "joined.bcf")
    require(warnings(parts[1]) <= warnings(joined), "the second file's warning is lost")
