import sys,os,time,subprocess,psutil,multiprocessing as mp,numpy as np,secrets,contextlib
from pathlib import Path
from shardline import Checkpointer,Shard
from shardline.bench.job import own_store
from shardline.rpc.host_channel import agent_pid,stop_agent
ROWS=int(os.environ.get('ROWS',2112));C=1920
def cpu(p): return sum(time.clock_gettime(~x<<3|2) for x in p)
def state(mesh,r):
    D,T=mesh;d,t=divmod(r,T);s={}
    for l in range(75):
        for k,dt in dict(weight='u2',master='u4',mean='u4',variance='u4').items():
            r0,n,c0,m=0,ROWS,0,C
            if k!='weight': n//=D;r0=d*n
            if l%2: m//=T;c0=t*m
            else: n//=T;r0+=t*n
            s[f'layer{l}.{k}']=Shard(np.ones((n,m),dt),(ROWS,C),(r0,c0),*((d,D) if k=='weight' else (0,1)))
    return s
def job(store,mesh,r,B,n,nodes,L):
    s=state(mesh,r);W=mesh[0]*mesh[1];H=[f'h{x}' for x in range(-(-W//8))]
    for i in range(n or 1):
        B.wait()
        if r==0:
            for h in range(3): stop_agent(store,f'h{h}')
        B.wait()
        with Checkpointer(store,'p',rank=r,world_size=W,launch=f'{L}{i}',host=f'h{r//8}',**(dict(read_only=True) if n and os.environ.get('T_RO') else dict(overwrite=True,stall_limit=100))) as c:
            B.wait()
            if not n: c.commit(1,s);return
            if r==0:
                R=dict(ag=[agent_pid(store,h) for h in H],ws=[p.pid for p in psutil.Process().parent().children() if 'cold.py' in ' '.join(p.cmdline())],nodes=nodes);pf=[]
                if i==n-1 and os.environ.get('PERF'): pf=[subprocess.Popen(f'exec perf record -q -g -F 999 -o /tmp/{k}.data -p {",".join(map(str,v))}',shell=True) for k,v in R.items()]
                if i==n-2 and os.environ.get('PERF'): pf=[subprocess.Popen(f'exec /tmp/spy/bin/py-spy record -g -F -r 400 --nonblocking -f raw -o /tmp/{k}.txt -p {R[k][0]} >/dev/null',shell=True) for k in('ag','nodes')]
                io=lambda:np.sum([(x.read_bytes/1e9,x.read_count) for p in nodes for x in [psutil.Process(p).io_counters()]],0)
                time.sleep(2 if pf else 0);b={k:cpu(v) for k,v in R.items()};i0=io()
            B.wait();t=time.time();c.restore(s);B.wait()
            if r==0:
                print(round(time.time()-t,2),end=' ',flush=True)
                if i==n-1: print([round(cpu(v)-b[k],1) for k,v in R.items()],*(io()-i0).round(1),flush=True)
                for p in pf: p.send_signal(2)
                for p in pf: p.wait()
            B.wait()
def launch(store,mesh,n,nodes):
    B=mp.Barrier(mesh[0]*mesh[1]);L=secrets.token_hex(4)
    P=[mp.Process(target=job,args=(store,mesh,r,B,n,nodes,L)) for r in range(B.parties)]
    [p.start() for p in P];[p.join() for p in P]
def raw():
    import mmap,random
    from concurrent.futures import ThreadPoolExecutor as P
    n=4<<20;bs=[mmap.mmap(-1,n,mmap.MAP_PRIVATE) for _ in range(48)]
    for b in bs:b.madvise(mmap.MADV_HUGEPAGE);b[:]=bytes(n)
    J=sorted((o,f) for p in D.glob('**/saves/*/*/*') for f in [os.open(p,os.O_RDONLY|os.O_DIRECT)] for o in range(0,p.stat().st_size,n))
    for r in 1,0,1,0:
        it=iter(random.sample(J,len(J)) if r else J);t=time.time()
        with P(48) as p:list(p.map(lambda b:[os.preadv(f,[b],o) for o,f in it],bs))
        print('rand' if r else 'seq',round(time.time()-t,2),end=' ')
    print(flush=True)
with contextlib.ExitStack() as S:
    if os.environ.get('S3'):
        sys.path.append('tests/support');from s3_server import S3Server;import tempfile
        sv=S.enter_context(S3Server(Path(S.enter_context(tempfile.TemporaryDirectory(dir='/tmp')))));os.environ.update(sv.env);store=sv.new_address()
        nodes=[p.pid for p in psutil.Process().children(True) if p.name()=='minio']
    else:
        st=S.enter_context(own_store(D:=Path(__import__('tempfile').mkdtemp(dir=os.environ.get('D','/tmp')))));store=st.store;nodes=[p.pid for p in st.processes if p.role=='node']
    for h in range(3): S.callback(stop_agent,store,f'h{h}')
    launch(store,(4,4),0,nodes)
    for a in sys.argv[1:]:
        m,*v=a.split(',');v={'T_'+x.split('=')[0]:x.split('=')[1] for x in v};os.environ.update(v);print(a,end=' ',flush=True)
        if m=='raw': raw();continue
        [Path('/tmp',k).touch() for k in v]
        launch(store,tuple(map(int,m.split('x'))),int(os.environ.get('N',3)),nodes);[(os.environ.pop(k),os.unlink('/tmp/'+k)) for k in v]
