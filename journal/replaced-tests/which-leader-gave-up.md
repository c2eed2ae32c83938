# The check of the minute took the wrong leader for the one that had given hosts up

Seed 96003526 failed on 700421af. A job lost all its hosts, and a restart gave them up. The leader wrote that restart's pin, and was killed before it had answered. The next leader passed the pin on. A second restart then waited a minute for the same silent hosts.

The check allows that minute unless the present leader has given the hosts up already, since waits add up only until the leader changes. It took that to be so if the first restart had *returned* since the election. It now asks whether the restart's final pin was *written* since then.

**Can a history that breaks a promise pass the new check and fail the old one?** The two differ only if a leader is elected between a pin and the restore's return. The old check allowed the same wait if the election came just after the return. Nothing else is allowed: all holders of a part must still be lost or cut off, and the bound is the same.

The store could spare the second wait by recording at once that hosts were given up. It records that only when the launch has been silent for a minute under one leader.

`test_the_checks_allow_another_minute_only_under_a_leader_that_has_not_given_the_holders_up` has the election before the pin, between the two, and after the return.
