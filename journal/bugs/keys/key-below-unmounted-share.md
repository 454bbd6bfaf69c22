# A key was stored below an unmounted share

- **Found by:** a model-run tester.
- **Symptom:** A gateway whose share was not mounted created a volume's only key in the mount point. After the mount,
  every gateway refused the volume.
- **Cause:** The shipped program tested only that the directory exists, and the gateway trusted any key service.
- **Fix:** Before it creates a key, the gateway requires the service to have one. An empty service gets a key only if no
  volume of the cluster has registered one. That covers every key program, and needs no step in an upgrade, unlike the
  marker file that the tester proposed. The cluster cannot judge its very first key, so the shipped program also fails
  while a mount point of `/etc/fstab` above its directory is not mounted.
- **Cost:** The first attachment of a volume takes one more call of the key program. The cluster's first key needs the
  directory and every encrypted pool.
- **Test:** `Encryption.EmptyKeyServiceGetsNoKeyWhileAnotherPoolHasOne`.
- **The first key:** a second model-run tester showed the remainder: the cluster's first key, below a mount point that is not in `/etc/fstab`.
  That directory equals the correct one of a single host, so only the operator can tell them apart. The program now creates no key in an empty
  directory that is no mount point, and its error names the marker file `.fedpool-keys`.
- **Its cost:** one `touch` in the set-up. A directory of 0.5.0 needs it only once it has no key left.
- **Its test:** `test_first_key_of_a_cluster_is_not_stored_below_a_mount_point`.
