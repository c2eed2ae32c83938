"""Starting servers: a whole store on this machine, and etcd members anywhere."""

from shardline.local.processes import Process
from shardline.local.store import LocalStore

__all__ = ["LocalStore", "Process"]
