# Open: the restore of an older backup can block that of a newer one

- **Found by:** an independent reading of the code of backups and purges. The case of this name shows it, and is no race.
- **How it shows:** A purged file's cleaned copy lands between two backups. The older backup is restored into the old blob store, and the operator runs `purge forget-trunk`. After `upload_keep_s`, a restore of the newer backup into that store exits 1. It advises an empty store, which works.
- **Cause:** The restored cluster inherits the waiver but not the file, so its leader repeats the purge. The next restore inherits that repetition.
- **Rejected fix:** The leader could leave inherited waivers alone. But one of them may belong to an abandoned upload of the secret, which would then stay in the store. That is worse than this refusal.
- **Fix left to try:** The restore could waive those chunks again under new keys. It would have to read every chunk list before it writes the tombstones, with which the history begins.
