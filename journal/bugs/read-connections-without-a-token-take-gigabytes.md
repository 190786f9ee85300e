# Idle connections without a token held megabytes each

Tier 1. Cases: `read-connections-without-a-token-take-gigabytes`.

**How it showed.** 300 connections each sent a body in 32,000 frames of one byte, and then held 1,713 MiB of a replica's memory.

**Cause.** The HTTP/2 library parses every frame that has arrived before any handler runs, and its queue of frames never shrinks.

**Fix.** The socket follows the frames, and passes on 32 of them in each turn of the connection's task. The requests of a connection without a token run in that same task, so they take those frames before more are parsed. A connection with a token gets 128 frames in a turn, and its caller pays for the queue. Its handlers run in other tasks and can lag, so the connection also holds back after 256 frames or 256 KiB of bodies until they have taken those. A regional cache's connections are not limited.

**Test.** `a_body_in_tiny_frames_is_taken_as_it_arrives_and_never_queues` in `crates/server/http/tests/server/connections.rs`. It failed without the fix. `a_connection_without_a_token_has_only_a_few_frames_parsed_in_a_turn` in `crates/server/http/src/connection_state.rs` and `little_of_a_body_is_parsed_while_its_handler_waits` check the bounds themselves. The attack `tiny-frames` measures the memory. The two tests of the bounds failed without them.

**Attempt to break it.** An independent review read the code for lost wake-ups and deadlocks. It also sent over 1,000 uploads of up to 6 MiB on new connections, with and without TLS, on HTTP/1 and HTTP/2, on slow links and up to 90 at once. None stalled or failed.

**Cost.** A connection gives up its thread more often, and reads at most 8 KiB beyond the current frame. The effect on speed was not measured.
