# usage: m.py [-p] [-d] [-r N] job[,job] name=binary...
import sys,os,tempfile,subprocess,statistics,argparse,shlex
sys.path[:0]=['./bench','./tools']
from contextlib import ExitStack
from pathlib import Path
from comparison import fio,systems
from comparison.jobs import JOBS
from comparison.measurement import Runner
a=argparse.ArgumentParser();a.add_argument('-p',action='store_true');a.add_argument('-d',action='store_true');a.add_argument('-v',action='store_true');a.add_argument('-R',action='store_true');a.add_argument('-r',type=int,default=7);a.add_argument('-x');a.add_argument('-s',action='store_true');a.add_argument('jobs');a.add_argument('builds',nargs='+');a=a.parse_args()
r=Runner(Path('/tmp/server/base'),2 if a.p else 1)
names=a.jobs.split(',')
for top in dict.fromkeys(JOBS[n].topology for n in names):
  with ExitStack() as st:
    S={}
    for b in a.builds:
        n,_,c=b.partition('=')
        d=Path(st.enter_context(tempfile.TemporaryDirectory(dir='/tmp/server' if a.d else '/dev/shm/server')))
        S[n]=systems.start_fedpool(st,d,shlex.split(c or f'/tmp/server/{n}/fedpool'),top,50); fio.fill_volumes(S[n])
    for j in [n for n in names if JOBS[n].topology==top]:
        R={n:[] for n in S}
        if a.R: R['roofline']=[]
        for i in range(a.r):
            if a.s:
                from concurrent.futures import ThreadPoolExecutor
                for n,v in zip(S,ThreadPoolExecutor(8).map(lambda s:r.measure_job(s,JOBS[j]),S.values())): R[n].append(v)
                continue
            for n,s in S.items():
                p=None
                if a.p and i==a.r-1: p=subprocess.Popen(['perf','record','-q','-e','cpu-clock','-F','10000','-g','-o',f'/tmp/server/{n}.{j}.perf','-p',str(s.process_ids['server-0']),'--','sleep','2'])
                if a.x and i==a.r-1: p=subprocess.Popen(a.x.replace('PID',str(s.process_ids['server-0'])),shell=True)
                R[n].append(r.measure_job(s,JOBS[j]))
                if p: p.wait()
            if a.R: R['roofline'].append(r.measure_roofline(JOBS[j]))
        for n,v in R.items():
            f=lambda g:"%.2f (%.2f-%.2f)"%(statistics.median(map(g,v)),min(map(g,v)),max(map(g,v)))
            print(j,n,'kIOPS',f(lambda s:s.iops/1e3),'server_us',f(lambda s:s.server_cpu_us),'gw',f(lambda s:s.gateway_cpu_us),'ratio %.2f'%statistics.median(x.server_cpu_us/y.server_cpu_us for x,y in zip(v,list(R.values())[0])),flush=True)
        if a.v: r.verify_job(list(S.values())[-1],JOBS[j])
print(open('/proc/loadavg').read())
