"""Checks that this release reads what earlier releases stored."""
