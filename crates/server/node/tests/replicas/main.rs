//! Real replicas in this process, each on threads and ports of its own, asked through the client.

mod buckets;
mod contents;
mod derived;
mod drafts;
mod harness;
mod lands;
mod large_lands;
mod recovery;
mod retention;
mod staging;
mod two_stores;
mod validation;
