"""A sequenced file gives a zero only where it was sequenced, and its new targets show nobody."""

import numpy as np
import pandas as pd

from .marker import known_issue, require
from .sequenced import scan_rows
from .study import Study, snps, variant_id, write_records

GENOME = 'absent = "ref"\ntargets = "genome"\n'


def with_rare_variant(folder, carriers):
    """Returns a study with a variant that these people carry, and that variant."""
    study = Study(folder, sites=6, people=600)
    rare = snps(30)[15]
    study.dosages[rare] = np.bincount(carriers, minlength=len(study.home)) * 1.0
    return study, rare


@known_issue("nothing tells a record that quality control removed from a variant without carriers")
def test_a_rare_variant_that_quality_control_removed_is_no_zero(start, tmp_path):
    study, rare = with_rare_variant(tmp_path, range(0, 3600, 25))
    study.write()
    kept = {variant: calls for variant, calls in study.calls().items() if variant != rare}
    write_records(study.file("genotypes.vcf.gz"), study.ids(), kept)
    study.file("declarations.toml").write_text(GENOME)
    row = scan_rows(start(study.data))[1].loc[variant_id(rare)]
    require(row.N_CALLED < row.N, "the site's 24 carriers count as homozygous REF")


@known_issue("no freeze compares a variant's sites with those of an earlier one")
def test_a_site_that_comes_to_lack_a_variant_does_not_show_its_only_carrier(start, tmp_path):
    study, rare = with_rare_variant(tmp_path, [77, *range(600, 3600, 25)])
    study.write()
    study.file("declarations.toml").write_text(GENOME)
    cluster = start(study.data)

    def product():
        """The row's sum of alleles times the trait's differences from their sites' means."""
        row = scan_rows(cluster, "--site-intercepts")[1].loc[variant_id(rare)]
        return row.BETA * (residuals @ residuals) / ((row.N - 7) * row.SE**2 + row.BETA**2)

    residuals = study.table.y - study.table.y.groupby(study.home).transform("mean")
    first = product()
    assert pd.notna(first)
    kit = study.file("kit.bed")
    kit.write_text(f"1 0 {rare.position - 100}\n1 {rare.position + 100} 9000000\n")
    study.file("declarations.toml").write_text(f'absent = "ref"\ntargets = "{kit}"\n')
    cluster.up()
    shown = first - product()
    require(not abs(shown - residuals[77]) < 0.01, f"two rows give a person's trait as {shown:.3f}")
