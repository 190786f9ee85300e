# A killed pull in a mount invented a conflict

Tier 2. Cases: `wc-killed-pull-in-a-mount-invents-a-conflict`.

**How it showed.** A user had landed a file from a mount, and had no local work. The trunk replaced that file's folder by a file. The next pull was killed, and `status` then showed a conflict. In a rarer variant, a file that the trunk had deleted stayed in a folder `NAME~local`.

**Cause.** The mount's upper layer still held the empty folder. That folder did not count as touched while the base had it too, so the pull planned no step for it. Once the base had moved, the folder hid the new file, and the pull removed it and added steps. If the pull was killed before it had saved those steps, the next command took the touched path for an edit by the user.

**Fix.** `near_local_work` plans steps from the start wherever a file replaces a folder. They are saved before the mount moves.

**Test.** `a_killed_pull_in_a_mount_replaces_a_folder_by_a_file_without_a_conflict` kills a pull at each `fsync`. It failed with the program from before the fix. The random run that had shown the `~local` variant now holds too, but that variant has no test of its own.

**Attempt to break it.** A second reader killed a pull at each `fsync` in five variants. A file replaced a folder with subfolders, an inner folder, a folder that the user had never touched, and a folder that also held a colleague's file. In the fifth, a folder replaced a file. None left a conflict, a change or a wrong file.

**Cost.** When a file replaces a folder, a pull in a mount fetches that file, and reads and removes the folder's files one by one, even if the user has never touched them.
