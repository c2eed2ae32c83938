"""The slowest functions of each interface's later restores."""
import cProfile,pstats,sys
from benchmarks.speed import interfaces as I
m=I.measure
def measure(kind,*a):
    p=cProfile.Profile();n=[]
    class K(kind):
        def restore(s,c):
            n.append(1);return p.runcall(super().restore,c) if len(n)==2 else super().restore(c)
    K.__name__=kind.__name__;r=m(K,*a)
    print(*(f'{k[2][-24:]} {v[2]*1e3:.0f};' for k,v in sorted(pstats.Stats(p).stats.items(),key=lambda x:-x[1][2])[:5]))
    if len(sys.argv)>3: pstats.Stats(p).strip_dirs().sort_stats('cumtime').print_stats(40)
    return r
I.measure=measure
I.main(float(sys.argv[1]),900,1,sys.argv[2].split(','))
