# A Git gateway that is behind serves its newest commit

## What holds today

No land is paced for a gateway. A fetch waits 3 s for the trunk's head, and then takes the newest derived commit if that includes every land that was offered before, and the caller's own lands.
[The design page](../docs/design/git-gateway.md#when-a-gateway-is-behind) has the rules.

## The problem

Every fetch waited for the confirmed head, because `git pull --rebase` drops commits if `origin/main` moves back. A backlog was therefore an outage. Replicas paced writers to prevent a backlog, with an
estimate of 262 lines that ran before the log had ordered the land. [Four bugs](bugs/git-pacing-for-gateways-raced.md) survived every repair of that estimate.

## Options

Only the last option was built. The others fail by argument.

| Option | Verdict |
|---|---|
| Keep no record, and read the client's `have` lines | Git lists refs first. A client that has the older commit moves `origin/main` back, and sends no further request |
| Keep the record on each gateway's disk | That disk may be lost at any time, and a second gateway cannot see it |
| Record only once a gateway falls behind | Nothing then says what the others have offered, except the head, which is what the gateway lacks |
| One row for all repositories | A fetch of a quiet folder raises the row past a flood, and `/trunk.git` must wait again |
| One replicated row for each repository | Chosen. Only a gateway's token may write it, and an empty repository has no row, so there are no more rows than folders |

## Details that the first plan missed

- **A push moves `origin/main` too.** Waiting for the caller's own lands misses a clone that pushes with one token and fetches with another. So a push is recorded before Git hears of its success.
  It is derived before it is recorded, or any writer could make all readers wait by pushing one commit behind a flood. The price is that a push still waits for a gateway that is behind.
- **A first clone would have got an ancient commit** after 3 s of a long history. A repository without a row waits for the head. That rule also covers the upgrade, since 0.1.0 recorded nothing.
- **Git has no place for a message in a list of refs,** and a client that has the offered commit asks for no pack. So the gateway lists a branch whose name says how far behind it is.
- **That branch was not enough.** The independent check ran `git fetch URL main` in a clone that had the offered commit, and got exit 0 at land 277 of 421 without a word. Such a request now needs a commit that
  was never offered, so that a pack carries the warning. In a flood that takes milliseconds. While a gateway hashes one huge land, such a fetch still waits, as does any fetch in protocol version 0.
  A redirect, for which Git prints a warning, was not tried, because it would have to come before the caller has shown a token.
- **A request's work ends with the request.** A folder whose land takes longer than 3 s to hash would never have advanced, so the background takes over two such folders at a time.

## The cost

The first fetch of each new commit, and each push, writes one small log entry. Requests that wait together share an entry. A fetch of a commit that is already recorded costs nothing more.
