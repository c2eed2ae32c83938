import sys,os,time
a=sys.orig_argv
if 'node' in a or 'agent' in a:
    role='agent' if 'agent' in a else 'node';F=open('/tmp/tl','a',1)
    def wrap(c,n,cond=lambda a:True):
        f=getattr(c,n)
        async def g(*a,**k):
            t=time.time()
            try:return await f(*a,**k)
            finally:
                if cond(a):F.write(f'{role}.{n} {t} {time.time()}\n')
        setattr(c,n,g)
    from shardline.rpc.connection import Connection as C
    from shardline.node.disk_health import DiskMonitor as D
    from shardline.node.server import Node
    from shardline.agent.restore.host_restore import HostRestore as H,Window,BlockFetcher as B
    from shardline.tiers.nodes.reader import SegmentReader as S,_Fetch
    for x in [(C,'_write_payload'),(C,'_read_payload'),(C,'until_delivered'),(D,'call',lambda a:a[1]=='read'),(Node,'_get'),(H,'run'),(H,'_deliver_round'),(H,'_hand_over'),(Window,'take'),(B,'fetch'),(S,'read'),(_Fetch,'gather'),(_Fetch,'_get')]:wrap(*x)
