"""A person who was genotyped in two batches costs a site no variant."""

from .marker import known_issue, require
from .study import MODEL, Study, call, snps, write_records
from .support import estimates


@known_issue("the one person in both files is all that their records can be compared by")
def test_one_call_that_differs_between_batches_does_not_cost_the_variant(start, tmp_path):
    study, variant = Study(tmp_path), snps(1)[0]
    study.write(own_genotypes="a")
    # Person 150 is in both files, and the second has another call for them.
    for number, people in enumerate([slice(151), slice(150, None)]):
        records = {v: cells[people] for v, cells in study.calls().items()}
        if number == 1:
            records[variant][0] = call(study.dosages[variant][150] != 1)
        write_records(study.file(f"genotypes.{number}.vcf.gz"), study.ids()[people], records)
    # Either the first call or none would be right.
    study.accept()
    study.dosages[variant][150] = float("nan")
    study.accept()
    rows = estimates(start(study.data), *MODEL.arguments())
    assert len(rows) == 30 and not study.first_wrong(rows[1:])
    require(not study.first_wrong(rows), "the site's other people were left out too")
