# `import-tokens --read-only` did not last

**How it showed.** A token that was imported to read wrote again one lifetime later, and still did with the hub off.

**Found by.** The review of 89b5310.

**Cause.** The limit was stored as if the hub had said it, so the hub's next answer replaced it. So was `ORG:read`. And `--only` did not
limit reading before the switch.

**Fix.** Both limits lie in a record of their own, which is applied whenever the token is read. The hub is not asked about a repository
outside a token's stated scope.

**Test.** `a_token_that_was_imported_to_read_stays_so_whatever_the_hub_says` and
`a_token_that_was_imported_for_one_repository_reads_no_other_before_the_switch`.

**Cost.** A new table, `token-ceiling`, which is read in the same call as the token. What an earlier release imported cannot be told from
the hub's word, so import it again.
