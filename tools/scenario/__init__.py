"""Runs a scenario file against real server processes and scores it. docs/scenarios.md describes the format."""
