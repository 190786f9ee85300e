"""One step of a test in libraries.rs, done with libgit2."""

import os
import sys

import pygit2

step, folder, argument = sys.argv[1:]


class Callbacks(pygit2.RemoteCallbacks):
    refusal = None

    def push_update_reference(self, refname, message):
        self.refusal = message


callbacks = Callbacks(credentials=pygit2.UserPass("me", os.environ["TRUNKLINE_TOKEN"]))
if step.endswith("clone"):
    pygit2.clone_repository(argument, folder, callbacks=callbacks, depth=int(step == "shallow-clone"))
    sys.exit()

repository = pygit2.Repository(folder)
ada = pygit2.Signature("Ada", "ada@example.com")
if step == "push":
    repository.index.add(argument)
    repository.index.write()
    repository.create_commit("HEAD", ada, ada, "Edit", repository.index.write_tree(), [repository.head.target])
    repository.remotes["origin"].push(["refs/heads/main"], callbacks=callbacks)
    sys.exit(callbacks.refusal)

repository.remotes["origin"].fetch(callbacks=callbacks)
upstream = repository.references["refs/remotes/origin/main"]
if step == "pull":
    # libgit2 has no pull, so this is what `git pull --rebase` does.
    rebase = repository.rebase_init(upstream=upstream)
    for _ in rebase:
        rebase.commit(committer=ada)
    rebase.finish(ada)
else:
    repository.reset(upstream.target, pygit2.enums.ResetMode.HARD)
