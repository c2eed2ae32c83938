"""Cold restores over capped links, with the settings in turn. Prints the share of the links."""
import os,sys
from benchmarks.speed.capped import *
if __name__=='__main__':
    links.enter_own_network();unwind_on_signals();mbit=float(sys.argv[1])
    settings=BenchSettings(Workload(Model.DENSE,4<<30,24),(),saves=1,workers_per_host=4,warm=0.84)
    with own_store(nodes=6) as store,BenchJob(settings,store,Machines(),lambda _:None) as job:
        job.save();links.cap({p.port:mbit for p in store.processes if p.role=='node'})
        for os.environ['T_P'] in sys.argv[2:]:
            job.lose_hosts(surviving=0);r=job.restore(WorkloadLayout(20))
            print(os.environ['T_P'],round(r['unique_bytes']/(6*mbit*1e6/8)/r['restore_seconds'],3),flush=True)
