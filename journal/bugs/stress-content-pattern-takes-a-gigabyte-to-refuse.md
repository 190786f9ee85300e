# One pattern took 850 MiB to refuse

**Found by** an independent test of large and odd input.

**How it showed.** Three lands with `(?u)` and 120,000 times `\w` made a replica grow by 2.5 GiB.

**Cause.** Only the compiled size had a limit.

**Fix.** The count, the length and the Unicode classes of new patterns are checked before any is compiled.

**Cost.** A pattern of over 4,096 bytes must be split at the file's next edit.

**Test.** `new_files::tests` in the crate `policy`.
