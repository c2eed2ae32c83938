"""Where coordinators keep what must outlive them: SQLite when embedded, etcd in a cluster."""

from shardline.catalog.etcd import REQUEST_BYTES_MAX, EtcdCatalog
from shardline.catalog.interface import ABSENT, Catalog, Entry, TooLargeError
from shardline.catalog.sqlite import SqliteCatalog

__all__ = ["ABSENT", "REQUEST_BYTES_MAX", "Catalog", "Entry", "EtcdCatalog", "SqliteCatalog", "TooLargeError"]
