# CRLF, a byte-order mark and `~` in typed files were taken literally

Tier 2. Cases: `job-path-list-with-crlf-checks-out-nothing` and `use-tilde-in-the-configuration-makes-a-folder`.

**How it showed.** `checkout --paths-from` exited 0 without the listed folders. A commit's message kept the editor's mark and CRLF. `cache_dir = "~/cache"` made a folder named `~`.

**Cause.** Each reader split at LF only, and the settings expanded nothing.

**Fix.** `typed_text.rs` splits lines for both readers, and refuses UTF-16 by name. The JSON of `checkout` lists the `absent` paths. A leading `~` in the settings is the home folder.

**Test.** `crates/cli/tests/e2e/working_copy/typed_files.rs`, and the test in `crates/cli/src/working_copy/editor.rs`.
