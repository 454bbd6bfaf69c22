"""As stopped_replicas_serve_deleted_pool.py, but a third replica runs, so the deletion is unconfirmed.

The creation of a pool with that name succeeds nevertheless, and a new gateway returns the deleted pool's contents.
"""

from stopped_replicas_serve_deleted_pool import main

from replication_support import run_main

run_main(lambda: main(copies=3))
