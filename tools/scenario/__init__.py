"""Runs a scenario file against real server processes and scores it. See docs/internals/testing.md."""
