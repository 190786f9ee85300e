# A name in Latin-1 made the example runner pass another project

**Tier** 1. **Found by** an independent test of the clients.

**How it showed.** A draft broke `billing/`, and added a file there whose name was not UTF-8. The runner of `app/`, whose check had the same name, passed it.

**Cause.** Such a change has no field `path`. So `jq` failed, and the script took its empty output for a draft with no other folders.

**Fix.** The script also reads `path_base64`, and gives no result if `jq` fails. It passes folders as JSON strings, so a line break splits no name.

**Cost.** A draft gets no result if it changes a file outside the runner's paths in a folder whose name is not UTF-8.

**Test.** `odd_names_neither_stop_the_draft_runner_nor_hide_another_project_from_it`.
