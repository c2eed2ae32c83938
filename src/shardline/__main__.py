import gc
import sys

if sys.argv[1:2] == ["agent"]:  # A job waits while it starts, and imports make little garbage.
    gc.set_threshold(1_000_000)

from shardline.cli import main

main()
