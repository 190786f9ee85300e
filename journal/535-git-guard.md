# 535. A `.git` that keeps Git out

## What holds today

Each working copy has a file `.git` that leads to an empty bare repository, `.trunkline/.git` ([`git_guard.rs`](../crates/client/working-copy/src/git_guard.rs)).
Git refuses each command that needs files or a history, and takes the folder for a nested repository from outside. Each command puts back what is missing.
A `.git` of the user's stays. Beneath an overlay or a mount, a second `.git` file protects the upper folder while nothing is mounted.

## The mistake

The only protection was a `.gitignore` with `*` in the state folder. A trial as a new user showed that this invites the loss: `git clean -x` deletes exactly what is ignored.
After the `git init` that Jest advises, it deleted commits and shelves. Inside another repository, `git rev-parse HEAD` gave that repository's commit, and `git clean -fd` deleted an edited file.

## The options

| Option | Result |
|---|---|
| A `.git` file whose path is a message | Git prints it, but `git ls-remote` fails too, and package managers call that |
| A `.git` file that leads to a bare repository | Chosen. It needs four further measures, below |
| A repository whose work tree is an empty folder | Not built. `git diff` and `ls-files` would exit 0 with nothing, which is a wrong answer |

Each measure answers something that went wrong in a trial:

- **The repository is named `.trunkline/.git`.** `git clean` then spares the state folder as a nested repository, even where the root has a real `.git`.
- **Its settings name a format version.** Without one, Git ignored `bare = true`, and `rev-parse --show-toplevel` succeeded.
- **A zero byte ends the path in the file.** With an ordinary line, Cargo 1.95 failed for every package with a build script, because it opens the repository to list that package's files. Git reads the path as a C string, and Cargo's library does not.
- **The settings name the extension `noop-v1`.** Cargo 1.75 uses libgit2, which passes over the zero byte as Git does, but opens no repository with that extension.

Git 2.39, 2.47 and 2.56 were tried. With each, Go 1.26, Cargo 1.75 and 1.95 and `npm install` worked, the last two with a Git dependency.

## The cost

- A checkout makes three folders and five files more, in about 35 system calls and with no sync. A later command looks at each once.
- **Go 1.18 and 1.19 need `-buildvcs=false`.** They take any `.git` for a repository, and fail if `git status` does. Only a `git status` that succeeds would help, and that is a wrong answer.
- Go 1.26 passes over a `.git` file, so it still stamps the revision of a repository around the working copy. Cargo's `package` also looks there.
- `git add -A` fails in a repository around the working copy until the folder is ignored. `git clean -ff` deletes it, as it deletes any nested repository.
