//! What earlier releases stored opens whole, and their nodes are shut out.

mod stores;
