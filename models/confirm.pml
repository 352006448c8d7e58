/* A read through the log, confirmed by a second member (crates/metadata/src/etcd/confirm.rs).
 * One record, whose value counts its writes. Member 0 is damaged: its copy may show any value, and
 * its revisions may be one behind the others', as they are after it has misjudged a condition.
 * A record that it has lost may be lost in member 1 too, if that one was sent its database. Member 2
 * then decides, provided that it answers: its sound record is never outvoted. */
#define MEMBERS 3
#define WRITES 2
#define NONE 255

byte committed = 1;
byte applied[MEMBERS] = 1;
byte wrong;               /* what the damaged member shows */
bool shows_wrong, is_behind, has_spread;

#define REVISION(m) (applied[m] - (m == 0 && is_behind))
#define IS_DAMAGED(m) (m == 0 || m == 1 && has_spread)
#define VALUE(m, revision) (IS_DAMAGED(m) && shows_wrong -> wrong : revision + (m == 0 && is_behind))

active proctype group() {
  end: do
  :: atomic { committed <= WRITES -> committed++ }
  :: atomic { applied[0] < committed -> applied[0]++ }
  :: atomic { applied[1] < committed -> applied[1]++ }
  :: atomic { applied[2] < committed -> applied[2]++ }
  od
}

active proctype reader() {
  byte least, first, revision, value, second, third;
  /* The damage is of one kind or the other. It shows no value that a sound member has yet to apply. */
  if
  :: shows_wrong = true; wrong = 0
  :: shows_wrong = true; wrong = 0; has_spread = true
  :: is_behind = true
  :: skip
  fi;
  least = committed;
  select(first : 0 .. 2);
  atomic { applied[first] = committed; revision = REVISION(first); value = VALUE(first, revision) };
#ifdef BUG_ONE_MEMBER_IS_BELIEVED
  assert(value >= least);
#endif
#define ASK(m, answer) if :: REVISION(m) >= revision -> answer = VALUE(m, revision) :: !(m == 2 && has_spread) -> answer = NONE fi
  ASK((first + 1) % MEMBERS, second);
  ASK((first + 2) % MEMBERS, third);
  if
#ifdef BUG_TWO_OUTVOTE_A_SOUND_RECORD
  :: second == value || third == value -> assert(value >= least)
#else
#define HOLDS_MORE(answer) (answer != NONE && answer > value)
  :: (second == value || third == value) && !HOLDS_MORE(second) && !HOLDS_MORE(third) -> assert(value >= least)
  /* The checksums of their databases have shown that both of the others are damaged. */
  :: has_spread && first == 2 && second == third && second != NONE -> assert(value >= least)
#endif
#ifdef BUG_THE_OTHER_TWO_ARE_BELIEVED
  :: second == third && second != NONE -> assert(second >= least)
#endif
  :: else       /* It reads again, through another member. */
  fi
}
