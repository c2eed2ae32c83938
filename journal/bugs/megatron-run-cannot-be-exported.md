# A Megatron run could not be exported in DCP's format

**How it showed.** A tester of the operator's tools exported a run whose `args` held one of Megatron's enums. The command asked for `register_type`.

**Cause.** Only `import` loaded Megatron's types, and only for a folder that Megatron had written.

**Fix.** Both commands load them for any checkpoint that has Megatron's common state, so the export can be imported again too.

**Test.** `test_a_run_resumes_from_its_imported_export` in `tests/trainers/test_megatron.py`.

**Cost.** The commands take as long to start as Megatron does, and need it installed for such values.
