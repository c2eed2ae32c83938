"""The third target under real limits on memory: prints a JSON line for each job, and then a table with the goals.

Bytes and rates are the tenant's divided by 256, and its times are as they are, so all rows take some hours. `--faster`
divides the step, the commit and the disk's time alike, which makes every fixed cost count for that much more.
"""

import argparse
import contextlib
import json
import tempfile
from functools import partial
from pathlib import Path

from benchmarks.failures.notice import start_bucket, start_network
from benchmarks.lost_time.model import TENANT
from benchmarks.tenant import rows
from benchmarks.tenant.hosts import HOSTS, Site
from benchmarks.tenant.table import table


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name:8} {row.__doc__}" for name, row in rows.ROWS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--rows", nargs="+", choices=rows.ROWS, default=list(rows.ROWS))
    parser.add_argument("--megabytes", type=float, default=TENANT.share_gb * 1000 / 256, help="A host's share.")
    parser.add_argument("--faster", type=float, default=1)
    parser.add_argument("--step-seconds", type=float, default=TENANT.step)
    parser.add_argument("--disk-seconds", type=float, default=TENANT.disk, help="For a share. With 0 it has no cap.")
    parser.add_argument("--free", nargs="+", type=float, default=rows.FREE, help="For `memory` and `kills`, in shares.")
    parser.add_argument("--restores", nargs="+", choices=rows.RESTORES, default=rows.RESTORES, help="For `notice`.")
    parser.add_argument("--ways", nargs="+", choices=rows.WAYS, default=rows.WAYS, help="For `kills`.")
    parser.add_argument("--store", choices=("folder", "bucket"), default="bucket", help="A folder has no cap.")
    parser.add_argument("--keep", type=Path, help="A new folder in which to leave the logs.")
    options = parser.parse_args()
    share, commit = int(options.megabytes * 1e6), TENANT.commit / options.faster
    network = start_network(HOSTS, 2 * share * 8e-6 / commit)
    chosen = rows.ROWS | {
        "kills": partial(rows.kills, frees=options.free, ways=options.ways),
        "memory": partial(rows.memory, frees=options.free),
        "notice": partial(rows.notice, restores=options.restores),
    }
    found: list[rows.Figures] = []
    with contextlib.ExitStack() as stack:
        (root := options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))).mkdir(exist_ok=True)
        bucket = stack.enter_context(start_bucket(root, network)) if options.store == "bucket" else None
        step, disk = options.step_seconds / options.faster, options.disk_seconds / options.faster
        for row in options.rows:
            (folder := root / row).mkdir()
            store = bucket.new_address() if bucket else str(folder / "store")
            for figures in chosen[row](Site(network, folder, store, share, step, disk, 120 + 12 * step + 4 * commit)):
                found.append({"row": row, "faster": options.faster} | figures)
                rounded = {key: round(each, 3) if isinstance(each, float) else each for key, each in found[-1].items()}
                print(json.dumps(rounded), flush=True)
    print(table(found))


if __name__ == "__main__":
    main()
