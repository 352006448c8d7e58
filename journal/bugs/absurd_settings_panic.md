# An absurd setting made a node panic

**How it showed.** `--upload-memory 99999PB` panicked at the start. No other size, rate or time did, in 120 starts with extreme
values, nor did any time in a small migration. By reading, `seal_patience`, `migration_lease` and `legacy_token_lifetime` are
multiplied later on, which panics if they are hundreds of billions of years. A lease of `0s` does not panic, but lets any worker
take any job at once.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** Sizes and times had no bounds.

**Fix.** `upload_memory` may be at most 8 TiB, and any time at most 10,000 years. `migration_lease` must be at least a second.

**Test.** `a_setting_that_no_node_could_work_with_is_refused`.

**Cost.** A node with such a setting no longer starts.
