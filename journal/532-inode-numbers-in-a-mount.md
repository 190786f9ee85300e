# 532. A mount records each inode number that it shows

**What holds today.** A journal maps each name that the mount has shown, as its folder's number and the name there, to a number of 32 bits. The number follows a rename, and survives restarts.

## The mistake

[Page 112](112-times-and-numbers-in-a-mount.md) computed the number from the name, and kept the exceptions in memory. After a restart, a moved file therefore had the number of the file that it had replaced.
A new ctime covers that for one file, but not for a folder that is moved over another: its files rightly keep their times, and all landed files share one time.

The numbers also had 53 bits, so `stat` failed with `EOVERFLOW` in 32-bit programs without large-file support.

## Options

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Keep the hash, and save only the exceptions | It needs no memory for other files, but stays too wide. With 32 bits, about 1,000 pairs of 3 million files would collide unseen |
| Count up, and record every number | After a power cut has taken the last records, other files would get those numbers. `ccache` knows a file by number, size and times, without its path |
| **Start from a hash of 32 bits, skip the numbers in use, and record every number** | Chosen. A lost record nearly always gives the same number again |

There are no exceptions any more, so an inode leaves the memory whenever the kernel forgets it. The records are written before the kernel gets its answer. They are synced only by an `fsync` that follows the rename of a folder.

## Cost

Each first lookup, creation, rename and deletion makes one more write, and a listing makes one for each reply. By calculation, a walk of 3 million files leaves 48 MB on the disk and about 110 MB in memory, and the mount reads the journal when it starts. That start was not timed.

The offsets in a listing still have 62 bits, so those 32-bit programs cannot list a folder. Shorter offsets would collide in large folders, and the kernel does not tell the mount which kind of program asks.
