"""Cold restores over capped links, single and in pairs in turn: healthy, or with a node paused or slow."""
import os,sys,time
from pathlib import Path
from benchmarks.speed.degraded import *
if __name__=='__main__':
    links.enter_own_network();unwind_on_signals();mbit,gib,fault,n=float(sys.argv[1]),float(sys.argv[2]),sys.argv[3],int(sys.argv[4])
    settings=BenchSettings(Workload(Model.FSDP,int(gib*2**30),8),(),saves=1,workers_per_host=3);out=[]
    with own_store(Path('/dev/shm')) as store:
        s=Saboteur(store,Fault('slow' if fault=='none' else fault),mbit)
        with BenchJob(settings,store,Machines(),s.hear,count_traffic=False) as job:
            job.save();s.cue='never' if fault=='none' else 'Restoring'
            for os.environ['T_P'] in ['single','']*n:
                job.lose_hosts(surviving=0);r=job.restore(WorkloadLayout(6));s.heal();time.sleep(3*(fault!='none'))
                out.append(f"{os.environ['T_P'] or 'pairs'} {r['restore_seconds']:.2f}({r['agents_cpu_seconds']:.1f})")
    print(*sys.argv[1:4],*out)
