# `up` trusted other users' files

**How it showed.** The review of 9c4015d found it, with `up_imports_from_the_current_folder` and `up_adopts_another_users_token`. Another user's
`typer.py` ran in the servers, and another user's identity.json gave the operator's token.

**Cause.** `python -m` puts the current folder on the path. Nothing checked who owned the store's folder.

**Fix.** The servers run with `-P`. The folder and the store's entries in it must belong to this user or to root, and not every user may write to the
folder. The owner of identity.json is checked on the open file. The folder's parents are not checked, and a group that may write to it is trusted not
to race.

**Test.** `tests/integration/admin/test_up_among_others.py::test_servers_import_nothing_from_the_current_folder`,
`test_up_refuses_what_another_user_has_left` and `test_up_refuses_a_folder_that_all_can_write_to`.

**Cost.** `up --dir /tmp` is refused, and so is root on another user's store.
