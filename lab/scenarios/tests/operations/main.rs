//! What an operator meets: the node as a process, the commands, monitoring and the dashboard.

mod browser;
mod commands;
mod dashboard;

mod serving;
