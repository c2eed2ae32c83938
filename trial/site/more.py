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
