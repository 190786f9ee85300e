# The HTTP API accepted bodies that its OpenAPI document forbids

Tier 1. Cases: `use-api-accepts-what-its-schema-forbids`.

**How it showed.** A land written as an array, a vote written as an object and a base of 2^63 all got 200. `scripts/check-api` failed whenever it happened to draw such a request.

**Cause.** Derived decoders take an array for a struct, and an object for a variant. The document described unsigned numbers as signed ones.

**Fix.** Every struct of a body is decoded only from an object, and every enum only from a string, while the body is still being read. The document gives unsigned numbers formats of their own.

**Test.** `bodies_that_the_schema_forbids_are_refused` in `crates/cli/tests/e2e/http_api.rs`. It failed without the fix.

**Attempt to break it.** An independent review read the change and its test, and found no fault.

**Cost.** The OpenAPI document names other formats for its numbers.
