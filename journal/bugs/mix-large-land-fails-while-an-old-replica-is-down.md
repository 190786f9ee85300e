# Large lands failed while a node of release 0.2.0 was down

- **Found by:** an independent test of backups and purges.
- **How it showed:** While the nodes that answered ran 0.2.0 and another was down, every land over 1 MiB exited 75.
- **Cause:** The client turned `unsupported` into `unavailable` if another attempt had failed. So the fallback for the new call `content-rules` never ran. Nor did those for the Git index, for a short Git id, for the scan of a purged file's other names, and for prewarming without regional caches.
- **Fix:** Calls with a fallback keep the refusal. We did not extend that to all reads, because a search must stay retryable while the only node that answers searches is down.
- **Cost:** A caller may take its fallback although a node that is briefly down supports the call.
- **Test:** `a_node_that_is_down_does_not_keep_a_caller_from_its_fallback`.
