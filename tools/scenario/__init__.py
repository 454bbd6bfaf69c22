"""Runs a scenario file against real server processes and scores it. docs/internals/scenarios.md describes the format."""
