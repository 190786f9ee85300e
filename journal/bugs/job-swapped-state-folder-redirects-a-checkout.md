# A swapped `.trunkline` led a checkout's writes elsewhere

Tier 1. Found by reading the code.

**How it showed.** The owner of a folder replaced `.trunkline` by a symlink while a checkout was filling that folder. The checkout, which may run as root, overwrote the file `state` where the symlink led.

**Cause.** The state and the layers were written and removed by their whole paths.

**Fix.** Each folder is opened without following a symlink, and is then used through that descriptor (`OpenFolder`). Files are only created, and never overwritten.

**Cost.** A few more calls of `open` in each checkout.

**Test.** `a_state_folder_that_is_swapped_for_a_symlink_leads_no_write_elsewhere` in `crates/client/checkout/tests/methods/faulty_supplier.rs`. It failed before the fix.
