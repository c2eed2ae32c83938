# A step that proved the best just after its save was retired

An independent tester of the fixes found this.

**How it showed.** With saves by steps and evaluations by epochs, Transformers kept steps 4 and 16, and the run had 14 and 16.

**Cause.** A step counted as the best only if it was so at its save. An epoch's evaluation comes after that.

**Fix.** The Trainer looks again once all the work of that step is done.

**Test.** The case `late-best` in `tests/trainers/transformers_differential.py`.
