/* Attempts that were given up on (crates/metadata/src/etcd/fence.rs).
 *
 * One process puts a record, on no condition. Each attempt may time out and stay on its way for any
 * time, and is then sent again. If the process then finds that an earlier attempt has landed, it
 * sends empty ones in its place. Another commit of the process may end a round at any moment. Once
 * the put is acknowledged, an operator removes the record through another node.
 *
 * Checked: what was removed stays removed. And an attempt that is answered has run, so nothing rests
 * on the answering member's own copy of the number. */
#define ATTEMPTS 3

byte round, known_stored;   /* in the process */
bool is_awaited;            /* an attempt, of the round below */
byte awaited_round;
byte stored;                /* the round whose number the group holds */
bool has_record, is_acknowledged, is_removed;

bool is_on_its_way[ATTEMPTS], stores_number[ATTEMPTS], has_run[ATTEMPTS], is_empty[ATTEMPTS];
byte round_of[ATTEMPTS];

active [ATTEMPTS] proctype network() {
  atomic {
    is_on_its_way[_pid] ->
#ifndef BUG_ROUND_IS_NO_CONDITION
    if :: stored > round_of[_pid] -> goto done :: else fi;
#endif
    if :: !is_empty[_pid] -> assert(!is_removed); has_record = true :: else fi;
    has_run[_pid] = true;
    if :: stores_number[_pid] -> stored = round_of[_pid] :: else fi;
done:
    is_on_its_way[_pid] = false
  }
}

active proctype writer() {
  byte attempt;
  bool is_found;
  do
  :: attempt < ATTEMPTS && !is_acknowledged ->
     atomic { round_of[attempt] = round; awaited_round = round; is_awaited = true }
     is_empty[attempt] = is_found;
     stores_number[attempt] = known_stored < round_of[attempt];
     is_on_its_way[attempt] = true;
     if
     :: !is_on_its_way[attempt] -> assert(has_run[attempt]); known_stored = round_of[attempt]
     :: skip ->
#ifndef BUG_ROUND_GOES_ON
        atomic { round = (round > round_of[attempt] -> round : round_of[attempt] + 1) }
#endif
     fi;
     is_awaited = false;
     atomic {
       is_found = has_record;
#ifdef BUG_FINDING_IS_ENOUGH
       is_acknowledged = is_found
#else
       is_acknowledged = has_run[attempt]
#endif
     }
     attempt++
  :: else -> break
  od
}

active proctype other_commit() {
  byte own;
  atomic { round++; own = round };
#ifndef BUG_ROUNDS_OVERLAP
  !is_awaited || awaited_round >= own;
#endif
  atomic { if :: stored < own -> stored = own :: else fi }
}

active proctype operator() {
  atomic { is_acknowledged -> has_record = false; is_removed = true }
}
