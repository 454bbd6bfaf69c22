# Scrambled device ends

udev probes the first 4 MiB and the last 2 MiB of every block device, and [acted on tenant data](bugs/disk_identity/host-probes-tenant-data.md)
there. The fix had to cover disks that are sold out, and disks that are used without a partition.

| Option | Result |
|---|---|
| A udev rule alone | Covers only named partitions, and neither an initramfs nor `mdadm --assemble --scan`. Kept for the upgrade. |
| Never allocate the ends | Not built. It takes capacity that is already sold, and a log device of 1 MiB has nothing but ends. Retained blocks, shared blocks, index pages and tail areas would each need a way to move, and the disk is exposed until they have. |
| Scramble the whole device | Not built. It copies every block of every request, and the conversion rewrites the whole disk. |
| **Scramble the ends and the log device** | One wrapper of the device. No address and no capacity changes. |

The pad is the same for every sector. It is no encryption: it only has to be unknown to tenants, who never see the device.

The conversion changes live blocks in place, and a power loss may keep any sectors of a write. A copy of each step in a spare region
would do, but a full disk has none that is simple to find. Scrambling always inverts the lowest bit of a sector, so one stored bit per
sector tells whether it is done. The bits of 1 MiB fit the superblock's own sector, which makes a chunk three writes.
`ScramblingTest` cuts the power, and fails a write that stays cached, at every write of the conversion.

Tests that search a small disk for tenant data no longer found it, and two of them kept passing without their fault. They now use
`toggle_scrambling`.
