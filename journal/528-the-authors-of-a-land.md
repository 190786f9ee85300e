# 528. The authors of a land

## What holds today

- A land's `author` is the name by which policies know the token. For a token that a limited administrator has made, that is `CREATOR/NAME`.
- A submit records the draft's other authors in a header extension. `log`, `show`, blame, the API and the web view read it there.
- For Git, the replica also appends one `Co-authored-by` line for each to the land's message.
- While the trunk has no policy, only an administrator may land a `POLICY` file.

## The mistakes

A land named only whoever had saved its draft last. Somebody who fixed one word got the whole change in blame.

A limited administrator may make a token with any name. Policies knew that token as `CREATOR/NAME`, but the history showed `NAME`, and only `landed_by` gave it away.

No policy governs the first policy, so any token that could land could make itself the owner of everything. The manual only advised landing the root's file early.

## The options for Git

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Let the gateway add trailers from the extension | The first plan. It keeps old ids, but gateways are upgraded after replicas, and an older gateway would derive another id for the same new land |
| Put both names into `author` | Programs and `log --author` expect one name there |
| Let the replica carry a made-up Git commit | Its message must equal the land's, so only its author line could name both |
| Append trailers to the land's message | Chosen. The function that derives commits stays as it is, so all gateways agree |

Anybody can type such a trailer, so Trunkline's own views trust only the extension.

## What it costs

The message of a land with several authors is longer than that of its version. A program that compares the two must leave out the trailers, as the independent check now does.
Lands from before this change keep their names, because ids cover them.
