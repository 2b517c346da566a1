"""Tests that drive real clusters through the `cofit` command, and their helpers."""
