"""As aborted_write_counts_toward_majority.py, but no read may fail: each has a majority. Needs root."""

from aborted_write_counts_toward_majority import record_reads

from history_support import run_in_namespaces

run_in_namespaces(lambda: int(None in record_reads()))
