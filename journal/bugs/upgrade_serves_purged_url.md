# During an upgrade, a URL served a file just after its purge

**How it showed.** It was seen once, and has not been reproduced. The cause was found by reading.

**Found by.** Not recorded. It came to light during the work on other fixes.

**Cause.** A purge outwaits what other gateways remember, unless its gateway is alone. Version 0.1 tells that by a record, and later ones by locks, so
each took itself for the only one.

**Fix.** A gateway that finds that record under another name marks it as having several, and always waits itself. A node of version 0.1 also goes on
serving a URL while its metadata takes over 100 ms to answer. Only its upgrade ends that.

**Test.** `a_gateway_and_one_of_version_0_1_learn_of_each_other` and `a_purge_outwaits_what_a_gateway_of_version_0_1_remembers`.

**Cost.** In an embedded store that version 0.1 served under another name, each purge and deletion takes a second longer.
