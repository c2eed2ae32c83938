unset PYTHONDONTWRITEBYTECODE; export PYTHONPATH=$PWD/trial/site:$PWD SHARDLINE_ADDRESS=127.0.0.1; echo >> /tmp/count
c() { echo "# $T_P"; timeout ${L:-45} .venv/bin/python trial/cold.py "$@" 2>&1; }
H=hop+onetag+ma
case $(wc -l < /tmp/count) in
1) L=150 c s4x4,1 6x2,1 6x2,3,/f:50+e:4/f:50+e:5+slots:5/f:50/$H/$H+uv/f:50+e:4+$H/f:50+$H+uv+noprep;;
2) c s4x4,1 w4x4,2 w6x2,2,tl;;
3) T_P=f:50+e:4 c s4x4,1 w4x4,2 w6x2,2; T_P=$H c s4x4,1 w4x4,2 w6x2,2 6x2,1,f:50+e:4,tl,pace;;
esac
