# A deleted key with a leading slash shows an older version

**How it showed.** 0.2 had switched the bucket, and stored an overwrite of `/uploads/x`. After the upgrade its deletion brought back the imported `uploads/x`.

**Found by.** An attack on a recent fix.

**Cause.** The [fix for such keys](keys_with_leading_slash_end_at_switch.md) takes the longer name only while that has an object.

**Fix.** The two names become one only when a start records the bucket's spelling. That start now blocks as `leading-slash` while any key with a slash has an object, and names them. Until the operator has moved or deleted each, they stay two keys, and a deletion shows nothing older.
If 0.3 has recorded the spelling already, `verify` names them and fails.

**What failed.** We had the deletion take the shorter key too, and undid that, since it [lost data](moving_a_slash_key_deletes_both.md). To stop serving the longer key would lose what 0.2 stored there.

A lasting tombstone for the longer name was considered, and not built. It would hide live data: `aws s3 mv` and `aws s3 sync --delete` delete `/x` in order to keep `x`,
and an application that asks for `/x` would then get `NoSuchKey` for good. Its next PUT of `/x` would make two keys again. The deletion by `sync` is the same request as the one that shows this bug.
It would also need a new stored record, since tombstones go when a bucket is detached, and older nodes would not obey it. Deleting `/x` a second time takes `x`.

**Test.** `two_spellings_stay_apart_until_the_operator_has_picked_one`.

**Cost.** None.
