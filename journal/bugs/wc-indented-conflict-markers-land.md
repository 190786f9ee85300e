# Indented conflict markers landed

Tier 2. An independent test of the clients found it.

**How it showed.** A formatter indented the markers, and `land` took the file to be resolved. So it did after a save as UTF-16.

**Cause.** Markers were sought only at the first byte of a line.

**Fix.** The search skips indentation and a byte-order mark, and reads UTF-16 that has such a mark.

**Cost.** A new, indented example of Trunkline's markers needs `resolve --keep-markers`.

**Test.** `markers_do_not_land_after_an_editor_has_indented_or_encoded_them` in `crates/cli/tests/e2e/working_copy/hidden_work.rs`.
