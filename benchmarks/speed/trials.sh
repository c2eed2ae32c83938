# Each change of the data path by itself. Prints the way, GB/s and the CPU seconds a GB.
unset PYTHONDONTWRITEBYTECODE; export SHARDLINE_ADDRESS=127.0.0.1
r() { echo -n "$NO_CORK $1:"; TRIAL=$1 timeout 100 .venv/bin/python -m benchmarks.speed.data_path --gib ${GIB:-8} --repeats 4 --dir /dev/shm "${@:2}" 2>/dev/null | python3 -c "
import sys,json
print(*('{way} {GB/s:.1f} {all:.2f}'.format(**json.loads(l)) for l in sys.stdin))"; }
C="--congestion cubic --way peer"; O="--way own"
r "" $C $O --way raw
[ -n "$GIB" ] && { r batch=256,ahead=256 $C --tls; exit; }
r bbr=1 --way raw --way peer
for each in gmac=0 cached=0 inplace=0 slots=8 streams=16,slots=20; do r $each $C; done
for each in crc=0 huge=0; do r $each $C $O; done
r borrowers=0 $O
for each in tls=1 batch=256 batch=256,ahead=256; do r $each --tls --way peer; done
export NO_CORK=nocork
for each in tls=1 batch=256 batch=256,ahead=256; do r $each --tls --way peer; done
r batch=256,ahead=256 --tls $C
for each in huge=1 huge=0; do echo -n "mirror $each"; TRIAL=$each .venv/bin/python -m benchmarks.speed.mirror --bare --size 6GB --mirrors 4 | awk '/^\| [0-9]/ {printf " %s/%s", $4, $6} END {print ""}'; done
