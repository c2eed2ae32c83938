# A second `up` deleted the cluster.json of a running store

**How it showed.** The review of 9c4015d found it. After `kill -9` of `up`, a second one refused to start, but had deleted the file.

**Cause.** It deleted the file before it had claimed the ports.

**Fix.** It deletes the file afterwards.

**Test.** `tests/integration/admin/test_up_among_others.py::test_an_up_that_refuses_leaves_the_cluster_file_of_servers_that_still_run`.

**Cost.** None.
