W=('runtime/threads.py','            starting.release()\n')
P|={'batch':[(*W,W[1]+'            os.sched_setscheduler(0,os.SCHED_BATCH,os.sched_param(0))\n')],
'spread':[(*W,W[1]+'            os.sched_setaffinity(0,[(c:=sorted(os.sched_getaffinity(os.getpid())))[(os.getpid()*5+self._running)%len(c)]])\n')],
'slice':[('cli/serving.py','    gc.freeze()\n','    gc.freeze();import ctypes,struct;assert not ctypes.CDLL(None).syscall(314,0,struct.pack("IIQiIQQQ",48,0,1,0,0,100000,0,0),0)\n')],
'all':[('host_restore.py','asyncio.Semaphore(EXTENTS_AT_ONCE)','asyncio.Semaphore(_SLOTS)')],
'apart':[('rpc/connection.py','if tag and not pump.left:','if False:'),('rpc/connection.py','            await self._pump_out(Outflow(self._stream, [head, *payload]), tag)','            await tag.get();await self._pump_out(Outflow(self._stream, [head, *payload]), tag)')],
'cubic':[('rpc/client.py','            limit_tcp_pauses(sock)','            limit_tcp_pauses(sock);sock.setsockopt(6,13,b"cubic")'),('rpc/server.py','async def serve(','def serve(l,*a,**k):\n    l.setsockopt(6,13,b"cubic");return _serve2(l,*a,**k)\nasync def _serve2(')],
'rcv':[('rpc/streams.py','        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)','        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1);sock.setsockopt(1,8,4<<20)')],
}
P|={'notag':[('auth/tags.py','authenticate_additional_data(part)','authenticate_additional_data(part[:16])')],
'sw':[('cli/serving.py','setswitchinterval(0.001)','setswitchinterval(V)')],
'nocopy':[('restore/blocks.py','if rows.stop > rows.start:','if 0:')],
}
del P['notag']
P|={'uv':[('cli/serving.py','        asyncio.run(run())','        import uvloop;uvloop.run(run())')],
'slots':[('host_restore.py','_SLOTS = EXTENTS_AT_ONCE * 3 // 2','_SLOTS = V')],
'ma':[('cli/serving.py','    gc.freeze()\n','    import numpy.ma;gc.freeze()\n')],
'hop':[('runtime/tasks.py','async def maybe_in_thread(','''import queue,_thread,os,collections,ctypes
_jobs,_ended,_n=queue.SimpleQueue(),collections.deque(),[0,0,None,False]
_libc=ctypes.PyDLL(None);_old=in_thread;_b=ctypes.create_string_buffer(8)
def _work():
    while True:
        f,fn,a=_jobs.get()
        try: _ended.append((f,f.set_result,fn(*a)))
        except BaseException as e: _ended.append((f,f.set_exception,e))
        del f,fn,a
        if not _n[3]: _n[3]=True;_libc.eventfd_write(_n[2],1)
def _reap():
    _libc.eventfd_read(_n[2],_b);_n[3]=False
    while _ended:
        f,s,v=_ended.popleft();_n[1]-=1;s(v)
class _F(asyncio.Future):
    def cancel(self,msg=None): return False
async def _new(function,*arguments):
    if _n[2] is None: _n[2]=os.eventfd(0,os.EFD_NONBLOCK);asyncio.get_running_loop().add_reader(_n[2],_reap)
    _n[1]+=1
    if _n[1]>_n[0]: _n[0]+=1;_thread.start_new_thread(_work,())
    _jobs.put((f:=_F(),function,arguments))
    return await f
import sys
if {'agent','node'}&set(sys.orig_argv): in_thread=_new
async def maybe_in_thread(''')],
'onetag':[('auth/tags.py','        context = self._cipher.encryptor()\n','''        if len(self._payload)==1:
            self._tag=self.gcm.encrypt(self.nonce,b"",self._payload[0]);return self._tag
        context = Cipher(algorithms.AES(self.key), modes.GCM(self.nonce)).encryptor()
'''),('auth/tags.py','self._cipher, self._payload, self._tag = Cipher(algorithms.AES(key), modes.GCM(nonce)), payload','(self.key,self.gcm),self.nonce,self._payload,self._tag=key,nonce,payload'),('auth/tags.py','PayloadTag(self._key,','PayloadTag((self._key,self._gcm),')],
}
P|={'single':[('restore/pairs.py','_PAIRS_MIN = 32','_PAIRS_MIN = 1<<30')],
'gap':[('native/direct_io.py','= 64 * KIB','= V * KIB')],
'aio':[('native/direct_io.py','''        parts, place = [], 0
''','''        parts, place = [], 0
        if 1 < len(groups := neighbours(ranges, _GAP_BYTES_MAX)) <= 128:
            if not hasattr(_T,'c'): _T.c=ctypes.c_ulong();assert not _C.syscall(206,128,ctypes.byref(_T.c))
            rows,base,n=[],pointer_to(buffer),len(groups)
            for group in groups:
                start, stop = group[0][0] // ALIGNMENT * ALIGNMENT, round_up(sum(group[-1]))
                rows.append(struct.pack('QIIHhIQQqQII',0,0,0,0,0,fd,base+place,stop-start,start,0,0,0))
                parts += [buffer[place + offset - start :][:size] for offset, size in group]
                place += stop - start
            b=ctypes.create_string_buffer(b''.join(rows));a=ctypes.addressof(b)
            assert _C.syscall(209,_T.c,n,struct.pack(f'{n}Q',*range(a,a+64*n,64)))==n
            assert _C.syscall(208,_T.c,n,n,ctypes.create_string_buffer(32*n),None)==n
            return parts
'''),('native/direct_io.py','ALIGNMENT = 4096\n','ALIGNMENT = 4096\nimport ctypes,threading,struct;_C=ctypes.CDLL(None);_T=threading.local()\n')]}
P|={'pairs':[('restore/pairs.py','_PAIRS_MIN = 32','_PAIRS_MIN = 1'),('restore/pairs.py','    seconds = set','    open("/tmp/cold/paired","a").write(".")\n    seconds = set')]}
P['pairs']+=[('restore/pairs.py',' or 2 * paired <= total','')]
