import os,mmap,time,sys
from concurrent.futures import ThreadPoolExecutor as P
M=1<<20
def buf(n,skip):
    b=mmap.mmap(-1,n,mmap.MAP_PRIVATE)
    if skip<n: b.madvise(mmap.MADV_HUGEPAGE,skip)
    b[:]=os.urandom(M)*(n//M); return b
def run(w,T,n,skip,tot=3840*M,falloc=False):
    bs=[buf(n,skip) for _ in range(T)]
    def f(i):
        fd=os.open(f'/tmp/r{i}',os.O_RDWR|os.O_CREAT|os.O_DIRECT)
        if w and falloc: os.posix_fallocate(fd,0,tot//T)
        for k in range(tot//T//n): (os.pwrite(fd,bs[i],k*n) if w else os.preadv(fd,[bs[i]],k*n))
        if w: os.fsync(fd)
        os.close(fd)
    t=time.time();c=time.process_time()
    with P(T) as p: list(p.map(f,range(T)))
    return f"{'W' if w else 'R'} {tot/1e9/(time.time()-t):.2f} GB/s cpu {(time.process_time()-c)/tot*1e9:.3f}"
for _ in range(1):
 for T,n,skip,fa in [(48,8,0,0),(48,8,2,0),(48,8,8,0)]:
    print(T,n,skip,fa,run(1,T,n*M,skip*M,falloc=fa),run(0,T,n*M,skip*M),run(0,T,n*M,skip*M),flush=True)
    for i in range(T): os.unlink(f'/tmp/r{i}')
