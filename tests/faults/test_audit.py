"""The audit logs of a scan that is resumed half way, as they are and with errors planted."""

import re
import shutil
import time

import pytest
from e2e.cluster import audit_files

from . import audit
from .checker import Verdict
from .record import Record
from .rig import Rig
from .stages import LOGISTIC, half_done


@pytest.fixture(scope="module")
def truth(data, tmp_path_factory):
    with Rig(data, tmp_path_factory.mktemp("audit")) as rig:
        with half_done(rig, "site02", *LOGISTIC) as scan:
            time.sleep(2 * audit.SKEW_S)
            rig.restart(*rig.named("coordinator"))
        assert rig.client.wait(scan)
        for name in rig.named("gateway"):
            days = audit_files(rig.disk(name))
            (rig.record.folder / f"logs/{name}.audit").write_text(
                "".join(day.read_text() for day in days)
            )
    return rig.record


def test_a_restarted_coordinator_skips_what_is_published(data, truth):
    Verdict(data, truth, audit.CHECKS).require()


def start_from_scratch(log):
    """Every batch of the scan once more, in its last epoch."""
    batches = re.findall(r"^.* variants of scan .*\n", log, re.M)
    epoch = re.search(r"in epoch #\d+", batches[-1])[0]
    return log + "".join(re.sub(r"in epoch #\d+", epoch, line) for line in batches)


def end_before_last_batch(log):
    return log[: log.rindex("\n", 0, log.rindex(" variants of scan ")) + 1]


PLANTS = {
    audit.every_sum_is_over_whole_groups: lambda log: log.replace(",site05", ""),
    audit.no_round_is_uploaded_twice: lambda log: log.replace("sent round 1:", "sent round 0:"),
    audit.every_signed_batch_is_in_every_log: end_before_last_batch,
    audit.published_variants_are_not_fitted_again: start_from_scratch,
}


@pytest.mark.parametrize("check", audit.CHECKS, ids=lambda check: check.__name__)
def test_a_planted_error_is_caught(data, truth, tmp_path, check):
    record = Record(shutil.copytree(truth.folder, tmp_path / "record"))
    log = record.folder / "logs/site01-gateway.audit"
    log.write_text(PLANTS[check](log.read_text()))
    assert Verdict(data, record, [check]).broken
