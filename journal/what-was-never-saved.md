# Four wrong resumes that no release can mend

Each of these was on the list of bugs. For each, two histories leave a reader with just the same evidence, and need different answers. So any rule is wrong for one of them, unless it refuses both, and one of the two is the common case that must work.

## One scheduler for all stages, in checkpoint format 2

That format stored one copy of each plain value. Take two jobs of two stages. In the first both have `MultiStepLR(milestones=[100])`, and in the second the later stage has `[200]`. Before step 100 their checkpoints have the same entries. A restore must give the later stage 100 in the first case, since the fresh scheduler may have been made with anything, and 200 in the second.

DCP's own files do the same. The rates can be mended, since [each group has its own](values-that-differ.md#format-2). The restore warns whenever such a step has several stages.

## What a DeepSpeed object's own `state_dict` adds

Up to 09a6c82a the adapter never called that method, so two jobs that differ only in such a value saved the same entries. The restore warns if the fresh object has such code.

## Lightning's snapshots between epochs

Up to 09a6c82a such a snapshot has the loader's state from the end of a pass. A loader that goes back by two batches when it is given that state, and one whose next pass has just two batches, yield the same calls and batches. The first must be started again, and the second must not. [Of 52 loaders](lightning-beside-its-files.md), 51 resume exactly, and the other does not with Lightning's own file either. The resume warns.

## Two hosts on a FUSE mount that caches

Host A commits and dies. Host B starts while its mount still shows the folder as it was before that commit. It sees just what it would see if A had died before the commit, in which case it must go on. No bound on the cache's age can be read from the mount. [The other options](mounts-that-cache.md) rest on a guessed bound, or refuse a job on one host. A reader of DCP's files on that mount would miss the checkpoint too.
