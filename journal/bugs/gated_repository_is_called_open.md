# A gated repository was called open

**How it showed.** Before its switch, a gated repository was described and listed with `"gated": false`.

**Found by.** The review of 89b5310.

**Cause.** The field was a constant.

**Fix.** It is true if the legacy hub says that the repository is gated. A listing leaves it out for an unswitched
repository that is not known to be, since the hub's own listing need not say.

**Test.** `a_gated_repository_is_not_called_open`.

**Cost.** None.
