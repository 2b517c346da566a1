"""Tests that drive real clusters through the `cofit` command, and what they have in common."""
