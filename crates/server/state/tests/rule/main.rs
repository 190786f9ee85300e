//! The land rule: its fine points one by one, and random histories against a naive model.

mod audit;
mod drafts;
mod fine_points;
mod git_index;
mod histories;
mod log_entries;
mod naive;
mod purges;
mod releases;
mod returned_chunks;
mod scans;
mod support;
mod uploads;
