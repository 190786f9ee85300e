//! The real binary against real clusters. A module for each topic; see [`harness`] to add one.

mod harness;

mod access;
mod backups;
mod clocks;
mod cluster_folder;
mod command_line;
mod containers;
mod data_loss;
mod deep_paths;
mod documents;
mod example_scripts;
mod fairness;
mod folder_store;
mod garage;
mod garbage;
mod git;
mod git_gateway;
mod house_rules;
mod http_api;
mod http_history;
mod large_lands;
mod links_and_disks;
mod local_cluster;
mod main_job;
mod node_cache;
mod operations;
mod prewarm;
mod proxies;
mod regional_cache;
mod releases;
mod review;
mod slow_and_lost;
mod upgrades;
mod web;
mod working_copy;
