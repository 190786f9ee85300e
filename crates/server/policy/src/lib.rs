//! What `POLICY` files require of a change. This crate does no I/O.
//!
//! A [`Policy`] is one parsed file. [`Policies`] is the set that is in force at one trunk number.
//! [`Policies::govern`] finds the rules for each file of a change, and the result tells what the
//! change still [needs](Governed::needs). `docs/reference/policy.md` describes the rules for users.
//!
//! ```
//! use trunkline_model::{Actor, ChangeId, RepoPath};
//! use trunkline_policy::{Evidence, Exemptions, Policies, TouchedFile};
//!
//! let mut policies = Policies::default();
//! policies.set(&"search".parse()?, Some(r#"owners = ["ada"]"#), false);
//!
//! let (id, bob) = (ChangeId::new("fix")?, Actor { name: "bob".into(), acts_for: None });
//! let files = [TouchedFile::new("search/index.rs".parse()?, Some(120))];
//! let needs = policies.govern(&files, Exemptions::default()).needs(&id, Evidence::Direct(&bob, &[], &[]));
//! assert_eq!(needs[0].who, ["ada"]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod checks;
mod content_pattern;
mod file;
mod first_policy;
mod growth;
mod inputs;
mod limits;
mod needs;
mod new_files;
mod patterns;
mod people;
mod queue;
mod refused_content;
mod release_owners;
mod rules;
mod set;
mod stored_mistakes;

pub use checks::{AmbiguousCheck, Check};
pub use content_pattern::ContentPattern;
pub use file::{InvalidPolicy, Policy, is_misnamed_policy, policy_folder, simplified_name};
pub use growth::{TooManyPolicies, Writer};
pub use limits::{DEADLINE_SECONDS_DEFAULT, NEEDS_MAX, POLICY_BYTES_MAX};
pub use needs::{DraftReview, Evidence, Standing, paths_need};
pub use people::{NameOrigin, People, Person};
pub use refused_content::{ContentScan, Suspect};
pub use rules::{Exemptions, Governed, TouchedFile};
pub use set::{Policies, PolicySource};
