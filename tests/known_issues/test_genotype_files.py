"""An estimate counts the right allele in the right people, or leaves a doubtful record out."""

from .study import MODEL, Study, snps, write_records
from .support import estimates

GENOTYPES = "genotypes.vcf.gz"


def test_sound_files_give_the_fit_that_these_tests_expect(start, tmp_path):
    study = Study(tmp_path)
    rows = estimates(start(study.write()), *MODEL.arguments())
    assert len(rows) == 30 and not study.first_wrong(rows)


def write_with(study, records, **options):
    """Writes the study, with these records at site a."""
    study.write(own_genotypes="a")
    write_records(study.file(GENOTYPES), study.ids(), records, **options)


# Files that are cut


def test_a_compressed_file_that_lacks_its_last_variants_gives_a_notice(start, tmp_path):
    study = Study(tmp_path, snps(500))
    write_with(study, dict(list(study.calls().items())[:460]))
    cluster = start(study.data)
    cluster.wait(scan := cluster.submit(*MODEL.arguments()))
    notices = cluster.scan_status(scan)["notices"]
    assert any(notice.startswith("site a") and "stretch" in notice for notice in notices)
