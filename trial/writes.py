"""Plain writes, made more like a node's, or beside other work. GB/s."""
import os,time,tempfile,multiprocessing as mp
from benchmarks.support import floors
from shardline.native.direct_io import write_all
from cold import pace,churn
G=int(os.environ.get('N',720))
def tcp():
    while True: floors.loopback(64<<30,1)
def spin():
    while True: pass
def run(T,n,f):
    def w(i,p):
        fd=os.open(f'{d}/{i}',os.O_WRONLY|os.O_CREAT);p=memoryview(p)
        for k in range(G//T): write_all(fd,p[k*n%4096:][:n],k*n)
        os.fsync(fd);os.close(fd)
    P=[mp.Process(target=globals()[f]) for _ in range(4 if f else 0)];[p.start() for p in P]
    floors._PIECE_BYTES=n+8192
    with tempfile.TemporaryDirectory() as d: t=floors._seconds_of(w,T)
    [p.kill() for p in P];os.sync();time.sleep(1.5);return round(G//T*T*n/t/1e9,2)
M=8<<20
for a in (48,M,''),(48,M,''),(48,M+8192,''),(48,M+1000,''),(48,M,'churn'),(48,M,'tcp'),(48,M,'spin'),(4,M,''),(48,M,''): print(a[0],a[1]-M,a[2],run(*a),end='; ',flush=True)
