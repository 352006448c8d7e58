# A test of regrouping failed by chance

**How it showed.** `reads_and_commits_are_right_from_one_group_to_three_and_back_to_two` failed once, with "it never wrote there".

**Found by.** A run of CI from a fresh clone.

**Cause.** By reading; it was not reproduced. The test asked a client for its position in a group after that group was retired. Any slow call makes a client read the list of groups, and it then answers with the first group's position.

**Fix.** The test takes the position before the retirement. Its assertions are unchanged, and the product was right.

**Test.** The same.
