"""Runs a Linux guest with ext4 and SQLite on a volume while real processes fail."""
