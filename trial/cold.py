"""The layout of peers.py in NumPy. Arguments: raw | [w|s]MESH[,patches][,tl][,perf]; w keeps the agents, s saves."""
import sys,os,time,subprocess,psutil,multiprocessing as mp,numpy as np,secrets,contextlib,glob,collections,tempfile
from pathlib import Path
from shardline import Checkpointer,Shard
from shardline.bench.job import own_store
from shardline.rpc.host_channel import agent_pid,stop_agent
from shardline.bench.meters import peak_memory_bytes
ROWS=int(os.environ.get('ROWS',2112));C=1920;TL='/tmp/cold-tl'
def meter(pids):
    w=0
    for p in pids:
        for f in glob.glob(f'/proc/{p}/task/*/schedstat'):
            with contextlib.suppress(OSError): w+=int(open(f).read().split()[1])
    return np.array([sum(time.clock_gettime(~x<<3|2) for x in pids),w/1e9,sum(int(open(f'/proc/{p}/stat').read().rsplit(')')[1].split()[7]) for p in pids)/1e3,*np.array(open(f'/proc/{pids[0]}/schedstat').read().split()[:2],float)/1e9])
def disk(): return np.array([l.split()[3:14] for l in open('/proc/diskstats') if l.split()[2]=='vda'][0],float)
def tcp():
    l=[x.split() for f in('netstat','snmp') for x in open('/proc/net/'+f) if x.startswith('Tcp')];d=dict(zip(l[0]+l[2],l[1]+l[3]))
    return np.array([int(d[k]) for k in('TCPOFOQueue','RetransSegs','TCPTimeouts','DelayedACKs')])
def say_disk(d,t): return f'io {(d[2]+d[6])*512/1e9:.1f}GB {(d[2]+d[6])/2/max(d[0]+d[4],1):.0f}K q{d[10]/1e3/t:.0f} busy {d[9]/1e3:.2f}'
@contextlib.contextmanager
def pace(on=True):
    """The disk's GB/s in each tenth of a second, and its flushes."""
    import threading
    rows,stop=[],threading.Event()
    def look():
        while True:
            x=open('/sys/block/vda/stat').read().split();rows.append((time.time(),(int(x[2])+int(x[6]))*512/1e9,int(x[15]),int(x[16]),int(x[13])*512/1e9))
            if stop.is_set(): return
            stop.wait(.1)
    if on: (T:=threading.Thread(target=look)).start()
    yield
    if on:
        stop.set();T.join();d=np.diff(rows,axis=0);print('<'+' '.join(f'{r[1]/r[0]*10:.0f}'+(f'f{r[2]:.0f}' if r[2] else '') for r in d),f'fl {d[:,3].sum():.0f}ms trim {d[:,4].sum():.1f}>',end=' ')
def content(l,s): return ((np.arange(s.offset[0],s.offset[0]+len(s.data),dtype='u4')*7919+l+1)[:,None]*(np.arange(s.offset[1],s.offset[1]+s.data.shape[1],dtype='u4')*104729+13)).astype(s.data.dtype)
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
def timeline(t0):
    d=collections.defaultdict(list)
    for l in open(TL):
        k,a,b=l.split()
        if float(a)>t0:d[k].append((float(a)-t0,float(b)-t0))
    for k,v in sorted(d.items()):
        v=np.array(v);x=(v[:,1]-v[:,0])*1e3
        print(k,len(v),f'{v.min():.2f}-{v.max():.2f} S{x.sum()/1e3:.1f}',*np.percentile(x,[50,90,100]).round().astype(int),*([np.histogram(v[:,1],np.arange(0,v.max()+.2,.2))[0]] if k in('a.fetch','n.take') else []))
