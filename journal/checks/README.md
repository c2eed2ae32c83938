# The checks

These pages record each check of [the promises](../../docs/promises.md): what ran, on which commit, and what it found. Runs that failed or were stopped are here too. In each list the oldest comes first.
The tools have pages of their own: [the simulator](../simulator.md), [the history checker](../history-checker.md) and [the soak](../soak.md).

## The promises, as testers listed them

- [What Shardline promises (commit 9c4015d)](promise-list.md)
- [What Shardline promises, with held restores, racks, folders and buckets](promises-of-held-restores-racks-and-stores.md)

## Independent records

A tester who wrote none of the code recorded what clients sent and got while real processes failed, and judged that record against the promises.

- [The promises, checked on 9c4015d](promises-checked-on-9c4015d.md)
- [The check of the promises, repeated on bea6949](promises-checked-on-bea6949.md)
- [The check of the promises on cc5024c](promises-checked-on-cc5024c.md)
- [The check of the promises on a56597d](promises-checked-on-a56597d.md)
- [The check of the promises on 12cfd57](promises-checked-on-12cfd57.md)
- [The check of the promises on cb77b18](promises-checked-on-cb77b18.md)
- [The promises, checked on c235b14](promises-checked-on-c235b14.md)
- [P92 to P101 on commit c235b14](promises-of-the-adapters-checked-on-c235b14.md)
- [The promises, checked on f4f5c356](promises-checked-on-f4f5c356.md)
- [The promises, checked with followers, combiners and large states](promises-checked-with-followers-and-combiners.md)
- [The promises, checked with leaders that die in mid-decision](promises-checked-with-half-told-decisions.md)
- [The promises, checked with jobs and readers that start in any order](promises-checked-in-any-order-of-starting.md)
- [Independent records on 6ccc9b2b and bea8a10f](records-on-bea8a10f.md)
- [The promises, checked with censuses, local disks and rewinds](promises-checked-with-censuses-and-local-disks.md)
- [Three testers on the source of bbedc1e4](testers-on-0.2.0.md)

## The long fault checks

These are runs of `make faults` and its parts, and what a batch of fixes cost.

- [The short checks, local disks and the independent check on 8d94bdb5](faults-on-8d94bdb5.md)
- [`make faults` on 022a1c9a](faults-on-022a1c9a.md)
- [The long checks on 10074afd](faults-on-10074afd.md)
- [The long checks on 267a0b8a](faults-on-267a0b8a.md)
- [The first fixes after 2221d449: their cost, their testers and the leads that are left](fixes-after-2221d449.md)
- [The rule for held snapshots and the fixes beside it: their cost, their testers and the fault checks](the-rule-for-held-snapshots.md)
- [The long checks on 68592f9c, and the runs that led to them](faults-on-68592f9c.md)
- [The last checks, on the source of 3f5fb6ea](last-checks-on-3f5fb6ea.md)
- [The fault checks while 0.3.0 was made](faults-on-0.3.0.md)

## Rare failures and flaky tests

- [Tests that failed now and then](flaky-tests.md)
- [The history checker in a loop](history-in-a-loop.md)
- [A tiny run of each benchmark](benchmarks-in-ci.md)
- [Failing seeds of snapshots and restores, and their families](seeds-of-snapshots-and-restores.md)
- [Dense storms, and the rare failures of voters, recovery and progress](dense-storms.md)

## Second readings

Somebody who had written none of it read the manual, a rule or an excuse.

- [Where the manual contradicted itself](where-the-manual-contradicted-itself.md)
- [A copy back alone does not reopen the archive, and must not](copying-back-from-an-archive.md)
- [The rules of 0.2.0, read a second time](the-rules-of-0.2.0-second-read.md)
- [The excuses for little memory, read a second time](little-memory-second-read.md)
- [Twins, renumbering and notices, read a second time](twins-renumbering-and-notices-second-read.md)
- [The replaced tests of 0.3.0: a second read](replaced-tests-of-0.3.0-second-read.md)
- [What no store can do](what-no-store-can-do.md)
