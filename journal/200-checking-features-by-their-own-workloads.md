# Checking the queue, branches and regions by workloads of their own

## The problem

The independent check had one mixed load and one model of one trunk. The queue, branches and a second blob store each bring promises that this load never touches.
The rules had to come from the promises and the user's pages alone, so that a misreading in the code is not repeated in its judge.

## The options

| Option | Verdict |
|---|---|
| Add queues and branches to the mixed load | Not built. Its weeks last 8 s, so entries would expire while they wait, and its model knows one history and one policy. CI's short form would also have grown |
| Scripted scenarios only | Built for what needs an exact order, such as a failure behind an untested entry. A script finds only the interleavings that its writer has thought of |
| A random workload for each feature, with one recorded event and small rules over it | Chosen |

The price is that no run has the queue beside expiring drafts, full disks or changes of membership.

## How the rules avoid trusting the server

- **The runner records the files that it read.** P241 compares those with the landed tree. A judge that worked out candidates from the server's events would share the server's mistakes.
- **Every line is unique.** A clean three-way merge then adds and removes exactly the author's lines, so the judge compares sets of lines. It does not judge their order, or whether a refused merge could have been clean.
- **A land on a branch has no place in the trunk's order that a client can see.** The judge therefore accepts it if any policy that can have been in force during the request allows it. Heads that clients read before and after bound that range.

Each rule stands in a table beside its planted violations. The judge found all 49 in the first two records.

## What it found

The first runs had 32 and 33 faults, 167 candidates and 55 landed drafts in the queue's workload, and broke no rule. Both bugs came from scripted scenarios:

- A guard with a wildcard or a byte-order mark was accepted and guarded nothing, so an untested tree landed.
- [A fallback of another trunk gave a verdict](bugs/client-foreign-fallback-gives-a-verdict.md).

Two alarms were false. Git says "Authentication failed" when a gateway dies just after it has asked for the password. And the check itself gave one port to two nodes, because it reserved ranges of different sizes that could overlap. All its ranges now have one size.

Two first rules for regions were wrong. One deadline for reading 10,000 contents ran out on a busy machine, so each read now has its own. And `verify` exits 1 for a replica that it cannot reach, as its help says, so the rule now reads its list of damage.

Later runs corrected three more rules. An entry was ejected for a failure on a candidate that had been replaced, but that candidate's tree again equalled the entry at the head, so the ejection was right.
The judge asked a change of the root's `POLICY` for a subfolder's check, although that subfolder listed the author under `direct`.
And it took the answer to a waiting submit for the last moment at which that draft could land. The draft had rightly landed after that answer, when its approver became a release owner.

Starting the scenarios beside the mixed load showed two more faults of the check. The judge took the numbers that the scenarios saw on their own clusters for numbers of its trunk, and reported 548 false violations.
And a counter in shared memory was freed and reused, so scenarios were skipped without a word. A pipe now hands them out.

One plant was missed on every record of the short form. It delayed answers by 6 s, and that form allows 60 s. It now exceeds the limit of the record that it spoils.
