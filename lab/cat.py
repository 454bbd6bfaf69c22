import subprocess,sys,re,collections
K=[('device','pread|pwrite|io_uring'),('send','sendmsg'),('receive','recvfrom'),('kernel','')]
U=[('cipher','aes_gcm|IPSec'),('checksums','crc32|xxhash|XXH|KeyedCheck'),('copies','memmove|memset'),('malloc','malloc|_int_free|cfree|unlink_chunk|operator new|operator delete|_cached'),('clock','vdso|clock'),
('space','SpaceBudget|get_usage|_Rb_tree_incr'),('index','Extent(Buffer|Page|Summary)|Leaf|BlockIndex|IndexReader|PageLoader|UndoLog|btree|BlockBitmap|plan_read|BlockRef'),('allocator','FreeSpace|Allocator::|TailAreas|Planner|Reclaimer'),('store','store::(?!BlockWrite|BlockData)'),('shaper','shaper::D|shaper::M|shaper::P'),('replication','replication::|run_until'),('other','')]
out=subprocess.run(['perf','script','-i',sys.argv[1],'-F','ip,sym,dso'],capture_output=True,text=True).stdout
c=collections.Counter();top=collections.Counter()
for s in out.split('\n\n'):
    s=s.strip()
    if not s: continue
    f=s.split('\n')[0]; n=re.sub(r'\(anonymous namespace\)::|fedpool::','',f.split(None,1)[1])
    if 'kernel.kallsyms' in f: c[next(k for k,p in K if re.search(p,s))]+=1
    else:
        m=n.split('(')[0]+n[n.rfind('('):].replace('/tmp/server','')
        if 'serve_' in m: m='replication::'
        c[next(k for k,p in U if re.search(p,m))]+=1
    top[re.sub('store::|replication::','',n)[:28]]+=1
t=sum(c.values());print(' '.join(f'{k}={100*c[k]/t:.1f}' for k,_ in K+U))
print(' | '.join(f'{100*v/t:.1f} {k}' for k,v in top.most_common(int(sys.argv[2]))))
