"""Runs one small fleet per variant at the same time, and prints the cores that each role takes."""
import json, os, shutil, subprocess, sys, tempfile, time
from pathlib import Path
s = json.load(open(os.environ["SCENARIO"]))
s['events'] = []; s['duration_s'] = 100; s['fleet']['racks'] = 8
for g in s['fleet']['generations']: g['count'] //= 6
s['pools'] = s['pools'][1:3]; s['pools'][0]['count'] = 3; s['pools'][1]['count'] = 13; s['pools'][1]['load'].update(burst=None, rate_fraction=.33)
d = Path(tempfile.mkdtemp(dir='/dev/shm', prefix='speed-')); (d/'s.json').write_text(json.dumps(s)); runs = {}
def children(p):
    for t in Path(f'/proc/{p.pid}/task').iterdir():
        try:
            for c in (t/'children').read_text().split():
                a = Path(f'/proc/{c}/cmdline').read_text()
                role = 0 if 'gateway\0run' in a else 1 if 'server\0run' in a else 2 if 'nbd_load\0' in a.split('\0')[0] + '\0' else None
                if role is not None: yield c, role
        except OSError: pass
def read_cpu(p):
    v = [0] * 6
    for c, role in children(p):
        for t in Path(f'/proc/{c}/task').iterdir():
            f = (t/'schedstat').read_text().split(); v[role] += int(f[0]) / 1e9; v[3 + role] += int(f[2]) / 1e3
    return v
try:
    for i, b in enumerate(sys.argv[1:]):
        name, _, cmd = b.partition('='); w = d/name; w.write_text(f'#!/bin/sh\nexec env {cmd} "$@"\n'); w.chmod(0o755)
        runs[name] = subprocess.Popen(['/usr/bin/python3', os.environ["RUNNER"], w, d/'s.json'], env=os.environ | {'TMPDIR': str(d), 'BASE_PORT': str(13000 + 50*i)}, stdout=subprocess.DEVNULL)
    for _ in range(120):
        if all(sum(r == 2 for _, r in children(p)) == 16 for p in runs.values()): break
        time.sleep(1)
    time.sleep(12)
    rows = {n: [] for n in runs}
    for _ in range(3):
        a = {n: read_cpu(p) for n, p in runs.items()}; time.sleep(4)
        for n, p in runs.items(): rows[n].append([(y - x) / 4 for x, y in zip(a[n], read_cpu(p))])
    for n, r in rows.items(): print(n, *(f"{l} " + " ".join(f"{x[i]:.3f}" for x in r) for i, l in enumerate(["gateway", "servers", "load"])), f"wake-ups {r[1][3]:.1f}k {r[1][4]:.1f}k")
    if "DURING" in os.environ: subprocess.run(os.environ["DURING"], shell=True)
finally:
    for p in runs.values(): p.terminate()
    for p in runs.values(): p.wait()
    shutil.rmtree(d)
