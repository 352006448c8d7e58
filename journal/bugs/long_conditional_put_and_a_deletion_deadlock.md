# A long conditional PUT and a deletion waited for each other

**Found by.** A test of the promises, on a real MinIO. Our judging of conditions had caused it.

**How it showed.** Before the freeze, a DELETE arrived while a PUT with `If-Match` was being sent. Both hung for 19 s.

**Cause.** The open PUT had MinIO's lock, and waited for the deletion's note. The deletion waited for that lock.

**Fix.** A conditional PUT that has begun, and must wait for its turn, first breaks its request off. It is then judged anew, and gets a 404 if the deletion has passed. No write is sent out of turn, so the model is unchanged.

**Test.** `a_long_conditional_put_gives_way_to_a_deletion`.

**Rejected.** To let the PUT finish first. A conditional deletion may have been judged before it began, and would take the new object.

**Cost.** If the deletion fails, the PUT's body is gone, and its client must send it again.
