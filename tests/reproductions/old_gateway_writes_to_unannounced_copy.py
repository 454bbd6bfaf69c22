"""As old_gateway_epoch_admits_original_disk.py, but the confirmed copy never reaches a peer. Needs root.

Usage: SCRIPT BINARY OLD_BINARY (0.4.0).
"""

from old_gateway_epoch_admits_original_disk import main

from history_support import run_in_namespaces

run_in_namespaces(lambda: main(informs_peers=False))
