# The documented clone left the token readable by everyone

**How it showed.** `git clone "$(trunkline git-url docs)"` copied the token from a file with mode 600 into `.git/config` with mode 644, and `git remote -v` printed it.

**Cause.** The URL held the token as its password.

**Fix.** `git-url` saves the token with Git's helper `store` in a private file, and names that helper in Git's global settings for this one origin. The URL's user name includes the token's name, so two clones with different tokens stay apart.

**Options that lost.** A helper that runs `trunkline token print` fails in an editor that lacks the shell's variables, and silently changes the pusher when those variables change. A remote helper needs a second program on the `PATH`.
A URL with a short-lived password fails later, because Git never asks a helper once the URL has a password.

**Cost.** A command that only printed now writes two files. A URL that is used under other Git settings needs `--with-token`.

**Test.** `git_url_keeps_the_token_out_of_the_clone_and_each_clone_keeps_its_token` in the end-to-end tests.

**Attempt to break it.** Clones worked with another helper, with settings under `~/.config/git`, with odd characters in the home folder and the token's name, and twelve at once. With `credential.useHttpPath`, which the guides of
several hosts turn on for all URLs, every clone asked for a password. `git-url` now turns that off for its own origin. An empty `credential.helper` that the user adds later still turns the helper off, as Git intends.
