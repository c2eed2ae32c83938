# A second name for an engine's module rounded its restored masters

An independent tester of the fixes found this.

**How it showed.** A restore of `{"engine": engine, "model": engine.module}` gave every float32 master its bfloat16 weight.

**Cause.** [The refresh of masters](first-step-undoes-restored-weights.md) passed over an engine's own weights by their names.

**Fix.** It also passes over their memory.

**Test.** `check_a_second_name_for_the_module` in `tests/trainers/deepspeed_differential.py`.
