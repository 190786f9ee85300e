# 538. Without TLS, a token goes only to one's own port or to root's

## What holds today

After it connects without TLS, a client asks the kernel who has the other end ([`local_port.rs`](../crates/core/auth/src/local_port.rs)). Another user's port counts as a node that is down, so the other nodes still serve.
For a gateway without TLS, `git-url` makes Trunkline the credential helper, which checks the port before it gives Git the token.

## The mistake

Loopback was taken for private. Any user can listen on the port of a stopped node, and `up` uses no TLS by default. [The replicas' own port](bugs/peer-port-is-open-to-every-user.md) had the check, and for clients the documents only warned.

## The options

| Option | Verdict |
|---|---|
| TLS by default in `up` | Git, `curl` and browsers would need the CA file in the first example |
| Check the listener, as replicas do | A process could accept the connection and then give the port back. So the accepted socket decides, and the listener only while the connection waits |
| A setting that names further trusted users | Not built. TLS serves the same people, and four commands give it to a local cluster |
| A final error | Whoever took one port could then stop every command |

## The cost

Each connection without TLS makes two requests to the kernel. A command that can reach only another user's ports tries for its usual time, and exits 75 with the reason.
Users who share one local cluster need TLS, and so does a sandbox that forbids netlink or hides the port's owner.
Git connects by itself, so a port that changes hands between its connection and the helper's check goes unnoticed. A token in a URL is not protected at all.
