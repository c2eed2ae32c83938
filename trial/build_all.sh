set -e; unset PYTHONDONTWRITEBYTECODE; python3 -m venv .venv
for c in trial/old/*; do (cd $c; bash ../../build.sh; echo $PWD/../../../.venv/lib/python3.11/site-packages > .venv/lib/python3.11/site-packages/z.pth) & done
.venv/bin/pip install -q -e . torch==2.13.0 safetensors ml_dtypes "$@"; .venv/bin/python -m compileall -q src; wait
