"""T_P=name:value+name:value patches the source of new processes. T_TL=1 writes a timeline."""
import sys,os,time
from importlib.machinery import SourceFileLoader as L
P={'f':[('restore/fetches.py','= 100, 32','= V, 32')],
 'e':[('tiers/interface.py','EXTENTS_AT_ONCE = 8','EXTENTS_AT_ONCE = V')],
 'turns':[('restore/intake.py','_TURNS_MIN = 2','_TURNS_MIN = V')],
 'noclamp':[('rpc/window.py','if out_of_order:','if False:')],
 'mss':[('rpc/window.py','PACKET_BYTES_MAX = 8960','PACKET_BYTES_MAX = V')],
 'nohuge':[('restore/window.py','if size > max(','if 0 and size > max(')],
 'nogmac':[('auth/tags.py','if kernels.has_wide_multiply()','if False')],
 'noprep':[('worker/checkpointer.py','self._stager.begin_preparing(layout)','pass')],
 'perm':[('node/admission.py','= 2, 12','= V, V')],
}
more=os.path.dirname(__file__)+'/more.py'
if os.path.exists(more): exec(open(more).read())
todo=[(f,a,b.replace('V',v) if v else b) for x in os.environ.get('T_P','').split('+') if x for k,_,v in [x.partition(':')] for f,a,b in P[k]]
old=L.get_code
def get_code(self,name):
    mine=[t for t in todo if self.path.endswith(t[0])]
    if not mine: return old(self,name)
    s=open(self.path).read()
    for _,a,b in mine: assert a in s,a; s=s.replace(a,b)
    return compile(s,self.path,'exec')
L.get_code=get_code
a=sys.orig_argv
if os.environ.get('T_TL') and ('node' in a or 'agent' in a):
    role='a' if 'agent' in a else 'n';F=open(os.environ['T_TL'],'a',1)
    def wrap(c,n,label,cond=lambda a:True):
        f=getattr(c,n)
        async def g(*a,**k):
            t=time.time()
            try:return await f(*a,**k)
            finally:
                if cond(a):F.write(f'{role}.{label} {t} {time.time()}\n')
        setattr(c,n,g)
    from shardline.rpc.connection import Connection as C
    from shardline.node.disk_health import DiskMonitor as D
    from shardline.node.server import Node
    from shardline.agent.restore.host_restore import HostRestore as H,Window,BlockFetcher as B
    from shardline.agent.restore.peer_client import PeerClient
    from shardline.tiers.nodes.reader import SegmentReader as S,_Fetch
    for x in [(C,'_write_payload','send'),(C,'_read_payload','recv'),(D,'call','disk',lambda a:a[1]!='listing'),(Node,'_get','get'),(Node,'_take_section','take'),(H,'run','run'),(H,'_deliver_round','round'),(H,'_hand_over','copy'),(Window,'take','slot'),(B,'fetch','fetch'),(PeerClient,'fetch','peer'),(S,'read','read'),(_Fetch,'gather','gather'),(_Fetch,'_get','get')]:wrap(*x)
