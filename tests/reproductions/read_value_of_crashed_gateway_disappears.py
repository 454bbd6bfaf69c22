"""As read_value_disappears_after_removal.py, but the writer's gateway crashes, and another one reads. Needs root."""

from read_value_disappears_after_removal import run_test

from history_support import run_in_namespaces

run_in_namespaces(lambda: run_test(crashes_writer=True))
