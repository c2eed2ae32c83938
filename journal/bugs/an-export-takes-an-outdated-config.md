# `export --format hf` took an outdated config

An independent tester of the operator's tools found it, in three runs of three. It is **open**.

**How it showed.** Import a model as step 0, and keep it. Import one of equal shapes and another `rope_theta` with `--step 100`, and let a job go on to step 200. `export --format hf` then exits with 0, and writes the second model's weights with the first one's config. With only the second import it is right.

**Cause.** `_template` in `cli/export.py` looked only at the exported step and at the lowest.

**Likely fix.** Take the nearest import before the exported step.
