/* What freeze.pml leaves out: a listing of one repository in pages of two entries, while it is written,
 * frozen, imported and switched. Keys 1 and 2 lie under one common prefix, so there are three entries.
 * Of each, in order, a listing must say something that was true at some moment of its page.
 * Sets of keys are bits. Each -DBUG_* removes one rule, and must break an assertion. */
#define ENTRIES 3
#define PAGE    2
#define BIT(k)  (1 << (k))
#define KEYS(e) (e == 0 -> 1 : (e == 1 -> 6 : 8))
#define AS_ENTRIES(keys) (((keys) & 1) | ((keys) & 6 -> 2 : 0) | ((keys) & 8 -> 4 : 0))

#define LEGACY   0
#define FROZEN   1
#define SWITCHED 2

byte state = LEGACY;
byte bucket;
byte recorded, live;      /* a key that is recorded and not live has a tombstone */
byte truth;
byte existed, lacked;     /* the keys that did, at some moment since the page began */

proctype write() {        /* a PUT or DELETE, of a key that it changes */
  byte k;
  atomic {
    select (k : 0 .. 3);
    truth = truth ^ BIT(k); existed = existed | truth; lacked = lacked | (15 & ~truth);
    if
    :: state >= FROZEN -> recorded = recorded | BIT(k); live = live & ~BIT(k) | truth & BIT(k)
    :: else -> bucket = bucket ^ BIT(k)
    fi;
    k = 0 }
}

inline import(keys) { atomic { live = live | keys & bucket & ~recorded; recorded = recorded | keys & bucket } }

proctype worker() {
  state = FROZEN;
  import(3); import(12);
  state = SWITCHED;
  if
  :: recorded = recorded & live                   /* tombstones are dropped */
  :: bucket = 0                                   /* the operator empties the bucket */
  fi
}

proctype list() {
  byte from, e, seen, page, inside, shown, count;
  do
  :: from == ENTRIES -> break
  :: atomic { from < ENTRIES -> existed = truth; lacked = 15 & ~truth; seen = state };
again:
     if
     :: seen == LEGACY -> shown = AS_ENTRIES(bucket)
     :: seen == SWITCHED -> shown = AS_ENTRIES(live)
     :: seen == FROZEN ->
#ifdef BUG_RECORDS_BEFORE_THE_PAGE
        shown = AS_ENTRIES(live);
#else
        shown = 0;
#endif
        page = bucket;
#ifdef BUG_TOMBSTONES_IGNORED
        shown = shown | AS_ENTRIES(page & 9);
#elif defined(BUG_RECORDS_BEFORE_THE_PAGE)
        shown = shown | AS_ENTRIES(page & 9 & ~recorded);
#else
        shown = shown | AS_ENTRIES(page & 9 & (live | ~recorded));
#endif
        if
#ifdef BUG_COMMON_PREFIX_TRUSTED
        :: page & 6 -> shown = shown | 2
#else
        :: page & 6 -> inside = bucket & 6; shown = shown | AS_ENTRIES(inside & (live | ~recorded))
#endif
        :: else
        fi;
#if !defined(BUG_RECORDS_BEFORE_THE_PAGE) && !defined(BUG_ONLY_KEYS_OF_THE_PAGE)
        shown = shown | AS_ENTRIES(live)
#endif
     fi;
     atomic {
       page = 0; inside = 0;
       if
#ifndef BUG_STATE_NOT_READ_AGAIN
       :: state != seen -> seen = state; shown = 0; goto again
#endif
       :: else
       fi;
       count = 0;
       for (e : from .. ENTRIES - 1) {
         if
         :: count == PAGE -> break
         :: count < PAGE && shown & BIT(e) -> assert(existed & KEYS(e)); count++
         :: else -> assert((lacked & KEYS(e)) == KEYS(e))
         fi }
       from = e; e = 0; count = 0; shown = 0; seen = 0 }
  od
}

init {
  atomic { select (bucket : 0 .. 15); truth = bucket; run worker(); run list(); run write(); run write(); run write() }
}
