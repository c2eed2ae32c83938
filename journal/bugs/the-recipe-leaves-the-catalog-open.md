# The recipe for a deployment left the catalog open

**Who found it.** A reader of the documents.

**How it showed.** On a store that was set up as `docs/deployment.md` said, one HTTP request with no token wrote to the catalog's etcd. Nothing kept a member of that etcd from voting on an old disk either.

**Cause.** The recipe used `--own-etcd` over `http://`. `shardline etcd-member` guards against both, but had no unit and was only an aside.

**Fix.** The recipe runs three members by `deploy/systemd/shardline-etcd.service`. They have ports of their own, so they can start beside the old etcd. A deployed store moves with `shardline recover --move-catalog`. The old etcd's data is not carried over, since anyone may have changed it.

**Cost.** The move stops the store once. The members need fixed IP addresses and the operator's token. `--own-etcd` works as before, so a store that does not move stays as open as it was.

**Test.** `tests/integration/admin/test_documented_store.py` takes the options from the page and the command lines from the units, and moves a store that way. It does not run systemd. `tests/integration/etcd/` has the members' old disks.
