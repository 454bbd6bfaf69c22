#!/usr/bin/python3
import sys,os,time,subprocess,tempfile
sys.path[:0]=['tools','bench']
os.environ['FEDPOOL_HOST_RECORD_DIR']='/dev/shm/gateway/records'
from contextlib import ExitStack
from pathlib import Path
from comparison.systems import FedpoolCluster
from harness.load import make_nbd_uri
import resource
def cpu(c): return [round(sum(time.clock_gettime(~p<<3|2) for n,p in c.process_ids.items() if (n=='gateway')==g),2) for g in (1,0)]+[round(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]),2)]
for b in sys.argv[1:]:
  with ExitStack() as st:
    d=Path(st.enter_context(tempfile.TemporaryDirectory(dir='/dev/shm/gateway')))
    c=FedpoolCluster(st,d,Path(b),12); s=c.start_gateway('gateway'); c.start_servers('--capacity=2TiB','--allocation=sparse')
    u=make_nbd_uri(s,c.create_volumes('p',1,2<<20)[0]); print(b,len(c.cli.run('pool','show','p').splitlines()))
    for cmd in (['nbdcopy',u,d/'out'],['nbdcopy',u,d/'out'],['nbdinfo','--map',u],['qemu-img','convert','-f','raw',u,d/'out2']):
        pf=subprocess.Popen(['perf','record','-q','-g','-F','2000','-o',f'/tmp/gateway/{cmd[0]}.perf','-p',str(c.process_ids['gateway'])])
        t=time.time(); c0=cpu(c); subprocess.check_call(cmd,stdout=subprocess.DEVNULL); print(cmd[0],round(time.time()-t,2),[round(y-x,2) for x,y in zip(c0,cpu(c))],flush=True); pf.send_signal(2); pf.wait()
