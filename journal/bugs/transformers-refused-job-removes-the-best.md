# A refused job removed the folder of the best step

An independent tester found this on real processes.

**How it showed.** A start that forgot to resume was refused, but had already replaced the best step's folder with its own. The run then ended with other weights.

**Cause.** The base class wrote and rotated its folders before the store had seen the save. The folder was also the only place from which the best weights were read.

**Fix.** A save that needs a folder waits for its outcome, and a refused or fenced job raises before it touches one. A job can now die between the commit and the folder, so its restart finishes that. An earlier job's best weights are read from the store.

**Test.** `check_the_best_outlives_a_slip_and_its_folder` in `tests/trainers/transformers_differential.py`.

**Cost.** A save that writes a folder also blocks until its commit.
