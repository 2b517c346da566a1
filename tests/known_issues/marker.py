"""The marker for a test that shows an open bug, and the check that it expects to fail."""

import functools
import signal

import pytest
from e2e.cluster import HANG_TIMEOUT_S

# Only there to end a hang that no wait within the test would.
TIME_LIMIT_S = 3 * HANG_TIMEOUT_S


class KnownIssue(Exception):
    """The final check of a test failed. No other failure is expected."""


def require(is_right, what_is_wrong):
    """The final check of a test. Its set-up uses `assert`, and so cannot pass for the bug."""
    if not is_right:
        raise KnownIssue(what_is_wrong)


def inconclusive(why):
    """Skips a test whose trigger did not come about, as can happen on a slow machine."""
    pytest.skip(f"inconclusive: {why}")


def known_issue(reason, strict=True):
    """Marks a test as expected to fail in `require`. Any other error, or a hang, fails the suite.

    A strict test fails the suite once it passes. Give `strict=False` only if the bug needs a race.
    """

    def mark(test):
        @functools.wraps(test)
        def limited(*arguments, **fixtures):
            earlier = signal.signal(signal.SIGALRM, lambda *_: pytest.fail("the test hangs"))
            signal.alarm(TIME_LIMIT_S)
            try:
                test(*arguments, **fixtures)
            finally:
                signal.alarm(0)
                signal.signal(signal.SIGALRM, earlier)

        return pytest.mark.xfail(reason=reason, strict=strict, raises=KnownIssue)(limited)

    return mark
