# One node of another store stopped a new store until its leader changed

**Found** by seed 12312058 on 2346c71. A node of another store called for 0.13 s, 1.5 s after the first start. Every job then raised `CatalogLostError`, until the standby happened to take over 5 s later.

**Cause.** The catalog was still blank, since a first leader whose nodes list two coordinators waited for two polls of each. A blank catalog has no store id, so the stranger was admitted, and its records were "more than the catalog knows".
That much cannot be helped: one disk with records among empty ones may also be what is left of a lost store. The bug was that the leader kept the stranger's last report, and went on judging by it after the stranger had gone.

**Fix.** A blank catalog is judged only by the nodes that answer now. A few disks with records make the leader wait and name them, and it begins by itself once they are stopped.

**Test.** `test_a_new_store_begins_by_itself_once_a_node_of_another_store_has_gone` in `tests/simulation/cases/test_foreign_disks.py`.
