#!/usr/bin/python3
"""ab.py [-j jobs] [-r n] [-d s] [-m medium] [-p] name='[ENV=v] bin flags' ... ; name 'vita' is the peer"""
import sys,os,argparse,tempfile,subprocess,statistics,glob,signal,threading,time,resource
R=os.environ.get('ROOT','/work/clones/speed'); sys.path[:0]=[R+'/tools',R+'/bench']
from contextlib import ExitStack
from pathlib import Path
from comparison import fio,systems
signal.signal(signal.SIGTERM, signal.default_int_handler)
p=argparse.ArgumentParser();p.add_argument('v',nargs='+');p.add_argument('-j',default='read,write');p.add_argument('-r',type=int,default=3);p.add_argument('-d',type=int,default=2);p.add_argument('-m',default='tmpfs');p.add_argument('-p',action='store_true')
p.add_argument('-x',default='-')
a=p.parse_args()
import struct
XF=tempfile.NamedTemporaryFile(buffering=0);os.environ['X_FILE']=XF.name
def setx(t):
    v=[0]*4093
    for kv in t.split(','):
        if '=' in kv:
            k,x=kv.split('=');i=0
            for c in b'X_'+k.encode(): i=(i*131+c)%4093
            v[i]=int(x)+1
    XF.seek(0);XF.write(struct.pack('4093q',*v))
def snap(pids):
    ns=cs=u=s=0
    for q in pids:
        for t in glob.glob(f'/proc/{q}/task/*'):
            try: f=open(t+'/schedstat').read().split(); ns+=int(f[0]); cs+=int(f[2])
            except OSError: pass
        f=open(f'/proc/{q}/stat').read().rpartition(')')[2].split(); u+=int(f[11]); s+=int(f[12])
    return (u+s)*1e4,cs,u*1e4
with ExitStack() as st:
    S={}
    for v in a.v:
        n,_,c=v.partition('=');w=c.split();d=Path(st.enter_context(tempfile.TemporaryDirectory(prefix='sp-',dir=systems.MEDIUM_DIRECTORIES[a.m])))
        if n=='vita': S[n]=systems.start_peer(st,d,Path('/tmp/peer/vitastor_cluster.sh'))
        elif n=='null': S[n]=systems.start_null_server(st,d,uses_tcp=False)
        else:
            e={}
            while '=' in w[0]: k,x=w.pop(0).split('=',1); e[k]=x
            os.environ.update(e); setx(','.join(f'{k}={x}' for k,x in e.items() if x.isdigit())); S[n]=systems.start_fedpool(st,d,Path(w[0]),w[1:])
            for k in e: del os.environ[k]
        fio.fill_volumes(S[n])
    for j in a.j.split(','):
        res={}
        for r in range(a.r):
            for n,s,t in [(n+' '+t,s,t) for n,s in S.items() for t in a.x.split()]:
                setx(t);res.setdefault(n,[]);P=s.process_ids; g0,s0=snap(P[:1]),snap(P[1:]); c0=resource.getrusage(resource.RUSAGE_CHILDREN).ru_nvcsw
                x=fio.measure_job(s,fio.JOBS_BY_NAME[j],a.d); g1,s1=snap(P[:1]),snap(P[1:]); N=x.iops*a.d
                res[n].append([x.iops/1e3,1e6/x.iops_per_core,x.mean_us,x.p99_us,x.fio_cpu_us,(resource.getrusage(resource.RUSAGE_CHILDREN).ru_nvcsw-c0)/N]+[(y-z)/N for y,z in zip(g1+s1,g0+s0)])
        print(j)
        for n,rs in res.items():
            c=list(zip(*rs));m=[statistics.median(x) for x in c]
            if os.environ.get('SHORT'): print(f'{n} {m[0]:.3g}({min(c[0]):.3g}-{max(c[0]):.3g}) c{m[1]:.0f}={m[4]:.0f}+{m[6]:.0f}+{m[9]:.0f} {m[2]:.0f}/{m[3]:.0f}'); continue
            print(f'{n} {m[0]:.1f}k({min(c[0]):.1f}-{max(c[0]):.1f}) cpu {m[1]:.1f}({min(c[1]):.1f}-{max(c[1]):.1f}) lat {m[2]:.0f}/{m[3]:.0f} f {m[4]:.1f} w{m[5]:.2f} g {m[6]:.1f} u{m[8]:.1f} w{m[7]:.2f} s {m[9]:.1f} u{m[11]:.1f} w{m[10]:.2f}',flush=True)
        if a.p:
            for n,s in S.items():
                t=threading.Thread(target=fio.measure_job,args=(s,fio.JOBS_BY_NAME[j],3));t.start();time.sleep(.8)
                kids=[k for f in glob.glob(f'/proc/{os.getpid()}/task/*/children') for k in open(f).read().split() if open(f'/proc/{k}/comm').read().strip()=='fio']
                ps=[subprocess.Popen(['perf','record','-q','-g','-F','2500','-o',f'/tmp/sp/{n}.{j}.{k}','-p',','.join(map(str,q)),'--','sleep','1.8']) for k,q in (('g',s.process_ids[:1]),('s',s.process_ids[1:]),('f',kids)) if q]
                t.join();[q.wait() for q in ps]
