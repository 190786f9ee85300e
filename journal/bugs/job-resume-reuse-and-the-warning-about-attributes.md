# `--resume` changed times, `--reuse` released too early, and a warning was missing

Tier 2. All tests are in `crates/cli/tests/e2e/working_copy`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `checkout --resume`, `make` built everything again | The node cache gave each new lower layer the present time | The command chooses the time, and keeps it as the modification time of `layers/origin`. Folders get it too. A checkout of 0.1.0 resumes with a time just before its first, which rebuilds nothing | `a_resumed_overlay_keeps_all_its_times` |
| `checkout --reuse` with a bad token removed the last job's overlay, and then failed | The release came before the first request | An empty listing at the wanted revision comes first. Building the whole new tree first would also cover a failed fetch, but the new tree could then inherit nothing from the old | `a_refused_reuse_leaves_the_earlier_working_copy` |
| No warning came for `eol=crlf` in a nested or outer `.gitattributes` | The command looked only at the top of each selected folder | The node cache picks the files out of the listing. The server adds the outer ones while it walks those folders anyway, so there is no further round trip. A server of 0.1.0 adds none | `a_checkout_names_the_attributes_within_and_above_its_paths` |

The old search also made one lookup in the overlay for each selected path. With a build graph's 33,000 paths, the command took 0.5 s of CPU time.
