n=$(cat /tmp/server/count 2>/dev/null || echo 0); echo $((n+1)) > /tmp/server/count
m() { /usr/bin/python3 lab/m.py "$@" 2>&1 | sed 's/kIOPS//;s/server_us//;s/-server//;s/ratio//;s/\(\.[0-9]\)[0-9]\([ )-]\)/\1\2/g;s/gw \([0-9.]*\) ([^)]*)/g\1/' | grep -v '^[0-9]'; }
w() { bash lab/wrap "$@"; }
case $n in
0) m -R -r 3 write-1-server base index hash space loop frames malloc lto; m -R -r 3 read-1-server base hash loop malloc lto;;
1) w d0 x X_D=0; w r64 x X_R=64; w r128 x X_R=128 X_D=50; w np x X_NP=1; w huge x GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=16777216:glibc.malloc.mmap_threshold=33554432; w mi x LD_PRELOAD=libmimalloc.so.2
   m -r 3 write-1-server x r64 r128 np huge;;
2) w i1024 x X_I=1024; w i64 x X_I=64;  w r4 x X_R=4 X_D=50; m -r 3 read-1-server x i1024 r4 np huge; m -d -r 3 write-4-volumes base space malloc;;
3) w io1 lto X_IO=1; w io2 lto X_IO=2; w b16 lto X_B=16; m -r 3 write-1-server lto io1 io2; m -r 3 read-1-server lto b16 io1 io2; m -R -r 3 write-4-volumes,write-1m base lto io2;;
4) m -p -r 1 write-1-server base malloc; python3 lab/cat.py /tmp/server/base.write-1-server.perf 0; python3 lab/cat.py /tmp/server/malloc.write-1-server.perf 38;;
5) m -p -r 1 read-1-server base malloc; python3 lab/cat.py /tmp/server/base.read-1-server.perf 0; python3 lab/cat.py /tmp/server/malloc.read-1-server.perf 38;;
esac
