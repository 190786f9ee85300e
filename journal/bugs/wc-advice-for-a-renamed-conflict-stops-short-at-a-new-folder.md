# The advice for a conflict in an uncommitted rename left the trunk's file deleted if a folder had its name (open)

Tier 2. Cases: `wc-advice-for-a-renamed-conflict-stops-short-at-a-new-folder`.

**How it showed.** A user renamed `old` to `new`, edited it, and wrote `old/part`, without committing. The trunk changed `old`, and a pull reported a conflict at `new`. The user followed the hint to take the trunk's version. The pull finished with that version under neither name, and `status` listed `old` as deleted. The hint of ad0f2c6e advises the same step.

**Cause.** [The hint](wc-revert-of-a-renamed-conflict-deletes-the-trunks-file.md) says to revert the old name only if nothing is there. It does not say what to do otherwise.

**What is left to try.** This is what remains after two corrections of that hint, and no third has been attempted. The hint could say to move away what is at the old name, and then to revert that name.
