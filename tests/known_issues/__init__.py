"""Tests of the open bugs that docs/known-issues.md lists. Each asserts the right behaviour.

When a bug is fixed, move its test into the ordinary suite: remove the marker, turn `require` into
`assert`, and replace each wait of `PATIENCE_S` by one that only ends a hang. Then remove the bug
from the README, update its page in journal/bugs, and run docs/build/known_issues.py.
"""
