# A repeated `keep --undo` said that its step was absent

Found by one failure of `test_no_verb_breaks_a_promise_while_servers_fail`, which is unchanged.

**How it showed.** `keep --undo` of a kept step exited with 5, so the test took that step for lost.

**Cause.** This is inferred from the times in the logs, which do not record a release. The command was waiting as a leader began, and that leader was paused 0.1 s later. It had written the release and not yet answered. Its successor committed six steps, retention took the released one, and the command's next try found no such step.
[The later poll that now confirms a change](a-change-is-confirmed-on-earlier-polls.md) has made that window wider.

**Fix.** The command first makes sure that the step exists, as `rm` does. If it is gone after that, it is no longer kept, and the command succeeds.

**Test.** `tests/unit/test_repeated_release.py`.

**Cost.** One more request.