def job(store,mesh,r,B,n,nodes,L,mode,opts,pids):
    s=state(mesh,r);W=mesh[0]*mesh[1];H=[f'h{x}' for x in range(-(-W//8))];pids[r]=os.getpid()
    def timed(i,f):
        B.wait();last=i==n-1
        if r==0:
            R=dict(a=[p for h in range(3) if (p:=agent_pid(store,f'h{h}'))],w=list(pids),n=nodes);pf=[]
            if 'pin' in opts:
                for v,sets in (R['a'],[range(0,7),range(7,11),range(11,14)]),(nodes,[(14+2*k,15+2*k) for k in range(6)]),(R['w'],[[26+k%6] for k in range(24)]):
                    for p,cs in zip(v,sets):
                        for x in os.listdir(f'/proc/{p}/task'): os.sched_setaffinity(int(x),cs)
            if last and 'ss' in opts: subprocess.Popen("sleep 1; ss -tin | grep -E 'notsent' | head -3 | grep -oE '(rtt|cwnd|notsent|snd_wnd|bw|rwnd_limited|busy):[^ ,]*|pacing_rate [^ ]*' | xargs",shell=True)
            if last and 'perf' in opts: pf=[subprocess.Popen(f'exec perf record -q {os.environ.get("G","")} -F 499 -o /tmp/cold/{k}.data -p {",".join(map(str,v))}',shell=True) for k,v in R.items()]
            if last and 'spy' in opts: pf=[subprocess.Popen(f'exec /work/wt/team/tools/bin/py-spy record -g -t -F -r 500 --nonblocking -f raw -o /tmp/cold/{k}.txt -p {R[k][0]} >/dev/null',shell=True) for k in R]
            time.sleep(1 if pf or mode=='s' else 0);b={k:meter(v) for k,v in R.items()};d=disk();c=tcp()
        B.wait();t=time.time()
        with pace(r==0 and 'pace' in opts): f();B.wait()
        if r==0 and ways: got[ways[i%len(ways)]].append(f'{time.time()-t:.2f}'+'(%.2f %.1f %.1f %d)'%((m:=meter(R['a'])-b['a'])[3],m[0],(meter(nodes)-b['n'])[0],peak_memory_bytes(R['a'][0])>>20))
        elif r==0:
            print(f'{(e:=time.time()-t):.2f}',end=' ',flush=True)
            if last: print(*('%s %.1f/%.1f/%.0fk L%.1f/%.1f'%(k,*(meter(v)-b[k])) for k,v in R.items()),say_disk(disk()-d,e),*(tcp()-c if 'tl' in opts else ()),flush=True)
            if last and 'tl' in opts: timeline(t)
            for p in pf: p.send_signal(2)
            for p,k in zip(pf,R):
                p.wait();'perf' in opts and os.system(f"perf report -i /tmp/cold/{k}.data --stdio --no-children -g none --sort sym 2>/dev/null|awk '/^ .*%/&&n++<8{{printf \"%d %.16s \",$1,$3}}';echo")
        B.wait()
    ways=[w for x in opts if '/' in x for w in x.split('/')];base=os.environ['T_P'];got=collections.defaultdict(list)
    for i in range(n*len(ways) or n):
        if ways: os.environ['T_P']=base+'+'+ways[i%len(ways)]
        B.wait()
        if r==0 and mode!='w':
            for h in range(3): stop_agent(store,f'h{h}')
        for l,x in enumerate(s.values()): x.data[:]=content(l,x) if mode=='s' else 0
        B.wait()
        with Checkpointer(store,'p',rank=r,world_size=W,launch=f'{L}{i}',host=f'h{r//8}',overwrite=True,keep_last=1,stall_limit=100) as c:
            if mode=='s':
                c.prepare(s)
                for i in range(n): timed(i,lambda:c.save(1+i,s).wait())
                return
            timed(i,lambda:c.restore(s))
        assert all(np.array_equal(x.data,content(l,x)) for l,x in enumerate(s.values()))
    if got: print(*(f'[{k}] '+' '.join(v) for k,v in got.items()),flush=True)
def launch(store,mesh,n,nodes,mode,opts):
    X=mp.get_context('spawn');B=X.Barrier(mesh[0]*mesh[1],timeout=60);L=secrets.token_hex(4);pids=X.Array('i',B.parties)
    P=[X.Process(target=job,args=(store,mesh,r,B,n,nodes,L,mode,opts,pids)) for r in range(B.parties)]
    [p.start() for p in P];[p.join() for p in P]
def churn():
    a=np.ones((2,1<<28),'u1')
    while True: a[0]=a[1]
def raw(D):
    import mmap,random
    from concurrent.futures import ThreadPoolExecutor as P
    for n,T in (4<<20,48),(4<<20,8),(256<<10,48):
        bs=[mmap.mmap(-1,4<<20,mmap.MAP_PRIVATE) for _ in range(T)]
        for b in bs:b.madvise(mmap.MADV_HUGEPAGE);b[:]=bytes(4<<20)
        J=[(o,f) for p in D.glob('**/saves/*/*/*') for f in [os.open(p,os.O_RDONLY|os.O_DIRECT)] for o in range(0,p.stat().st_size,n)]
        it=iter(random.sample(J,len(J)*2//3));t=time.time();d=disk()
        with P(T) as p:list(p.map(lambda b:[os.preadv(f,[memoryview(b)[:n]],o) for o,f in it],bs))
        print(n>>10,T,f'{time.time()-t:.2f}',say_disk(disk()-d,time.time()-t),end='; ')
    print(flush=True)
if __name__=='__main__':
  os.environ['SHARDLINE_ADDRESS']='127.0.0.1';base=os.environ.get('T_P','')
  if any(',tl' in a for a in sys.argv): os.environ['T_TL']=TL;open(TL,'w')
  with contextlib.ExitStack() as S:
    st=S.enter_context(own_store(D:=Path(S.enter_context(tempfile.TemporaryDirectory(prefix='speed',dir=os.environ.get('D','/tmp'))))));store=st.store;nodes=[p.pid for p in st.processes if p.role=='node']
    for h in range(3): S.callback(stop_agent,store,f'h{h}')
    for a in sys.argv[1:]:
        print(a.rpartition(',')[0] if '/' in a else a,end=' ',flush=True);m,*v=a.split(',')
        if m=='raw':
            P=[mp.Process(target=churn) for _ in range(int(v[0]) if v else 0)];[p.start() for p in P];time.sleep(1);raw(D);[p.kill() for p in P];continue
        os.environ['T_P']='+'.join([base]+[x for x in v if x not in('tl','perf','spy','pin','ss','pace') and not x.isdigit() and '/' not in x])
        launch(store,tuple(map(int,m.lstrip('ws').split('x'))),next((int(x) for x in v if x.isdigit()),2),nodes,m[0],v)
