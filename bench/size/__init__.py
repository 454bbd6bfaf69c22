"""The fixtures and cases of measure_sizes.py."""
