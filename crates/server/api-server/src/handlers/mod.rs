//! What each call means, and what a broker may see, whichever transport carried it.

mod agents;
pub mod books;
mod cycles;
pub mod dry_run;
pub mod feed;
pub mod instruction_history;
pub mod instruction_summary;
pub mod keys;
pub mod legs;
pub mod log;
pub mod moments;
pub mod open_items;
pub mod query;
pub mod reads;
pub mod references;
pub mod status;
pub mod submit;
pub mod submit_each;
