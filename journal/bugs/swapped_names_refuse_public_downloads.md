# After a direct swap of names, public downloads got a 403

**How it showed.** They were redirected, and then refused, until a worker looked at those names. 0.2 did not judge a URL's holder, and so served them.

**Found by.** An attack on a recent fix.

**Cause.** [The same](swapped_names_give_a_private_file_a_public_url.md): the URL was judged by the name's former repository.

**Fix.** If the hub gives a stranger a file where the record is private or gated, the record is compared and corrected before a URL is signed. A stranger's batch is still refused by the record alone, as in 0.2, until a read by path or a worker has corrected it.

**Test.** `a_public_file_needs_no_token_after_a_swap_of_names_on_the_hub`.

**Cost.** None while the record is right.
