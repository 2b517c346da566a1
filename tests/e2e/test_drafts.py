"""Following the drafts of `site check` comes to an end."""

import numpy as np
from known_issues.study import FIELDS, Study, snps, write_records

from .cluster import cofit
from .cohorts import write_sexes


def test_the_drafts_of_an_entry_do_not_go_round_in_a_circle(tmp_path):
    study, is_male = Study(tmp_path, sites=1), np.arange(300) % 2 == 0
    folder, cells = study.write() / "sites/a", np.array(["0/0:0.02", "0/1:0.98", "1/1:1.97"])
    write_sexes(folder / "sex.tsv", study.ids(), is_male)
    records = {
        variant: cells[study.random.binomial(2 - is_male, 0.3) * (1 + is_male)]
        for variant in snps(100, "X", 10_000_000)
    }
    write_records(folder / "x.vcf.gz", study.ids(), records, FIELDS)
    files = ("genotypes.vcf.gz", "x.vcf.gz")
    cofit("site", "init", "--allow-all", *files, cwd=folder)
    cofit("variants", "list", *files, "--out", "variants.tsv", cwd=folder)
    settings = (folder / "gateway.toml").read_text().split("\n[genotypes]")[0]

    def draft_after(entry):
        table = f'[genotypes]\nfiles = ["{files[0]}", {entry}]\nvariants = "variants.tsv"\n'
        (folder / "gateway.toml").write_text(f"{settings}\n{table}")
        done = cofit("site", "check", "--config", "gateway.toml", cwd=folder)
        return next((line for line in done.stdout.splitlines() if line.startswith("{")), None)

    entries = ['"x.vcf.gz"']
    while draft := draft_after(entries[-1]):
        assert draft not in entries, f"{draft} follows {entries}"
        entries.append(draft)
