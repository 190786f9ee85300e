#!/bin/sh
# Installed by `trunkline git-hook`. Gives a commit a `Change-Id:` line, by which a push for review
# finds the commit's draft again after an amend or a rebase.

# An empty message must still abort the commit, and a fixup becomes part of another commit.
subject=$(sed '/^. -* >8 -*$/q' "$1" | git stripspace --strip-comments | head -n 1)
case "$subject" in "" | "fixup! "* | "squash! "* | "amend! "*) exit 0 ;; esac
grep -qi '^Change-Id: *[^ ]' "$1" && exit 0

id=$(head -c 32 /dev/urandom | git hash-object --stdin) || exit
exec git interpret-trailers --in-place --no-divider --trailer "Change-Id: I$id" "$1"
