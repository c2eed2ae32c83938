# A wrong date deletes another store's parts

An independent tester found it on real processes.

**How it shows.** An agent whose date is eight days ahead deletes parts that are seconds old.

**Cause.** The week for which strangers' parts stay was counted on the calendar.

**Fix.** It is counted in the host's uptime, in a tally that outlasts agents and reboots.

**Cost.** The count begins at the first sweep an hour after the write, and stands still between the last sweep before a reboot and the first after it.

**Test.** `tests/unit/test_strays.py`.
