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
if step == "push":
    repository.index.add(argument)
    repository.index.write()
    ada = pygit2.Signature("Ada", "ada@example.com")
    repository.create_commit("HEAD", ada, ada, "Edit", repository.index.write_tree(), [repository.head.target])
    repository.remotes["origin"].push(["refs/heads/main"], callbacks=callbacks)
    sys.exit(callbacks.refusal)

repository.remotes["origin"].fetch(callbacks=callbacks)
repository.reset(repository.references["refs/remotes/origin/main"].target, pygit2.enums.ResetMode.HARD)
