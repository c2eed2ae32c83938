unset PYTHONDONTWRITEBYTECODE; export PYTHONPATH=$PWD/trial/site:$PWD SHARDLINE_ADDRESS=127.0.0.1; echo >> /tmp/count
c() { echo "# $T_P"; timeout ${L:-60} .venv/bin/python trial/cold.py "$@" 2>&1; }
case $(wc -l < /tmp/count) in
1) L=100 c s4x4,1 6x2,1 6x2,3,single//hop 3x8,2,single/;;
2) T_P=aio c s4x4,1 6x2,1 6x2,3,single/ 6x2,1,tl;;
3) T_P=gap:512 c s4x4,1 6x2,4;;
4) ROWS=528 c s4x4,1 6x2,1 6x2,3,single/ 3x8,3,single/;;
5) for f in none paused slow; do timeout 90 .venv/bin/python trial/slow.py 800 2 $f 3 2>&1 & done; wait;;
esac
