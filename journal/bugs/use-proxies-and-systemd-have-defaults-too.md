# Nodes did not suit the defaults of nginx and systemd

Tiers 2 and 3. No test had run a node behind a proxy or under an init system.

| Case | How it showed, and why | Fix |
|---|---|---|
| `read-watch-is-silent-behind-nginx` | nginx buffered a watch's events | Every response says `X-Accel-Buffering: no` |
| `use-land-too-large-for-a-proxy-is-retried` | A proxy's 413 counted as an unavailable node, and the land was sent 50 times | It is `too_large`, and the message names the proxy's setting |
| `use-replica-stays-down-after-a-late-mount` | A replica exits without its blob store's folder, and systemd gives up after five starts | The unit waits for remote file systems, and has no start limit. This was computed from `systemd.unit(5)`, and not run |

**Tests.** `proxies` and `no_replica_starts_before_its_stores_volume_is_there` in `crates/cli/tests/e2e`. Only the case covers the 413.
