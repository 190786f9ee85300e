# Three routes ignored `?branch=` and answered for the trunk

Tier 2. An independent test of the commands that read found it.

**How it showed.** `/v1/file/1/VERSION?branch=stable` gave the trunk's file with status 200. So did `/v1/changeset` and `/v1/blame`.

**Cause.** Handlers that take no parameter never looked at the query.

**Fix.** They refuse any parameter, and so does `/v1/status`.

**Test.** `every_read_of_the_api_refuses_an_unknown_query_parameter` in `crates/cli/tests/e2e/named_paths.rs` takes its routes from the API's description. It failed before the fix.
