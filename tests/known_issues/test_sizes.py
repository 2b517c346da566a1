"""Work and room that grow faster than they should, counted at a small size."""

import resource
import shutil
import sqlite3
from contextlib import closing

from e2e.cluster import cofit, synth
from e2e.settings import amend, settings_of
from faults.test_retirement import give_archives, move, wait_until_deleted  # noqa: F401

from .marker import known_issue, require
from .study import Study, write_records
from .support import HEIGHT, finish


@known_issue("an import opens all files at once, and does not raise its soft limit")
def test_an_import_reads_more_files_than_may_be_open_by_default(start, tmp_path):
    study = Study(tmp_path, sites=3)
    cluster = start(study.write())
    cluster.down()
    whole = study.calls()
    for first in range(0, 300, 3):
        records = {variant: calls[first : first + 3] for variant, calls in whole.items()}
        write_records(tmp_path / f"batch{first}.vcf.gz", study.ids()[first : first + 3], records)
    amend(config := cluster.config("a-gateway"), files=[tmp_path / "batch*.vcf.gz"])
    shutil.rmtree(settings_of(cluster.config("a-worker-1"))["store"])

    def lower_soft_limit():
        _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, hard))

    done = cofit("import", "--gateway", config, preexec_fn=lower_soft_limit, check=False)
    assert done.returncode == 0 or "open files" in done.stderr, done.stderr
    require(done.returncode == 0, done.stderr)


@known_issue("a body of up to 8 kB is overwritten within its page, which stays in use")
def test_retiring_a_short_scan_frees_the_embedded_ledgers_pages(start, give_archives, tmp_path):  # noqa: F811
    def ask(query):
        with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite", timeout=60)) as db:
            return db.execute(query).fetchone()[0]

    def used_bytes():
        return (ask("PRAGMA page_count") - ask("PRAGMA freelist_count")) * ask("PRAGMA page_size")

    data = synth(tmp_path / "data", sites=3, people=60, variants=512 * 100, format="bed")
    give_archives(cluster := start(data))
    cluster.scan = finish(cluster, *HEIGHT)
    before, rows = used_bytes(), ask("SELECT sum(length(body)) FROM entries WHERE kind = 'batch'")
    move(cluster, "retire")
    wait_until_deleted(cluster)
    freed = before - used_bytes()
    require(freed > rows / 2, f"retiring {rows} bytes frees {freed}")
