# `pool delete` destroyed the keys before the deletion was safe

- **Found by:** a model-run tester.
- **Symptom:** With one of three racks down, the keys were destroyed within 8 s. After the loss of the other two, a
  recovery brought the pool back, healthy and unreadable.
- **Cause:** The audit took any `NotFound` of the directory as the confirmation. The manager writes the tombstone also
  after a confirmation with a warning.
- **Fix:** The audit asks each voter of the directory for the tombstone, and requires it in five racks, the most copies
  that a pool can have, or in every rack of a smaller cluster. The pool's own copy count in the tombstone would be more
  exact, but needs a new Raft field, and the tombstones of 0.5.0 would lack it.
- **Cost:** In a cluster of up to five racks, the keys of a deleted pool stay while a rack is down, also if the pool had
  fewer copies.
- **Test:** `Encryption.KeysOfAPoolStayUntilEveryRackHasItsTombstone`.
