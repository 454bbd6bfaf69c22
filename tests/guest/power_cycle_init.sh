#!/bin/busybox sh
# shellcheck shell=sh
# Process 1 of a guest that runs four servers, with their data on /dev/vda and their host records on /dev/vdb. The
# kernel argument `boot` selects the steps. The test cuts the power after the last one, and any failure ends the guest.
set -eu
export PATH=/bin:/usr/bin
export FEDPOOL_JOIN=127.0.0.1:7100,127.0.0.1:7101,127.0.0.1:7102,127.0.0.1:7103 FEDPOOL_SECRET_FILE=/data/secret
/bin/busybox --install /bin
mkdir -p /dev /proc /sys /tmp /data /var/lib/fedpool-host
mount -t devtmpfs devtmpfs /dev
mkdir /dev/shm
mount -t proc proc /proc
mount -t sysfs sysfs /sys
for module in /modules/*; do insmod "$module"; done
mount -t ext4 /dev/vda /data
mount -t ext4 /dev/vdb /var/lib/fedpool-host
ip link set lo up
hostname guest

wait_until() {
  for _ in $(seq 240); do
    if "$@"; then return; fi
    sleep 0.5
  done
  tail -n20 /tmp/*.log
  return 1
}

has_output() {
  pattern=$1
  shift
  "$@" | grep -q "$pattern"
}

# Starts the gateway, and each server except "$1".
start_processes() {
  for index in 0 1 2 3; do
    [ "s$index" != "$1" ] || continue
    fedpool server run --name "s$index" --rack "r$index" --listen "127.0.0.1:710$index" --data-dir "/data/s$index" \
      --capacity 64MiB --iops 1000 --bandwidth 50MiB/s --latency 1ms --busy-poll 0 --trust-host-record \
      2>"/tmp/s$index.log" &
    echo $! >"/tmp/s$index.pid"
    wait_until grep -q " serves " "/tmp/s$index.log"
  done
  fedpool gateway run --nbd-socket /tmp/nbd.sock --serial-poll 0 2>/tmp/gateway.log &
  wait_until test -S /tmp/nbd.sock
}

run_request() {
  qemu-io -f raw -c "$1 -P $2 0 256k" "nbd+unix:///db/disk?socket=/tmp/nbd.sock" >/tmp/request.log
}

# Writes a block pattern, and waits until the records have it.
write_pattern() {
  run_request write "$1"
  sleep 3
}

run_first_boot() {
  fedpool secret create /data/secret
  start_processes ""
  wait_until fedpool cluster init
  wait_until fedpool pool create db --capacity 1MiB --iops 100 --p99 5s --copies 2
  wait_until fedpool volume create db/disk --size 1MiB
  wait_until has_output '"healthy"' fedpool pool show db --json
  fedpool pool show db --json | tr -d ' \n' | sed 's/.*"members":\["\(s.\)","\(s.\)"\].*/\1 \2\n/' >/data/members
  read -r _ survivor </data/members

  fsfreeze --freeze /var/lib/fedpool-host
  write_pattern 1
  wait_until has_output "no host record" fedpool cluster status
  run_request write 2
  fsfreeze --unfreeze /var/lib/fedpool-host
  wait_until sh -c '! fedpool cluster status | grep -q "no host record"'

  kill -STOP "$(cat "/tmp/$survivor.pid")"
  cp -a "/data/$survivor" /data/backup
  kill -CONT "$(cat "/tmp/$survivor.pid")"
  sync
  wait_until has_output '"healthy"' fedpool pool show db --json
  write_pattern 3
}

# One replica stays down, and no operator acts.
run_second_boot() {
  read -r lost _ </data/members
  start_processes "$lost"
  wait_until run_request read 3
  [ "$(cat /tmp/s?.log | grep -c "is not as")" = 0 ]
  write_pattern 4
}

run_third_boot() {
  read -r _ survivor </data/members
  cp /data/backup/* "/data/$survivor"
  start_processes ""
  grep "is not as" "/tmp/$survivor.log"
  [ "$(cat /tmp/s?.log | grep -c "is not as")" = 1 ]
  wait_until has_output '"healthy"' fedpool pool show db --json
  run_request read 4
}

# shellcheck disable=SC2154
"run_${boot}_boot"
echo "the $boot boot has passed"
sleep 600
