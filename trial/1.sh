unset PYTHONDONTWRITEBYTECODE; export PYTHONPATH=$PWD/trial/site:$PWD SHARDLINE_ADDRESS=127.0.0.1; echo >> /tmp/count
c() { echo "# $T_P"; timeout 100 .venv/bin/python trial/cold.py "$@" 2>&1; }
case $(wc -l < /tmp/count) in
1) c s4x4,2,pace,tl raw 6x2,2,pace,tl;;
2) c s4x4,1 6x2,1 6x2,2,/e:16/e:24/e:16+noprep/e:16+sw:0.02 6x2,2,e:16,pace,tl;;
3) timeout 60 .venv/bin/python trial/writes.py;;
4) T_P=notag+e:16 c s4x4,2,pace 6x2,3,pace;;
5) T_P=notag+e:16+cubic+mss:32000+noprep c s4x4,2,pace 6x2,3,pace;;
esac
