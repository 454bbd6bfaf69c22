#!/bin/busybox sh
# shellcheck shell=sh
# Process 1 of the guest. It changes and verifies a database and files on /dev/vda until the console gets a line.
# Any failure ends this process, and so the guest.
set -eu
/bin/busybox --install /bin
mkdir -p /dev /proc /mnt
mount -t devtmpfs devtmpfs /dev
mount -t proc proc /proc
for module in /modules/*; do insmod "$module"; done
mount -t ext4 -o discard,errors=panic /dev/vda /mnt
cd /mnt

run_sql() {
  sqlite3 -bail bank.db "PRAGMA synchronous=EXTRA; $1"
}

verify_disk_contents() {
  echo 3 >/proc/sys/vm/drop_caches
  [ "$(run_sql 'PRAGMA integrity_check')" = ok ]
  [ "$(run_sql 'SELECT count(*) FROM inconsistent_accounts')" = 0 ]
  for file in files/*; do
    [ ! -e "$file" ] || echo "${file#files/}  $file" | md5sum -cs
  done
  echo "verified_count=$(run_sql 'SELECT count(*) FROM transfers')"
}

# A file is named after its checksum.
replace_oldest_file() {
  dd if=/dev/urandom of=new bs=70001 count=3 conv=fsync status=none
  mv new "files/$(md5sum new | cut -c-32)"
  # shellcheck disable=SC2012
  ls -td files/* | tail -n+30 | xargs rm -f
}

mkdir -p files
(head -n1 /dev/console && touch /stop) &
until [ -e /stop ]; do
  verify_disk_contents
  for _ in 1 2 3 4 5 6 7 8 9 10; do
    count=$(run_sql 'INSERT INTO transfers VALUES (abs(random()) % 1000, abs(random()) % 1000, randomblob(2000));
                     SELECT last_insert_rowid()')
    echo "committed_count=$count"
    replace_oldest_file
  done
done
verify_disk_contents
cd /
umount /mnt
echo "unmounted_count=1"
poweroff -f
