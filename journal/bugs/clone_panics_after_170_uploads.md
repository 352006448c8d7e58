# Every clone failed after 170 uploads

**How it showed.** The gateway logged a panic, "too many keys for one instant".

**Found by.** A test with long histories.

**Cause.** A pack's blobs were looked up 200 at a time. An amended `.gitattributes` takes three keys, and a read asserted that it had at most 500.

**Fix.** `get_together` returns errors, and `get_each` cuts any list by counting its keys. Every other caller with a list was checked, and keeps within the limit.

**Test.** `a_pack_can_have_many_versions_of_the_rules`, `a_read_of_any_shape_gets_an_answer_and_a_long_one_is_cut_by_its_keys`.
