"""Interleaves builds and prints CPU time per request by role. NAME='[VAR=VALUE...] BINARY [FLAG...]'"""
import argparse, os, shlex, signal, statistics, subprocess, sys, tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
sys.path[:0] = ["bench", "tools"]
from comparison import fio, systems
p = argparse.ArgumentParser()
p.add_argument("builds", nargs="+"); p.add_argument("-m", default="tmpfs"); p.add_argument("-j", default="read")
p.add_argument("-r", type=int, default=3); p.add_argument("-d", type=int, default=1); p.add_argument("--perf"); p.add_argument("--during"); p.add_argument("-c", action="store_true")
a = p.parse_args()
import re, struct
knob_file = tempfile.NamedTemporaryFile(dir="/dev/shm"); os.environ["KNOBS"] = knob_file.name
def set_knobs(text):
    v = [0] * 128
    for k, x in re.findall(r"([A-Z])(\d*)", text): v[ord(k)] = int(x or 1)
    os.pwrite(knob_file.fileno(), struct.pack("128i", *v), 0)
set_knobs("")
def count_segments(): return int([l for l in open("/proc/net/snmp") if l.startswith("Tcp:")][1].split()[11])
signal.signal(signal.SIGTERM, signal.default_int_handler)
JOBS = dict(fio.JOBS_BY_NAME, tail=fio.Job("tail", "rw=randwrite bs=4k write_lat_log=/tmp/speed-tail", 1), sparse=fio.Job("sparse", "rw=randrw rwmixread=50 bs=4k rate_iops=250,250 rate_process=poisson", 2))
def read_counters(pids):
    ns = sw = 0
    for pid in pids:
        for t in Path(f"/proc/{pid}/task").iterdir():
            f = (t / "schedstat").read_text().split(); ns += int(f[0]); sw += int(f[2])
    return ns, sw
with ExitStack() as stack:
    def start(b):
        name, _, cmd = b.partition("="); words = shlex.split(cmd)
        d = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="speed-", dir=systems.MEDIUM_DIRECTORIES[a.m])))
        if words[0].endswith("_cluster.sh"):
            s = systems.start_peer(stack, d, Path(words[0]).absolute())
        elif words[0] == "null":
            s = systems.start_null_server(stack, d, uses_tcp=False)
        else:
            env = [w for w in words if "=" in w and w[0].isupper()]; words = words[len(env):]
            g = " ".join(w[2:] for w in words if w.startswith("g:")); sv = " ".join(w[2:] for w in words if w.startswith("s:"))
            w = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "w"
            subprocess.run(["sh", "-c", f"cat > {w}; chmod +x {w}"], text=True, input=f'#!/bin/sh\ncase "$*" in *"gateway run"*) x="{g}";; *"server run"*) x="{sv}";; esac\nexec env {" ".join(env)} {Path(words[0]).absolute()} "$@" $x\n')
            s = systems.start_fedpool(stack, d, w, [x for x in words[1:] if x[0] == "-"])
        fio.fill_volumes(s)
        return name, s
    with ThreadPoolExecutor(3) as ex: started = dict(ex.map(start, a.builds))
    for jn in a.j.split(","):
        rows = defaultdict(list); jn, *variants = jn.split(":"); print(jn)
        for r in range(a.r):
            def measure(name, s, k):
                set_knobs(k); seg = count_segments()
                side = None
                if a.perf: side = subprocess.Popen(f"perf record -q -F 5000 -g -o {a.perf}-{name}-{jn}-g.data -p {s.process_ids[0]} sleep {a.d+0.5} & perf record -q -F 5000 -g -o {a.perf}-{name}-{jn}-s.data -p {','.join(map(str, s.process_ids[1:]))} sleep {a.d+0.5}; wait", shell=True)
                if a.during: side = subprocess.Popen(a.during.format(g=s.process_ids[0], s=s.process_ids[1], name=name, job=jn), shell=True)
                g0, s0 = read_counters(s.process_ids[:1]), read_counters(s.process_ids[1:])
                x = fio.measure_job(s, JOBS[jn], a.d)
                g1, s1 = read_counters(s.process_ids[:1]), read_counters(s.process_ids[1:])
                if side: side.wait()
                n = x.iops * a.d; g = (g1[0]-g0[0])/n/1e3; sv = (s1[0]-s0[0])/n/1e3
                rows[name].append((x.iops/1e3, x.mean_us, x.p99_us, x.fio_cpu_us+g+sv, x.fio_cpu_us, g, sv, (g1[1]-g0[1])/n, (s1[1]-s0[1])/n, (count_segments()-seg)/n))
                if jn == "tail":
                    v = [int(l.split(",")[1]) // 1000 for l in open("/tmp/speed-tail_lat.1.log")]; t = len(v) // 10
                    print(name, [sum(x > 300 for x in v[i*t:i*t+t]) for i in range(10)], v[:200:25])
            with ThreadPoolExecutor(9 if a.c else 1) as ex:
                list(ex.map(measure, *zip(*[(n + k, s, k) for k in variants or [""] for n, s in started.items() if not k or n == "x"])))
        for name, v in rows.items():
            c = list(zip(*v)); m = [statistics.median(i) for i in c]
            print(f"{name} {m[0]:.3g}k({min(c[0]):.3g}-{max(c[0]):.3g}) {m[1]:.0f}/{m[2]:.0f}us cpu {m[3]:.1f}({min(c[3]):.0f}-{max(c[3]):.0f})={m[4]:.1f}+{m[5]:.1f}+{m[6]:.1f} w{m[7]:.2f} {m[8]:.2f} s{m[9]:.2f}", flush=True)
