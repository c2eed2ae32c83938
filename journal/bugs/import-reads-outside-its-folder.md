# `import` read files outside its folder

**How it showed.** The review of 9c4015d gave it an index, and a `.metadata`, that named `../private/...` or an absolute path. It committed that other model.

**Cause.** The name was joined to the folder unchecked.

**Fix.** `file_in` resolves each name, with its links, and refuses one that ends outside the folder. Hugging Face's cache consists of links into its own `blobs`, so those are followed.

**Test.** `test_a_source_cannot_name_a_file_outside_its_folder` and `test_the_links_in_a_hugging_face_cache_are_followed` in `tests/integration/admin/test_transfer_sources.py`.

**Cost.** A folder that was put together from symbolic links to other places is refused, and needs hard links or copies.
