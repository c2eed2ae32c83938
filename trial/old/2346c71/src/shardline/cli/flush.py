"""`shardline flush`"""

from shardline.admin.client import Admin
from shardline.cli.options import Json, Run, Store, Timeout
from shardline.cli.output import say


def flush(run: Run, store: Store, json: Json = False, timeout: Timeout = 30) -> None:
    """Commit the run's newest snapshot or save now, and return when that is done. The job goes on undisturbed."""
    reply = Admin(store, timeout=timeout).flush(run)
    latest = "It has no checkpoint." if reply.step is None else f"Its latest step is {reply.step}."
    done = f"Committed the newest snapshot or save of {run}." if reply.target else f"{run} has no snapshot to commit."
    say(json, {"run": run, "step": reply.step, "flushed": reply.target is not None}, f"{done} {latest}")
