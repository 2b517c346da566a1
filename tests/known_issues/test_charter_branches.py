"""The history of release 0.1.0 is carried over as it was."""

from upgrade.fixture import restore
from upgrade.test_edited_charters import RELEASE, change_pulse

from .marker import known_issue, require


@known_issue("the history of release 0.1.0 cannot be compared with the present files")
def test_the_first_rebuild_notices_a_value_that_was_edited_since_the_first_release(undo, tmp_path):
    cluster = restore(RELEASE, tmp_path)
    change_pulse(cluster, "a", lambda number, pulse: pulse if number else pulse + 0.5)
    undo.enter_context(cluster)
    is_rebuilt = cluster.as_approver("history", "rebuild", check=False).returncode == 0
    model = "--pheno pulse --covar age --site-intercepts --sites a,b,c"
    status = cluster.outcome(cluster.submit(*model.split()))
    require(not is_rebuilt or not status["published"], "two scans differ by one person's value")
