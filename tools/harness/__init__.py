"""Drives real fedpool processes. Shared by the scenario runner, the demo and the integration tests."""
