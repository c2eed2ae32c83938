"""Only Shardline's column of 2346c71's peers.py, as with --saves 2 --restores 1."""
import sys,math
sys.path.insert(0,'benchmarks')
from peers import *
if __name__=='__main__':
    unwind_on_signals();small=len(sys.argv)>1
    rows,writers,readers=(48,(2,1),[(1,1)]) if small else (2112,(4,4),[(6,2),(3,8)])
    with TemporaryDirectory() as f,own_store(folder:=Path(f)) as store:
        ours=Shardline(store.store,24)
        try:
            r=Result(launch(writers,rows,time_saves,ours,2))
            for m in readers: r.restores[math.prod(m)]=launch(m,rows,time_restores,[ours],folder,3,1)[0]
        finally: ours.make_cold()
    print(times_table({OURS:r}))
