#!/bin/busybox sh
# shellcheck shell=sh
# Process 1 of a guest that runs a cluster of its own, and writes files on /dev/nbd0 while its gateway restarts.
# /connect.sh has the manual's command. Any failure ends this process, and so the guest.
set -eu
export PATH=/bin:/usr/bin
/bin/busybox --install /bin
mkdir -p /dev /proc /sys /mnt /run /tmp /var/lock
mount -t devtmpfs devtmpfs /dev
mount -t proc proc /proc
mount -t sysfs sysfs /sys
for module in /modules/*; do insmod "$module"; done
ip link set lo up
hostname guest

fedpool cluster up --dir /run/fedpool --servers 1 --racks 1 --capacity 128MiB --uncapped
# shellcheck disable=SC1091
. /run/fedpool/env
fedpool pool create db --capacity 64MiB --iops 500 --p99 5s --copies 1
EXPORT_NAME=$(fedpool volume create db/disk --size 64MiB | sed -n 's/^Export: //p') sh /connect.sh
/usr/bin/mkfs.ext4 -q /dev/nbd0
mount -t ext4 -o errors=panic /dev/nbd0 /mnt

write_files() {
  for index in $(seq 20); do
    head -c 200000 /dev/urandom | tee "/tmp/$1-$index" | dd "of=/mnt/$1-$index" conv=fsync status=none
  done
}

# The second outage outlasts the kernel's request timeout of 30 s.
for outage in TERM:1 KILL:35; do
  write_files "$outage" &
  writer=$!
  until [ -e "/mnt/$outage-3" ]; do sleep 0.01; done
  kill "-${outage%:*}" "$(cat /run/fedpool/run/gateway.pid)"
  sleep "${outage#*:}"
  [ ! -e "/tmp/$outage-20" ]
  fedpool cluster up --dir /run/fedpool
  wait "$writer"
done

umount /mnt
echo 3 >/proc/sys/vm/drop_caches
mount -t ext4 -o errors=panic /dev/nbd0 /mnt
for file in /tmp/*:*; do cmp "$file" "/mnt/${file#/tmp/}"; done
echo "verified_count=$(find /mnt -type f | wc -l)"
poweroff -f
