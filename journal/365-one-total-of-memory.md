# One total for a caller's requests and connections

**What holds today.** `total_memory_bytes` bounds what is charged for a caller's requests, connections and buffers together. Requests usually get two thirds of it, and one large request may get four fifths.

## The problem

With a total of 640 MiB, a caller could be charged 928 MiB for requests, 640 MiB for busy connections and 320 MiB for their buffers. That is 1,888 MiB. [Two cases](bugs/read-busy-connections-pass-a-tokens-memory-bound.md) showed it.

## Options

| Option | Verdict |
|---|---|
| Count everything within 640 MiB | [Tried earlier](bugs/log-largest-lands-delay-small-lands.md). The largest documented land needs about 700 MiB, and was refused |
| Judge a land in parts | It changes the rule for every land, and does nothing about connections. Not built |
| Raise the total, and let all requests use it | Unread responses alone could then hold 960 MiB, where they held 640 MiB |
| **A total of 960 MiB, whose last third is only for connections and for one large request** | Chosen. Each request gets what it got before, and the worst charge falls from 1,888 to 960 MiB |

## What failed

At first a large land that was retried promptly never fitted. A refused land stayed charged for its body for a second, which had not mattered while its workload had no bound. That charge now ends with the refusal.

## What is left

The total bounds charges, which are estimates, so the allocator's overhead comes on top. An administrator's import may still take more than it is charged, because it cannot be split.
The largest land needs the memory of its token's connections too, so it is refused with a retryable error while that token keeps over about 2,000 connections busy.
