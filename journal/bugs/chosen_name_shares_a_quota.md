# A chosen name could share another account's quota

**How it showed.** By reading, and then with two names whose SHA-256s begin with the same six bytes. The files of one filled the
other's quota. Matching a given name takes about 2^48 hashes, which is hours on a graphics card.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A quota and its count went by the 48 bits of the owner's name that a repository's id holds.

**Fix.** Those bits only find the records. The catalog is asked for the owner's whole name, both before room is taken and in a
count. Setting or removing a quota is refused if the record belongs to another name.

**Test.** `an_account_whose_name_was_chosen_to_have_anothers_id_takes_none_of_its_quota`.

**Cost.** Two more reads for each file of an account that has a quota, and for each repository in a count. Only one of two such
accounts can have a quota. A node's budgets [were divided later](chosen_name_shares_budgets.md).
