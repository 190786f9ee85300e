# `41+d7` had two trees during an upgrade

**Found by** an independent test of the fixes to rights, sign-in and drafts.

**How it showed.** Once a parent had landed and been backed out, old and new nodes gave different bytes for one address.

**Cause.** [The new meaning](draft-over-the-head-brings-back-a-parent-that-was-backed-out.md) came with the program.

**Fix.** [Each version keeps the meaning with which it was saved](../376-a-version-keeps-its-meaning.md). The independent check again accepts only one tree for each address.

**Cost.** A version from before the end of the upgrade keeps its landed parents until it is saved or rebased again. Each regional cache makes one small request every 3 s.

**Test.** `a_version_over_a_number_has_one_tree_on_every_node_throughout_an_upgrade`.
