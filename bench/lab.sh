#!/bin/bash
# Each call runs the next part of the matrix.
n=$(cat /tmp/lab_count 2>/dev/null || echo 0); echo $((n+1)) > /tmp/lab_count
export TREE=$PWD TOOLS=$PWD/build/release; B=$TOOLS/fedpool
J=write-1-volume-vhost,read-1-volume-vhost
mkdir -p /tmp/gateway
run() { /usr/bin/python3 bench/lab.py --repeats 3 --duration 1 "$@" 2>&1 | tail -n 12; }
OLD="$B --io-threads=0 STEP=256"
case $n in
0) run --duration 2 --roofline --jobs $J old="$OLD" auto4="$B" auto3="$B --io-threads=3" force3="$B --io-threads=3 FORCE=1";;
1) run --duration 2 --jobs $J io0s32="$B --io-threads=0" s64="$B --io-threads=3 STEP=64" s256="$B --io-threads=3 STEP=256" nopoll="$B --io-threads=3 NOPOLL=1";;
2) echo nbd w r, qd512 w r, qd16 w r; run --jobs write-1-volume,read-1-volume,write-qd512-vhost,read-qd512-vhost,write-qd16-vhost,read-qd16-vhost old="$OLD" auto="$B --io-threads=3"
   echo 20; run --servers 20 --jobs $J old="$OLD" auto="$B --io-threads=3";;
3) echo 4vol w r, qd1 w r, sparse w r, 1m w r; run --jobs write-4-volumes-vhost,read-4-volumes-vhost,write-qd1-vhost,read-qd1-vhost,write-sparse-vhost,read-sparse-vhost,write-1m-vhost,read-1m-vhost old="$OLD" auto="$B --io-threads=3";;
4) echo big w r, qemu w r, append; run --jobs write-big,read-big,write-qemu,read-qemu,append-512 old="$OLD" nopoll="$B --io-threads=3 NOPOLL=1 STEP=256" auto="$B --io-threads=3"; /usr/bin/python3 bench/emptycopy.py $B 2>&1 | tail;;
5) run --perf --verify --jobs $J f3="$B --io-threads=3 FORCE=1"
   for j in ${J/,/ }; do perf report -i /tmp/gateway/f3-$j.perf --tid $(cat /tmp/gateway/tids) --no-children --sort tid,sym -g none 2>/dev/null | grep -v '^#' | grep . | grep -E " ($(tr , '|' </tmp/gateway/tids)):" | head -21 | sed -E 's/[0-9]+:fedpool//;s/fedpool:://g;s/client:://;s/ +/ /g' | cut -c1-42; done;;
esac
