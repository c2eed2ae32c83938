unset PYTHONDONTWRITEBYTECODE; export PYTHONPATH=$PWD/trial/site:$PWD SHARDLINE_ADDRESS=127.0.0.1; echo >> /tmp/count
c() { echo "# $T_P"; timeout 100 .venv/bin/python trial/cold.py "$@" 2>&1; }
case $(wc -l < /tmp/count) in
1) c s4x4,2 6x2,1 6x2,3,/f:32/f:32+nohuge/f:32+all/f:32+e:16;;
2) for p in batch slice spread; do T_P=$p+f:32 c s4x4,2 w6x2,1 6x2; done;;
3) for p in cubic rcv apart; do T_P=$p+f:32 c s4x4,2 w6x2,1 6x2; done;;
4) T_P=f:32 c s4x4,2,pin w6x2,1,pin 6x2,pin,tl,ss; .venv/bin/python trial/writes.py;;
5) for p in "" spread; do echo $p; T_P=$p timeout 60 .venv/bin/python -m benchmarks.speed.data_path --gib 4 --repeats 3 --dir /dev/shm --way peer 2>&1; done; timeout 100 .venv/bin/python trial/slow.py 800 f:100 f:32 f:100 f:32 f:100 f:32 2>&1;;
6) timeout 80 .venv/bin/python -m benchmarks.speed.interfaces --mib 512 --runs 2 --only numpy --only objects --only wrapper --only dcp --only jax 2>&1;;
esac
