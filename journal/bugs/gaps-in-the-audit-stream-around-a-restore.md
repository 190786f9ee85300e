# Founding tokens, late renames and old serials were missed

A reading of the code found three gaps, each of which has its own file: [founding tokens](ops-founding-tokens-make-no-audit-event.md),
[late renames](ops-restore-misses-a-rename-after-the-last-audit-event.md) and [old serials](ops-revoking-a-serial-again-after-a-restore-voids-nothing.md).

The third was first fixed for backups that hold the audit stream. The revocation takes the person's name from the stream, and voids that name's restored approvals, its passed checks of versions and its saves for a branch.
A draft also went on listing the votes that were void only by their name, and now leaves them out. The test is `revoking_a_sign_in_after_a_restore_voids_its_approval`.
