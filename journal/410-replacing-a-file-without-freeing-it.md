# Replacing a file without freeing it

**What holds today.** `trunkline_durable::replace` exchanges the names of the old and the new file, syncs the folder, and only then deletes the old file. It renames where the file system cannot exchange.

## The problem

[A power cut zeroed a pointer](bugs/log-power-cut-zeroes-a-pointer.md), although each version was synced before its rename. A loop of write, sync, rename and sync, without Trunkline, showed the same. The zeroed file always had the length of the older version.

| Method | Options of ext4 | Cuts that zeroed the file |
|---|---|---|
| Rename | `data=writeback,discard` | 33 of 208 |
| Rename | `data=writeback` | 0 of 203 |
| Rename | `data=ordered,discard` | 0 of 160 |
| Exchange | `data=writeback,discard` | 0 of 156 |

## A wrong guess

The first guess blamed the test, which shuts ext4 down. But a copy of the device's bytes at one instant showed the same zeroes, within 3 cuts for two stores and 7 for one. Three replicas recovered from all 55 such cuts. With the exchange, a single replica recovered from all 130, of which 26 came just after a bootstrap or a store's addition.

## Options that were rejected

These were argued, not built.

- **Count a zeroed pointer as sound.** Damage could then hide newer positions, and an old disk could lead.
- **Hold the old file open until the sync.** A kill just before the power cut would free it.
