# State that must migrate with a guest

## Problem

QEMU keeps the inflight region across a reconnection, but does not migrate it. So a destination could not tell that its
socket had another volume, or that QEMU had lost a dirty log. Model-run testers showed both with real guests.

## Options

These were compared on paper, with QEMU 7.2's source; only the last was built.

| Option | Why not |
|---|---|
| The volume's ID in the socket's path | A procedure that the operator can get wrong in the same way. |
| The cluster accepts a migrated guest only after a source has logged | A saved guest returns days later, and two guests may migrate at once. |
| The config space, the features or the ring's base index | QEMU migrates them, but does not pass the first to the back end, and validates the others. |
| A free entry of the used ring | It has 64 bits and violates nothing. But a guest under load stops with all entries completed and unread, so none is free when it matters most. |
| The upper 15 bits of the used ring's `flags` | Chosen. They always exist, and one store changes them. |

The choice departs from virtio, which says that the device sets `flags` to 0 or 1. A driver must zero the field, and
tests only bit 0. Linux and SeaBIOS were run; a driver that compares the whole field with 0 would never kick the device.

| Bits | Use |
|---|---|
| 1 | Without the event index: the parity of the index at which the requests in flight end |
| 2 | A request has completed with dirty logging, and the device has not stopped in order since |
| 3 | The guest holds its exclusive volume |
| 4 to 15 | A checksum of the volume's ID, modulo 4,093. Consecutive IDs of one pool differ. |

The checksum includes a rollback's ID only [while that refuses a gateway](bugs/guests/migration-after-rollback.md), so that saved
memory can be restored together with a snapshot of its time.

## A dirty log that QEMU has dropped

| Option | Verdict |
|---|---|
| Mark all memory when QEMU reconnects | Built. It repairs every migration that outlasts the outage. |
| Complete a read only after QEMU has collected its bits | Reads would wait for a whole pass over the memory. |
| Make QEMU collect the log before the gateway exits | The protocol has no such message, and a crash sends none. |
| Refuse the guest on the destination | Built, with bit 2. It protects the volume, and not the guest's own use of those pages. |

## The inflight region

The front end is told 64 bytes, as by 0.5.0, and the gateway extends the file that it gets back. A guest that has started
under 0.5.0 thus gets the whole record at its first reconnection, and needs no second code path.
