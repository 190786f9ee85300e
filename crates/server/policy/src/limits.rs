//! The limits on policies, and on what a refusal lists.

/// The size of one file. The root's file has room for groups that list about 15,000 names.
pub const POLICY_BYTES_MAX: u64 = 256 << 10;

/// How many policies may be in force. Every replica copies their index when one of them changes.
pub(crate) const POLICIES_MAX: usize = 20_000;

/// The size of all policies together. Every replica keeps them in memory.
pub(crate) const POLICIES_BYTES_MAX: u64 = 32 << 20;

/// A token that has landed no more than this many of the policies in force, and this many bytes, may
/// go a sixteenth beyond those two limits. It takes 128 such tokens to fill that reserve.
pub(crate) const NEWCOMER_USAGE_MAX: [u64; 2] = [8, 16 << 10];

/// How many policies may govern one path. Owners and checks add up along them.
pub(crate) const NESTED_POLICIES_MAX: usize = 32;

/// The length of `owners` and of `direct`. Each land searches these lists, and a group is a set.
pub(crate) const NAMES_MAX: usize = 64;

/// How many checks one file may require.
pub(crate) const CHECKS_MAX: usize = 32;

/// The length of a check's name, and of a token's or a group's name with its issuer.
pub(crate) const NAME_BYTES_MAX: usize = 513;

/// How many `POLICY` files one change may edit without an administrator. Each of them must satisfy
/// every policy above and beneath it, so this bounds the work of judging.
pub(crate) const POLICY_EDITS_MAX: usize = 64;

/// A refusal lists at most this many needs.
pub const NEEDS_MAX: usize = 100;

/// A need lists at most this many of its paths.
pub(crate) const NEED_PATHS_MAX: usize = 20;

/// A need lists the members of a group of up to this size, and otherwise the group's name.
pub(crate) const LISTED_MEMBERS_MAX: usize = 32;

/// A need lists at most this many owners, those of the nearest policies first.
pub(crate) const LISTED_OWNERS_MAX: usize = 128;

/// The refusal of a name that several policies define lists at most this many full names.
pub(crate) const LISTED_CHECKS_MAX: usize = 32;

/// The length of `inputs`, which is that of a guard.
pub(crate) const INPUTS_MAX: usize = 1000;

/// The length of `merge`, and of all `files` of one policy. Each changed file is compared with each pattern.
pub(crate) const PATTERNS_MAX: usize = 64;

/// How many folders deep a file may lie to be compared with patterns. Each of its folders is compared
/// too, so the time grows with the square of the depth.
pub(crate) const MATCHED_DEPTH_MAX: usize = 64;

/// How long the queue waits for a run of a check, unless the policy says otherwise.
pub const DEADLINE_SECONDS_DEFAULT: u32 = 3600;

/// A run that hangs holds up the entries behind it for as long as its deadline.
pub(crate) const DEADLINE_SECONDS_MAX: u32 = 86_400;

/// The length of `refuse_content`. Each pattern is one more pass over every file that lands.
pub(crate) const CONTENT_PATTERNS_MAX: usize = 64;

/// The text of one such pattern. Compiling takes up to 7 KiB of memory for each of its bytes.
pub(crate) const CONTENT_PATTERN_BYTES_MAX: usize = 4096;

/// How many character classes one file's patterns with the flag `u` may have. Folding the case of one
/// takes up to 4 ms.
pub(crate) const UNICODE_CLASSES_MAX: usize = 32;

/// The size of one such pattern once it is compiled, and of its scratch space on each thread.
pub(crate) const COMPILED_PATTERN_BYTES_MAX: usize = 256 << 10;

/// How many compiled patterns a process keeps, however many the policies have.
pub(crate) const COMPILED_PATTERNS_MAX: usize = 512;

/// A match of up to this size is found across the border between two chunks of a large file.
pub(crate) const MATCH_OVERLAP_BYTES: usize = 64 << 10;
