# After a handled SIGTERM, every restore raised

Found by an independent tester.

**How it showed.** Under `shardline run`, a program's handler only set a flag. The program committed its last step and loaded its best one, and `restore` and `describe` raised `PinExpiredError`.

**Cause.** The notice marked the ranks as closing. The leader takes a closing rank's restores for finished, so it dropped each pin as it made it.

**Fix.** A notice is a fact of its own, `LaunchMember.is_noticed`. It has snapshots committed as closing does, and says nothing about restores.

**Cost.** One field of a message.

**Test.** `test_a_program_under_run_can_restore_after_the_signal` in `tests/integration/save/test_notice.py`.
