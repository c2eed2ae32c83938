# Small changes of checks that came with fixes

These changes of older tests and harnesses have no page of their own.

## The verdict of a second reader

Can a history that breaks a promise pass the new check, and fail the old one?

| Change | Answer |
|---|---|
| Lightning's test of streams stops four times, and not once. | **Yes, and no now.** A fault late in the first resumed job could pass. The old case is back beside the new one. |
| The simulated worker's `close` waits for a step that it restored from memory. | No. The real one waits too. An error of that wait is dropped, so it excuses nothing. |
| A job's token may send `CheckImport` and `ReportEarlier`. | No. The first changes nothing, and the second only reports on a launch's own archiving. A job may import and copy. |
| Format 7 of the records has more fields. | No. It is unreleased, and the released formats' counts stand. |
| Each test ends the launches that its `dcp.load` has left. | No. That happens after the test's own assertions, and there were no such launches before. |
| Four voters must serve without `recover`. | No. That is stricter. |
| `has_gone_back` is asked about one run. | No. The node asks it so before it deletes. |
| The tests of equal FP8 states, of a refusing archive, of one key's values and of Megatron's weights assert more. | No. Each keeps its old assertions. |
| DeepSpeed's model takes a width, and the scripted runs have more cases. | No. The default is the old model. |
| `find` and `planted` take a first seed, and `planted` can skip scripted cases. | No. The defaults are as before. |
| The long checks run in groups, and the simulator under `chrt --idle`. | No. The same commands run with the same seeds, and any failure fails the whole. |
| The long checks also hunt two planted bugs and draw fresh examples. | No. They only add checks. |
| A job's token may send `AskEarlier`. | No. It only asks about a launch's archiving, and may start a copy that this owes. |
| Three expected failures must now pass: of a leader that changes often, of a copy from afar, and of a reader on full storage. | No. That is stricter. |
| The simulated `close` names the snapshot that it waits for, and not its step. | No. The real one does so too, and the limit is the same. |
