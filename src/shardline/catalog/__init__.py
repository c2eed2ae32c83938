"""Where coordinators keep what must outlive them: SQLite when embedded, etcd in a cluster."""

from importlib import import_module
from typing import TYPE_CHECKING

from shardline.catalog.interface import ABSENT, Catalog, Entry, TooLargeError

if TYPE_CHECKING:
    from shardline.catalog.etcd import REQUEST_BYTES_MAX, EtcdCatalog
    from shardline.catalog.sqlite import SqliteCatalog
else:

    def __getattr__(name: str) -> object:
        # Loaded on first use, since a job waits while its agent starts, and that needs neither.
        if name not in __all__:
            raise AttributeError(f"module 'shardline.catalog' has no attribute {name!r}")
        return getattr(import_module(f"shardline.catalog.{'sqlite' if name == 'SqliteCatalog' else 'etcd'}"), name)


__all__ = ["ABSENT", "REQUEST_BYTES_MAX", "Catalog", "Entry", "EtcdCatalog", "SqliteCatalog", "TooLargeError"]
