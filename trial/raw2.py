exec(open('trial/raw.py').read().split('\nfor _ in')[0])
import random,threading
print(run(1,48,8*M,0,3840*M))
fds=[os.open(f'/tmp/r{i}',os.O_RDONLY|os.O_DIRECT) for i in range(48)]
for _ in range(2):
 for n,rand,T,skip in [(8*M,0,48,0),(8*M,1,48,0),(4*M,0,48,0),(4*M,1,48,0),(4*M+4096,1,48,0),(4*M+4096,1,48,2*M),(4*M,1,4,0),(M//4,1,48,0)]:
    bs=[memoryview(buf(8*M,skip))[:n] for _ in range(T)];J=[(f,o) for o in range(0,80*M,n) for f in fds]
    if rand: random.shuffle(J)
    it=iter(J);t=time.time()
    with P(T) as p:list(p.map(lambda b:[os.preadv(f,[b],o) for f,o in it],bs))
    print(n/M,rand,T,skip,round(4.03/(time.time()-t),2),flush=True)
for i in range(48): os.unlink(f'/tmp/r{i}')
