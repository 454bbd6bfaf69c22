"""Executable models of the protocols."""
