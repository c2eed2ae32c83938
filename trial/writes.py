"""Plain writes, made step by step more like a node's. GB/s."""
import os,time,tempfile
from benchmarks.support import floors
from shardline.native.direct_io import write_all
G=int(os.environ.get('N',768))
def run(T,n,f):
    def w(i,p):
        fd=os.open(f'{d}/{i}',os.O_WRONLY|os.O_CREAT);p=memoryview(p)
        if f=='alloc': os.posix_fallocate(fd,0,n*(G//T))
        for k in range(G//T):
            if f=='dirty': p[:4<<20]=p[4<<20:]; p[4<<20:]=p[:4<<20]
            write_all(fd,p[k*n%4096:][:n],k*n)
        os.fsync(fd);os.close(fd)
    with tempfile.TemporaryDirectory() as d: t=floors._seconds_of(w,T)
    os.sync();time.sleep(1.5);return round(G//T*T*n/t/1e9,2)
for a in (48,8<<20,''),(120,8<<20,''),(120,(8<<20)-8192,'dirty'),(120,8<<20,'alloc'),(12,8<<20,''): print(*a,run(*a),end='; ')
print()
