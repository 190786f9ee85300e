# A refused secret was uploaded before anybody searched it

- **Found by:** a review of what the journal left open.
- **How it showed:** `import git` uploaded a large file that `refuse_content` then refused. So did `land`, `draft save` and a Git push if they could not read the policies in 3 s. The secret stayed on the servers for hours or weeks.
- **Cause:** An import made no search. The others read the policies as files, which may need the blob store, and took a failure for the absence of rules.
- **Fix:** The new call `content-rules` gives the policies from a replica's memory, and a sender that gets no answer uploads nothing. An import searches each batch first. Against a node of release 0.2.0, senders behave as before.
- **Cost:** Each change of over 1 MiB, and each batch of an import, asks a quorum once for every 1,000 folders. An import reads the files twice that a pattern applies to. An upload that no policy refuses, and that its sender gives up, still stays until it expires, as an abandoned draft does.
- **Test:** `no_refused_content_is_uploaded_by_an_import_or_while_the_policys_file_cannot_be_read`.
