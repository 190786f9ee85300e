# A reattached mount made a conflict of an ignored secret

Tier 2. An independent test of the clients found it.

**How it showed.** A restore lost an ignore rule. After `pull --reattach`, a mount listed the ignored file among its conflicts, and `resolve .` and `land -m` landed it.

**Cause.** A mount cannot read the rules of a lost base. It [made a conflict](wc-reattached-mount-brings-back-a-deleted-file.md) of each new file that no command had seen, and one `resolve` confirms all conflicts.

**Fix.** Such a file stays hidden, as in [a checkout that has lost rules](wc-reattach-lands-a-file-whose-ignore-rule-was-lost.md). `pull` and `status` name it, and `release` keeps it. A renamed file still conflicts.

**Cost.** The user must `track` the files that they have added since the last operation or `status`. Until then, a land goes ahead without those files. The same holds for an unseen edit of a file that the new trunk lacks.

**Test.** `a_reattached_mount_keeps_a_file_hidden_that_a_lost_rule_may_have_hidden` in `crates/cli/tests/e2e/working_copy/restored.rs`.
