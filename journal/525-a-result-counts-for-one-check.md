# 525. A result counts for one policy's check

## What holds today

A check belongs to one policy, and `app:test` names the check `test` of `app/POLICY`. The replica that takes a result resolves its name once, and stores the full name beside it.
A bare name that several policies define is refused. Events and needs use the bare name while it is unique.

A policy's `inputs` must exist when it lands, and the policy is stored with that fact. A checked input means only its own path.

## The mistakes

A check was known by its name and its reporter. Two projects that both required `test` from `ci` shared one result, so one project's runner could pass the other's draft.
The first fix [taught the example runner](bugs/use-draft-runner-passes-a-project-that-it-never-tested.md) to read the other policies with `grep`. It then failed at [a name that is not UTF-8](bugs/use-draft-runner-passes-another-project-beside-a-latin-1-name.md) and at [a folder with a dash](bugs/use-draft-runner-stops-for-good-at-a-folder-with-a-dash.md), and it protected no other runner.

An input that named nothing [might be misspelt](bugs/draft-misspelt-input-guards-nothing.md), so it stood for the nearest folder that exists. Deleting a library's last file then made its users depend on the whole repository, and one stuck run held up every entry of the queue.

## The options for a result's name

They were judged by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Store the name as it was sent, and resolve it when judging | Wrong. If `app/POLICY` drops `test` and `billing/POLICY` gains it, the old result moves to `billing`. A later failure under the other spelling can also drop out of sight |
| Store and show only full names | Every runner that waits for the event `test` would stop |
| Put the full name into the event | Backups would need a new field, and a backup job that is upgraded last would drop it |
| Keep the full name only in the draft's record | Chosen. A restore voids passed results anyway, so a backup needs nothing new |

A result from before feature level 7 has no full name. It counts while its name fits exactly one check. Otherwise the next submit, or the next look at a waiting one, asks for new runs.

Folders and check names may both hold colons, and names such as `test:unit` are common. Refusing them would have locked stored policies. So the stored form percent-encodes the folder and splits at the first colon, and the plain spelling is accepted and shown wherever it fits one check.

A first design indexed every full name. With the largest allowed policies that index could take gigabytes, since a folder's path may have 4 KiB. The index now holds only bare names, and a full name is looked up by its folder.
It is built on first use after a policy changes, from files that stay parsed. A land that would have to build it is judged on a worker thread.
With 3,000 policies that all define `test`, a save, a result, a submit and a direct land took no longer than before: medians of 20 to 45 ms against 28 to 55 ms, in debug builds on a busy machine. That only rules out a large cost.

A unique bare name does not tell a runner whose check it is, so [the example runner still looks at a draft's files](540-a-bare-name-hides-its-policy.md).

## What it costs

- Anybody who may land a policy can define a name that another project uses. That project's runner then gets events with the full name.
- A change to 600 projects that each define `test` needs 600 results, and a draft holds 512. It must land in parts, as it always had to with distinct names.
- A policy cannot name an input that is yet to come. A policy whose input has been deleted must drop that input with its next edit.
- The inputs are checked outside the log. An input that is deleted in the same instant counts as deleted just afterwards, which is harmless.
