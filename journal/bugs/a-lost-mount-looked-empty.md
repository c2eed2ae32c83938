# A lost mount looked like an empty store, and a reader made one there

Found by an independent tester.

**How it showed.** An evaluator started while the mount was gone. The running job got `LaunchError` and lost its held snapshot, and an open reader got `None`. If the store was itself the mount point, no snapshot was held.

**Cause.** Any launch that joined made a store, and any store at the address was taken for the launch's own. A run that it lacked counted as deleted.

**Fix.** A reader makes no store. A launch and a leader remember their store's id, and another id or none is an outage. A folder that has lost its marker takes no files of a run, or a save could commit with its bytes hidden under the mount.

**Test.** `test_a_store_that_is_out_of_sight_is_an_outage` in `tests/simulation/cases/test_backups.py`, and `test_an_empty_mount_point_takes_no_bytes_and_denies_none` in `tests/integration/objects/test_storage_errors.py`.

**Cost.** A reader of a store that does not exist waits for its `timeout` and raises, where it got `None`. A job whose whole store is deleted waits as in an outage.

**Open.** A new job that may write still makes a store in a lost mount, since it cannot tell that from a first use. A reader's worker still makes the empty folder, whose inode names its agent.

## Why a job cannot tell

Take a restart whose folder is mistyped or not mounted, on hosts that have never run the job, as after a requeue. Take also a first launch on the same hosts, whose user means that very path. The arguments, the environment, the hosts' memory and every file that they can reach are equal, since all that the earlier job wrote is in a place that nothing names. So both get the same answer. The second must get `None`, as the first example of the README does. Only the user knows the difference, and can say so: a named `step` raises `NotFoundError`, and with `archive=` the constructor raises if the archive has the run.

| Sign | Why it decides nothing |
|---|---|
| The folder's parent is missing | First launches make such parents, and a mistyped last name has one. |
| The scheduler counts a restart | The first try may have died before its constructor. |
| This host has seen a store at that path | Deleting a store and beginning again is ordinary, and a requeued job has other hosts. |
| `/etc/fstab` lists a mount that is absent | Automounters and containers list none, and an optional disk that is absent would bar a launch that works today. |

## The verdict of a second reader

**The proof holds for a mistyped path, and for hosts that have never seen the store.** Those cases are a limit.
It does not cover a lost mount on a host that has seen it. A deleted store leaves its path on the same file system, and a lost mount does not. A host could note the mount that each store was on, and refuse to make a store at that path while the mount is absent.

## Why a host's note decides nothing either

Two hosts have each used a store on a mount, which is now absent. On the first the mount has failed. On the second a scheduler or the user has taken a scratch disk away for good, and a new experiment means the folder beneath it. The note, the table of mounts and the job's arguments are equal on both. A refusal on the first is so the refusal of a first run on the second, and the note was not built.

`test_a_restart_does_not_begin_anew_in_a_folder_that_is_not_its_store` in `tests/integration/hosted/test_absent_stores.py` is expected to fail.
