# Readers blocked every switch on a slow hub during a rolling upgrade

It has the cause, the fix and the test of [`waived_broken_ref_calls_every_switch_off`](waived_broken_ref_calls_every_switch_off.md).
