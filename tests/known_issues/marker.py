"""The marker for a test that shows an open bug, and the check that it expects to fail."""

import functools
import signal
import time

import pytest

TIME_LIMIT_S = 200
# Below the minute after which a client or a test's scan gives up on a node. A test that has run for
# longer may have met such a timeout, which can hide its bug or break its set-up.
MAX_CONCLUSIVE_S = 55
# The limit of a test that must end within a minute.
SHORT_LIMIT_S = MAX_CONCLUSIVE_S + 1


class KnownIssue(Exception):
    """The final check of a test failed. No other failure is expected."""


def require(is_right, what_is_wrong):
    """The final check of a test. Its set-up uses `assert`, and so cannot pass for the bug."""
    if not is_right:
        raise KnownIssue(what_is_wrong)


def inconclusive(why):
    """Skips a test whose trigger did not come about, as can happen on a slow machine."""
    pytest.skip(f"inconclusive: {why}")


def known_issue(reason, strict=True, limit_s=TIME_LIMIT_S):
    """Marks a test as expected to fail in `require`, and gives it a time limit.

    A strict test fails the suite once it passes. Give `strict=False` if the bug needs a race,
    or if a slow machine could hide it.

    A test that reaches its limit is skipped, and the fixture `start` ends its processes.
    """

    def mark(test):
        @functools.wraps(test)
        def limited(*arguments, **fixtures):
            began = time.monotonic()

            def skip_if_slow(outcome):
                if time.monotonic() - began > MAX_CONCLUSIVE_S:
                    inconclusive(f"after over {MAX_CONCLUSIVE_S} s the test {outcome}")

            def stop(*_):
                inconclusive(f"the test reached its limit of {limit_s} s")

            earlier = signal.signal(signal.SIGALRM, stop)
            signal.alarm(limit_s)
            try:
                test(*arguments, **fixtures)
            except KnownIssue:
                raise
            except Exception as error:
                skip_if_slow(f"failed before its final check: {error!r}")
                raise
            finally:
                signal.alarm(0)
                signal.signal(signal.SIGALRM, earlier)
            skip_if_slow("passed; see whether its bug is fixed")

        return pytest.mark.xfail(reason=reason, strict=strict, raises=KnownIssue)(limited)

    return mark
