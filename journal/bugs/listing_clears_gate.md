# A listing without `gated` cleared the gate

**How it showed.** `migrate start` forgot that a repository was gated, if the hub's listing left that field out. Strangers then got its
weights whenever the hub was slow.

**Found by.** The review of 89b5310.

**Cause.** Enrolment overwrote the record with what the listing said, and a missing field reads as no gate.

**Fix.** A listing lifts no restriction: the hub is asked to describe that repository. One that is first seen in such a listing is covered
by [the rule that silence is not public](hidden_on_hub_stays_public.md).

**Test.** `a_listing_that_does_not_mention_a_gate_does_not_open_it`.

**Cost.** One request during enrolment for each repository that the listing would open. It was not measured.
