//! Plants violations in a sound record, and sees each check fire.

mod git;
mod planted;
mod sound;
mod working;
