"""Where coordinators keep what must outlive them: SQLite when embedded, etcd in a cluster."""

from shardline.catalog.etcd import EtcdCatalog
from shardline.catalog.interface import ABSENT, Catalog, Entry
from shardline.catalog.sqlite import SqliteCatalog

__all__ = ["ABSENT", "Catalog", "Entry", "EtcdCatalog", "SqliteCatalog"]
