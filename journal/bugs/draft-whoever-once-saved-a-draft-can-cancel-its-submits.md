# Whoever once saved a draft can cancel its submits

This is open. The case is `tools/cases/draft-whoever-once-saved-a-draft-can-cancel-its-submits.py`.

**Found by** a review of who may end a waiting submit.

**How it shows.** Any token that may land a draft's files can save a version while no submit waits. Its holder is then an author for good, and may cancel each later submit. The draft's events name them each time.

**Cause.** Saving is the only way to join a draft, and needs no invitation. So the server cannot tell a colleague who ran `draft take` from somebody who means harm.

**Why no fix is safe.**

| Option | Why it fails |
|---|---|
| Only authors may save | It ends `draft take`, and the bots that fix a draft, which 0.2.0 documents |
| Only the first author, the last saver and the submitter may cancel | A colleague whose lines are still in the draft could not withdraw them, so withdrawn work would land. That is the worse fault |
| An author may cancel only while a file of theirs is in the draft | Once somebody else has edited that file, the server cannot tell whether their lines remain |

None was built. A fix needs a way to invite or remove an author, which is a new feature. Until then, the author can save the change under another id and submit it at once, or an administrator can revoke the token.
