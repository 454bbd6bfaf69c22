# Two gateways with one name, or two guests of one gateway, shared an exclusive volume

**Found by** a model-run tester. Both wrote in turn, and nothing warned of it. A refused guest could also write once the
volume was free.

**Cause.** The holder was only a gateway's name.

**Fix.** A claim also has the gateway's persistent identifier and the client's. The gateway decides between its own
clients. A guest keeps its refusal in its inflight region.

**Cost.** A gateway that loses its state directory needs `volume release` for the claims of its NBD clients. A claim from 0.5.0 names its
guest only after that guest's next write.

**Test.** `test_guest_migration.py`: `test_gateways_of_one_name_exclude_each_other`,
`test_clients_of_one_gateway_exclude_each_other`, `test_claim_passes_on_after_a_restart_of_the_whole_host`.
