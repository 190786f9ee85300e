# A submodule shifted the bytes of every later file

Cases: `job-submodule-shifts-every-later-file`.

**Who found it.** An independent test of checkouts and caches.

**How it showed.** A plain checkout by a job that could start no thread exited 0, with wrong bytes in every file after a submodule.

**Cause.** The writer did not take a submodule's 40 bytes from the stream, and the bytes that were left at the end were dropped.

**Fix.** The writer takes the bytes of every entry. The node cache checks that it sends exactly each file's size, and the command fails if a byte is left over.

**Cost.** None.

**Test.** `a_job_that_can_start_no_thread_gets_the_right_bytes_after_a_submodule` in `crates/cli/tests/e2e/next_job.rs`, and `only_a_stream_of_exactly_the_listed_size_makes_a_checkout` in `crates/client/checkout/tests/methods`.
