unset PYTHONDONTWRITEBYTECODE; export PYTHONPATH=$PWD/trial/site; echo >> /tmp/count
c() { timeout 100 .venv/bin/python trial/cold.py "$@" 2>&1; }
case $(wc -l < /tmp/count) in
1) c s4x4,2,tl raw 6x2,tl 6x2,f:32,e:16,tl;;
2) c s4x4,1 6x2 6x2,f:32 6x2,e:16 6x2,noclamp 6x2,turns:8 6x2,nohuge 6x2,noprep 6x2,f:32,e:16,noclamp,turns:8,noprep 3x8 3x8,f:32;;
3) c s4x4,perf w4x4,perf w6x2,perf 6x2,perf;;
4) c s4x4,1 w4x4,tl w6x2,tl w3x8,tl w4x4,noprep w6x2,noprep;  T_P=noclamp+turns:8 c s4x4,3 w6x2 w3x8;;
5) T_P=perm:32 c s4x4,3 6x2 6x2,f:32,e:16; T_P=nogmac c s4x4,3 w6x2 6x2 6x2,f:32; T_P=mss:32000 c s4x4,3 w6x2 6x2;;
6) for p in "" noclamp turns:8; do echo $p; T_P=$p timeout 60 .venv/bin/python -m benchmarks.speed.data_path --gib 4 --repeats 3 --dir /dev/shm --way peer --way raw 2>&1; done; cat /proc/cmdline | grep -o 'sched[^ ]*'; grep . /sys/block/vda/queue/{max_segments,max_sectors_kb,nr_requests,scheduler} -h; ls /sys/block/vda/mq | wc -l;;
esac
