# The log remembers a refusal by a policy

Before a replica answers `policy`, it puts the refusal in the log under the request's *attempt*: its retry id and the caller's name. Each land's entry names its attempt, and the log refuses an entry whose attempt has been refused.

## The problem

A request can exist in several copies, because clients and caches retry. A conflict is permanent, so all copies agree. A policy can be met or relaxed between two copies, so a writer could be told "refused" of a land that then appeared.

## Options

| Option | Why not |
|---|---|
| Look for the refusal only before proposing | One copy can pass that check just before the other copy's refusal is logged. Only the log can order the two |
| Refuse the change id for good | The ordinary next step is to save a draft under that id |
| Give each request a deadline | It needs the clients' clocks, and a refusal would have to wait for the deadline to pass |
| Always identify an attempt by the hash of its request | `submit`, approve, `submit` is the ordinary flow, and its two requests are equal |

## What names an attempt

The client library draws an id for each land, and a working copy keeps it until the land is answered. A JSON land is named by the hash of its body, in which `retry_id` exists only to make a difference.
Most scripts are not affected, since a change of policy moves the head and so their next `base`.

A JSON submit without `retry_id` gets a new id from the node that receives it. That covers the cache's own retries, but not a client's. Naming it by its body would have broken each script that polls with a submit.

## Cost

A refusal takes one log entry and one permanent row, which counts as 1 KiB against the token's quota. Once a policy exists, applying a land reads one more row. Below feature level 5, refusals are not logged.
