# No DCP folder that Debian 12's Python had written could be imported

An independent tester found this by installing Shardline with the system's Python, as the manual says.

**How it showed.** `import` called the `.metadata` of every such folder damaged, even that of our own `export --format dcp`.

**Cause.** Python 3.11.2 pickles a member of an enum as a call of `getattr`, and DCP's metadata has one for each tensor. Our unpickler does not allow `getattr`. The tests ran on 3.11.7, which pickles a call of the class.

**Fix.** A stand-in takes the place of `getattr`. It gives a member of an enum that the unpickler allows, and no other attribute of anything. A loader's state gets the same.

**Test.** `test_a_folder_that_debian_12_s_python_wrote_is_read` and the test after it, in `tests/integration/security/test_sound_pickles.py`.

**Cost.** There is none.
