# A token kept its rights where its trial had shown nothing

**How it showed.** Every repository had switched. The hub let a token only read in one of them, and failed there for everybody during that token's first request.
Long after the hub had recovered, the token could write there. It was the same if the hub refused everybody with a 403, or did so during the switch.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A token's record could not say where it had not been tried. So each trial that could not be made had to either keep the token out everywhere or let it in there.

**Fix.** The record now says so, and a door lets the token in there only if the hub does. The write that gives a token more under an owner also marks that owner as untried.
A round of trials then replaces the mark with the repositories in which it was shown too little. A worker names a repository in the same way before it switches it. The
next use, a later round or `verify` takes the name away. While an owner is marked, the token also waits for what was made in Tessera under that name, since a limit that
is found anywhere ends its rights there. The mark stays if no repository has shown anything.

We considered a record for each token and repository that had passed. It would have cost a read in every request, and the repositories that earlier releases switched have none.

**Test.** `a_trial_that_shows_nothing_gives_no_right_until_it_has_been_repeated` and `nor_does_one_before_the_switch`.

**Cost.** A token's record has a new field at its end, which an earlier release ignores and drops, so the rule holds once every node is upgraded. A new token costs one more write
for each of its owners. A token gets a 503 where it is untried and the hub cannot say, which shows a member of the owner that the name exists. That includes writes to an
archived repository until `closed` is waived. A switch that names a repository waits two seconds. A record names at most 256, and a switch that would add another waits
for the operator. None of this was measured.
