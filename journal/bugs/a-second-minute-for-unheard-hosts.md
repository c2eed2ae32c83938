# A restore waited a minute for hosts that a restart had given up

**Who found it.** The simulator, in seed 95002162.

**How it showed.** All hosts of a job were lost during a snapshot's commit, and the leader changed. A restart on the same machines found their agents gone, and gave the snapshot up. A later reader on other machines then waited a minute for those hosts.

**Cause.** A restart gave unheard hosts up only if the leader knew of no snapshot of theirs. This leader knew one from the record's open save. So the restart gave up that snapshot alone, and the hosts still counted as unheard.

**Fix.** When that wait ends, the restart gives the hosts up with the snapshot. A reader still gives up nothing.

**Test.** The first in `tests/simulation/cases/test_one_minute.py`.

**Cost.** None is known.
