# A plain word as the store

`test_trouble_has_its_exit_code_and_no_traceback` gave each verb `--store nonsense`, and expected exit code 2 (bad input). That word now names a folder.
The test expects 2 for `127.0.0.1:7000`, an address that has lost its scheme, and 5 (not found) for the folder that does not exist. Both must still print one line.

## The second reader's verdict

Accepted. The test keeps a case for exit code 2, gains one for 5, and makes the same checks of each.
