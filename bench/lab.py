#!/usr/bin/python3
"""lab.py [--perf] [--repeats N] --jobs a,b NAME='BINARY [gateway flags]'..."""
import argparse, os, sys, shlex, tempfile, subprocess, time, statistics, json
from contextlib import ExitStack
from pathlib import Path
from dataclasses import replace
sys.path[:0]=[os.environ.get('TREE','/work/wt/gateway')+x for x in ('/tools','/bench')]
os.environ['FEDPOOL_HOST_RECORD_DIR']='/dev/shm/gateway/records'
os.makedirs('/dev/shm/gateway/records',exist_ok=True)
from comparison import systems, fio
from comparison.jobs import JOBS, Topology, Job
from comparison.measurement import Runner
for op in ('read','write'):
    JOBS[f'{op}-big']=Job(op,8,request_bytes=1<<20,is_sequential=True,uses_vhost_user=True)
    for d in (4,16,32,512): JOBS[f'{op}-qd{d}-vhost']=Job(op,d,uses_vhost_user=True)
p=argparse.ArgumentParser(); p.add_argument('builds',nargs='+'); p.add_argument('--jobs'); p.add_argument('--perf',action='store_true'); p.add_argument('--repeats',type=int,default=3); p.add_argument('--duration',type=int,default=2); p.add_argument('--roofline',action='store_true'); p.add_argument('--verify',action='store_true'); p.add_argument('--servers',type=int,default=6);p.add_argument('--gcpus')
a=p.parse_args()
orig=systems.FedpoolCluster.start_gateway
def threads(pid):
    r={}
    for t in Path(f'/proc/{pid}/task').iterdir():
        s=(t/'schedstat').read_text().split(); r[t.name]=(int(s[0]),int(s[1]),int(s[2]))
    return r
def segs():
    n,v=(l.split() for l in Path('/proc/net/snmp').read_text().splitlines() if l.startswith('Tcp:')); return int(v[n.index('OutSegs')])
with ExitStack() as stack:
    S={}
    for b in a.builds:
        name,_,cmd=b.partition('='); binary,*words=shlex.split(cmd); flags=[w for w in words if w[0]=='-']; env=dict(w.split('=') for w in words if w[0]!='-')
        def sg(self,n,*f):
            self.cli.environment.update(env); r=orig(self,n,*f,*flags)
            for k in env: del self.cli.environment[k]
            return r
        systems.FedpoolCluster.start_gateway=sg
        d=Path(stack.enter_context(tempfile.TemporaryDirectory(dir='/dev/shm/gateway')))
        S[name]=systems.start_fedpool(stack,d,[binary],Topology(a.servers,3),50)
        fio.fill_volumes(S[name])
        if a.gcpus: subprocess.run(['taskset','-apc',a.gcpus,str(S[name].process_ids['gateway'])],stdout=subprocess.DEVNULL)
    runner=Runner(Path(os.environ.get('TOOLS','/tmp/gateway/base')),a.duration); R={}
    for i in range(a.repeats):
        for j in a.jobs.split(','):
            for name,s in S.items():
                pid=s.process_ids['gateway']
                pf=subprocess.Popen(['perf','record','-q','-g','-F','5000','-o',f'/tmp/gateway/{name}-{j}.perf','-p',','.join(map(str,s.process_ids.values())) if 'sparse' in j else str(pid)]) if a.perf else None
                if pf: time.sleep(.3)
                open('/tmp/gateway/tids','w').write(','.join(t.name for t in Path(f'/proc/{pid}/task').iterdir() if 'io' not in (t/'comm').read_text()))
                t0=threads(pid); x=runner.measure_job(s,JOBS[j]); t1=threads(pid)
                if pf: pf.send_signal(2); pf.wait()
                n=x.iops*a.duration
                D=sorted(([v[k]-t0.get(t,(0,0,0))[k] for k in range(3)] for t,v in t1.items()),reverse=True)
                R.setdefault((j,name),[]).append((x.iops/1e3,x.mean_us,x.gateway_cpu_us,D[0][0]/1e3/n,D[0][0]/1e9/a.duration,D[0][1]/1e9/a.duration,sum(d[2] for d in D)/n,x.server_cpu_us))
            if a.roofline:
                x=runner.measure_roofline(JOBS[j]); R.setdefault((j,'roofline'),[]).append((x.iops/1e3,x.mean_us,x.gateway_cpu_us,0,0,0,0,x.server_cpu_us))
    for name in dict.fromkeys(n for _,n in R):
        print(name,*('%.3g(%.3g-%.3g) g%.1f m%.1f b%.2f s%.0f |'%(m[0],min(x[0] for x in v),max(x[0] for x in v),m[2],m[3],m[4],m[7]) for (j,n),v in R.items() if n==name for m in [[statistics.median(c) for c in zip(*v)]]))
    for (j,name),v in {}.items():
        print(f'{j:22}{name:9}',*(f'{l}={statistics.median(c):.3g}'+(f'({min(c):.3g}-{max(c):.3g})' if l in('k','gw','main') else '') for l,c in zip(('k','us','gw','main','busy','runq','wake','srv'),zip(*v))))
    if a.verify:
        for j in a.jobs.split(','): runner.verify_job(list(S.values())[-1],JOBS[j])
        print('verified')
print(open('/proc/loadavg').read())
