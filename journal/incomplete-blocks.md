# Incomplete blocks

## Problem

A rewrite reaches B and C while A is absent, and the watermark passes it. B's host is then restored whole, and recovers from A. The version is
settled but only on C, so reads alternated between it and the previous contents (3 of 1,200 simulated seeds of `restored_hosts`).
Assumption A1 forces one change of the outcome, and no more.

## Options

The first four were rejected by counterexamples, and not built.

| Option | Result |
|---|---|
| A read stores a version again if it sees no majority with it | The value disappears and then returns, which is two changes. With an even number of copies, a read from one replica and the standby cannot see the difference after a convergence. |
| A fence that counts a rebooted member seals the incomplete versions | The fence may count A and C, and B joins the epoch later. A convergence also erases the record of the reboot. |
| A convergence merges every replica | One replica can still copy the version from a leaving member that the others miss. A partial partition would block the convergence. |
| The watermark waits for a write quorum | Each handover beside an absent rack stores the whole tail again, and releases no undo space. |
| **The seal lists the blocks with their versions, and a read that finds a lower one stores it again first** | Chosen. It needs no knowledge of reboots, and does nothing unless a disk has lost the rewrite. |

## Wrong guesses

- **That the list is enough.** A follows the epoch when it returns, and got the watermark from a request, without the seal. After the restore, a fence
  of A and B had the watermark and no list. A member now stores the seal first (`RestoredHost.DetectsAWatermarkWithoutItsSeal`), and a standby's
  hand-off takes no watermark from a replica with seals.
- **That a member which has stored the seal keeps it.** The gateway handed its epoch over after B's restore, and B took the watermark of that message
  (1 of 1,500 seeds). A member now ignores it unless it has followed that epoch or a lower one since its start.
- **That a seal in memory is enough.** A fence or a synchronization delivers the watermark with the seal, but the next write made only the watermark durable.
- **That each fence should check the list.** The first version stored the blocks again whenever a fence saw no majority with them. That also happens without
  a restore, and left a block unprotected if its members were full. Only a read that finds a *lower* version needs the rewrite, and it can wait.
- **That block ranges are enough.** A and B agree on the previous contents, which looked like a majority. Each entry needs its version.
- **That A and B can always answer.** Both may hold the void original of the lost rewrite, and waited for C (2 of 1,200 seeds). They now store it again.

## Costs

The list takes one extent per rewrite without a write quorum. While it has entries, a fence makes one index lookup for each on every member.
A member without space for a seal that lacks a write quorum gets no watermark, and so refuses writes once its undo space is full.
