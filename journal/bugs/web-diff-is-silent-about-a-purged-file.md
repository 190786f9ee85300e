# The web view did not explain purged files

**Found by** an independent test of the web view.

**How it showed.** A diff totalled "+0 −0", and a rename said only "The same contents". A purged README hid its folder (`web-purged-readme-hides-its-folder`). The file's own page had no links (`web-purged-files-page-is-a-dead-end`), and an image just failed to load (`web-purged-image-is-unexplained`).

**Cause.** Each page took a purged content for a failure of the whole page, or for a file without changed lines.

**Fix.** Each page shows a note in the file's place. The totals say how many files they leave out, for whatever reason.

**Cost.** `/image` answers 200 with a placeholder for a purged file. `/raw` still answers 410.

**Test.** `every_page_explains_a_purged_file_and_shows_the_rest`
