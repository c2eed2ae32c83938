unset PYTHONDONTWRITEBYTECODE; export PYTHONPATH=$PWD/trial/site:$PWD SHARDLINE_ADDRESS=127.0.0.1; echo >> /tmp/count
case $(wc -l < /tmp/count) in
1) timeout 90 .venv/bin/python trial/cold.py s4x4,1 6x2,1 6x2,3,single/ 3x8,3,single/ 2>&1;;
esac
