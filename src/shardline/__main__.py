import gc
import os
import sys

match sys.argv[1:]:
    case ["agent", "--store", store, "--host", host] if "SHARDLINE_AGENT_LISTENER" in os.environ:
        # A worker has started it, and a job waits. So it goes without the command line, threads of BLAS or collections.
        gc.set_threshold(1_000_000)
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        from shardline.daemon.agent import run_for_workers

        run_for_workers(store, host)

from shardline.cli import main

main()
