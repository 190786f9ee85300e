# Without TLS, every user of the machine could act as a replica

Tier 1. It has no case.

**How it showed.** The design notes admitted it. `trunkline up` uses no TLS by default, and any user could greet a replica's peer port and be trusted as a replica. Any user could also listen on the port of a replica that was down.

**Cause.** Without TLS, the peer port checked nothing but that it is on loopback.

**Fix.** A replica without TLS asks the kernel which user owns the other end of each link, in both directions. It keeps the link only if that is its own user. A shared secret was rejected, because it would change the protocol and so break a rolling upgrade.

**Test.** `without_tls_replicas_neither_answer_nor_call_another_user_of_the_machine` in `crates/cli/tests/e2e/access.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the code for ways round it: closed sockets, sockets bound to a device, mapped IPv6 addresses and shared ports. It found none, apart from a race in which the real replica takes its port back between a connection to an impostor and the check of the listener.

**Cost.** Replicas without TLS must all run as one user, and need a kernel with `CONFIG_INET_DIAG`. Each new link between replicas takes one more request to the kernel.
