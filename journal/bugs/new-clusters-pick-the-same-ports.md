# Two clusters that were created at the same time could pick the same ports

Tier 1. It has no case.

**How it showed.** It was found by reading, in a search for ways in which CI can fail by chance. The four tests of the benchmark run together, and each runs `trunkline up --port 0`.
Two rows of ten ports out of 9,000 overlap about once in 500 draws. One of the two clusters then fails to start. No such failure was recorded.

**Cause.** `up` checked that nothing listened on the ports that it had drawn. But its nodes listen only once their data has been created, and until then the ports looked free to another `up`.

**Fix.** The command reserves each port that it picks with an abstract socket, which it holds until it ends. It skips ports that another command has reserved. Adding a replica picks its ports in the same way.

**Test.** `picked_ports_stay_reserved_although_nothing_listens_on_them` fails if the reservation is dropped after the check. Its outcome does not depend on which ports are drawn.

**Attempt to break it.** Somebody else read the change, and ran nothing. A range that is only partly free releases its reservations. The sockets close on `exec`, so the nodes do not inherit them. A port that an operator names is not reserved, so nobody can block it through a reservation.

**Cost.** One descriptor for each port, while the command runs. The ports of a cluster that is stopped can still be picked, as before.
