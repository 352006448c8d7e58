//! Slow, damaged and lost cells, on real processes: second requests, second copies, and draining.

mod hedges;
