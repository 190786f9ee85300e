# `blame` of a long file named a land that kept the lines

**Found by** an independent test of hooks, search and history.

**How it showed.** A land removed over 65,536 lines in a row and edited the end. Blame gave it 30,000 untouched lines.

**Cause.** The server compares a window of each text at a time. After a shift of more than one window, the windows never held the same lines again.

**Fix.** Long texts are first cut at lines that both have equally often, as in a patience diff. Where two windows still end without a match, only the longer text moves on.

**Cost.** Up to 10 MiB and three more passes, for texts that differ over more than 65,536 lines.

**Test.** The property `no_kept_line_counts_as_changed_however_far_it_has_shifted`
