# 22. Keeping the web view from harming a node

## What holds today

Every page shows a bounded amount. Syntax highlighting runs in a child process with limits on time and memory.
The session cookie holds the token in encrypted form, and by itself can only read pages. [Decision 101](101-reviewing-in-the-web-view.md) added a second secret for writing.

## The problem

The nodes that serve pages also serve lands and checkouts, and anyone who can land chooses what the pages hold. Browsing
must not be able to slow a node, crash it, or gain write access. We judged the options that are not in the tables by
reasoning, and did not build or measure them.

**Highlighting runs in a child process.** The patterns of the highlighter, syntect, backtrack, and its code has `expect`
calls that can panic. On a thread it could not be stopped, and the release build aborts on a panic. So one hostile file
might crash each replica that showed it. No such file is known, but the risk decided the matter.

Each page starts the node's own binary as a child, limited to 1 s of CPU and 1 GiB of memory. The child answers with
lengths and colours, never with markup. Text that it has not reached stays plain. The price is that grammars are
compiled again for every page, which is most of the time in the last four rows below. A long-lived child would save that
time, but would need supervision. With the limit, a page of 2,000 long lines of dense TypeScript arrived complete in
1.03 s, with the first 33 lines in colour.

**The cookie is the token, encrypted.** Cookies ignore ports, so a plain token would go to every other program on the
host. With an administrator's token, such a program could then write. A cache cannot make a new read-only token instead,
because it has no signing key. A table of sessions would be lost on each restart. The login link carries its token in
the URL's fragment, which reaches no log and no `Referer`.

**The live parts of a page are polled, and rendered on the node.** A stream of every land would send each tab thousands
of events a second, in order to show 60 of them. Polling costs at most one page a second. Each poll is authenticated, so
revocation needs no code of its own. The plots are SVG from the same templates, so the page's script has only 50 lines.

**Measured.** Release build, through a cache on loopback, on a busy machine (load 120 to 280 on 32 cores).

| Page | First | Median of 7 | Size |
|---|---|---|---|
| Timeline | 2 ms | 1 ms | 16 KiB |
| Folder of 100,000, just landed: the start; near the end | 554; 59 ms | 2; 1 ms | 45 KiB |
| Change of 50,000 files: the start; near the end | 116; 65 ms | 35; 38 ms | 56; 32 KiB |
| Change of 5 Rust files | 137 ms | 137 ms | 38 KiB |
| About 340 lines of Rust | 99 ms | 112 ms | 51 KiB |
| 2,000 lines of Rust | 358 ms | 325 ms | 296 KiB |
| 300 lines of TypeScript | 1,602 ms | 634 ms | 81 KiB |

We timed one writer that fetched the head before each land. Alone, its median land took 28 and 39 ms. While 64
connections asked the same cache for heavy pages without pause, it took 46 and 43 ms. The machine's noise is as large as
the difference, so this shows only that there is no collapse.

| `trunkline checkout --help`, 1,000 runs in turn | Fastest | Median | Page faults | Binary |
|---|---|---|---|---|
| Before | 2.15 ms | 3.21 ms | 448 | 32.9 MB |
| After | 2.23 ms | 3.36 ms | 501 | 36.1 MB |

No grammar is loaded at start. The binary has 10,000 more relocations, which probably explain the slower start.

**A bug found on the way.** `View::list` applied the page limit to the entries from the checkpoint, but not to those
from later changes. Just after a large land, a replica could answer with the whole folder in one page. The API's paging
test failed on that once, on a busy machine. The model's property test now checks each page's length.

**A test that was wrong.** The browser test asserted, at the moment when the load ended, that the line in the plot of
the land rate had a height. It failed once. A rate above 0 can be the plot's only point, and one point has no height.
The test now waits for the same condition. A second reader judged the new test to be as strict, for three reasons. The
element that it checks is the land rate's line. A flat or empty line still fails. And the three plots must still show a
value above 0 while the load runs.
