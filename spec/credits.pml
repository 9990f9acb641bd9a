/*
 * The credit of one member, in either role (docs/operating/space.md). The primary keeps the same account for
 * each member, and the peer's can only delay a write, so the peer has a log and rows but no limit.
 * `row_mask` has the chunks in which a write allocates nothing: those with a row that only the head
 * reads. A chunk with data and no such row is shared with a snapshot or an origin.
 *
 * Once `is_quiet` is set, faults and other volumes stop and one write waits. If nothing can move
 * any more, that write must really lack space.
 */

#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif
#ifndef HAS_TRIMS
#define HAS_TRIMS 0
#endif
#ifndef HAS_SNAPSHOTS
#define HAS_SNAPSHOTS 0 /* A revert takes rows from the head in the same way. */
#endif
#ifndef HAS_ROW_LOSS
#define HAS_ROW_LOSS 0 /* A low disk frees trimmed rows, and a fetched snapshot shares rows. */
#endif
#ifndef IS_PIN_CREDIT
#define IS_PIN_CREDIT 0 /* It ends at the next pairing. */
#endif
#ifndef WITNESS
#define WITNESS 0
#endif
#define ALL_CHUNKS 3
#define SPACE 2

#define DEBIT_BY_PEER_ROWS 1
#define VOLATILE_CREDIT 2
#define RELEASE_ON_UNPAIR 3
#define RELEASE_ON_SEAL 4
#define SHRINK_ALONE 5
#define TRUST_STATEMENT_DURING_SHRINK 6
#define FORGET_LATER_DEBITS 7
#define NO_ROW_QUERY 8
#define FREE_SHARED_TRIM 9
#define CATCH_UP_READS_TRIM 10
#define TRIM_PROVES_ROW 11
#define KEEP_ROWS_ACROSS_SNAPSHOT 12
#define ACCEPT_ROWS_BEFORE_SNAPSHOT 13
#define FREE_ROW_ALONE 14
#define FETCH_ALONE 15
#define KEEP_ROWS_ACROSS_CUTOVER 16
#define STATE_RELEASED_CREDIT 17
#define KEEP_TRIMMABLE_ACROSS_SNAPSHOT 18
#ifndef BUG
#define BUG 0
#endif

/* A write is the bit of its chunk. A trim covers all chunks. */
#define SNAPSHOT 0
#define TRIM ALL_CHUNKS
#define count_chunks(chunks) (((chunks) & 1) + ((chunks) >> 1))

mtype = { RECORD, GROW, SHRINK, DROP_ROWS, FREE_EMPTY_ROWS, ACKNOWLEDGEMENT, REPLY };
typedef Member {
  unsigned row_mask : 2;
  unsigned data_mask : 2;
  unsigned credit : 2;
  unsigned free_count : 2; /* Of its disk. */
  unsigned last_sequence : 2
};
Member live, durable, peer, durable_peer;
byte records[MAX_SEQUENCE + 1];
bool is_primary, is_paired, is_quiet, is_reply_due;
byte waiting_write, request_count;

/* The primary's account, which lasts for one pairing. */
byte usable_credit, known_mask, snapshot_sequence;
byte trimmable_mask; /* The chunks that are known to have a row, or no data. */
byte debits[MAX_SEQUENCE + 1]; /* Cumulative, by sequence number. */
bool is_request_pending, is_shrink_pending;

chan to_mirror = [2] of { mtype };
chan statements = [1] of { mtype, byte, byte, byte, byte }; /* Sequence, credit, rows, trimmable. */
hidden byte content, chunks, trimmable_chunks, sequence, stated_credit, debit;
hidden mtype kind;

#define primary_sequence (is_primary -> live.last_sequence : peer.last_sequence)
#define is_committed \
  (durable.last_sequence == primary_sequence && durable_peer.last_sequence == primary_sequence)
#define can_send (is_paired && len(to_mirror) < 2)
#define can_sequence (can_send && primary_sequence < MAX_SEQUENCE)
#define assumed_mask (known_mask | (BUG == DEBIT_BY_PEER_ROWS && !is_primary -> peer.row_mask : 0))
#define write_debit(touched) count_chunks((touched) & ~assumed_mask)
#define trim_debit (BUG == FREE_SHARED_TRIM -> 0 : count_chunks(TRIM & ~trimmable_mask))
/* A trim allocates only where it hides shared data. */
#define shared_mask(member) (member.data_mask & ~member.row_mask)

inline copy_member(target, source) {
  target.row_mask = source.row_mask;
  target.data_mask = source.data_mask;
  target.credit = source.credit;
  target.free_count = source.free_count;
  target.last_sequence = source.last_sequence
}

inline release_credit() {
  live.free_count = live.free_count + live.credit;
  live.credit = 0
}

/* The member can store whatever either member has logged, with its credit alone. */
inline store_record(member, has_limit) {
  member.last_sequence++;
  chunks = records[member.last_sequence];
  if
  :: chunks == SNAPSHOT -> member.row_mask = 0
  :: else ->
    debit = (content & chunks -> chunks : chunks & member.data_mask) & ~member.row_mask;
    if
    :: has_limit ->
      assert(member.credit >= count_chunks(debit));
      member.credit = member.credit - count_chunks(debit)
    :: else
    fi;
    member.row_mask = member.row_mask | debit;
    member.data_mask = member.data_mask & ~chunks | content & chunks
  fi
}
#define next_record(member) records[member.last_sequence + 1]
inline apply_record(receiver, is_limited) {
  content = (next_record(receiver) == TRIM -> 0 : ALL_CHUNKS);
  store_record(receiver, is_limited)
}
/* A write is sent with its range's current content, and a trim as zeros. */
inline catch_up(receiver, is_limited, sender) {
  content = (next_record(receiver) == TRIM && BUG != CATCH_UP_READS_TRIM -> 0 : sender.data_mask);
  store_record(receiver, is_limited)
}

/* `debit` is what the record may allocate. */
inline sequence_record(record) {
  sequence = primary_sequence + 1;
  records[sequence] = record;
  debits[sequence] = debits[sequence - 1] + debit;
  usable_credit = usable_credit - debit;
  to_mirror!RECORD;
  if
  :: is_primary -> apply_record(live, true)
  :: else -> apply_record(peer, false)
  fi
}

inline sequence_write(chunk) {
  assert(!WITNESS || live.credit + live.free_count > 0);
  debit = write_debit(chunk);
  sequence_record(chunk);
  known_mask = known_mask | chunk;
  trimmable_mask = trimmable_mask | (HAS_TRIMS -> chunk : 0)
}

/* A request follows the earlier writes, in the stream and in the member's log. */
inline handle_request(action) {
  if
  :: action == GROW && live.free_count > 0 -> live.free_count--; live.credit++
  :: action == SHRINK -> release_credit()
  :: action == DROP_ROWS -> live.row_mask = 0
  :: action == FREE_EMPTY_ROWS -> live.row_mask = live.row_mask & live.data_mask
  :: else
  fi;
  is_reply_due = true
}

inline send_request(request) {
  is_request_pending = true;
  if
  :: is_primary -> handle_request(request)
  :: else -> to_mirror!request
  fi
}

inline unpair_members() {
  do
  :: nempty(to_mirror) -> to_mirror?_
  :: nempty(statements) -> statements?_, _, _, _, _
  :: empty(to_mirror) && empty(statements) -> break
  od;
  is_paired = false;
  is_request_pending = false;
  is_shrink_pending = false;
  is_reply_due = false;
  usable_credit = 0;
  snapshot_sequence = 0;
  trimmable_mask = 0;
  known_mask = (BUG == KEEP_ROWS_ACROSS_CUTOVER -> known_mask : 0);
  for (sequence : 1 .. MAX_SEQUENCE) { debits[sequence] = 0 }
  if
  :: BUG == RELEASE_ON_UNPAIR -> release_credit()
  :: else
  fi
}

/* A copy gives a new member the same data in other rows. */
inline replace_member(member, survivor, new_row_mask) {
  member.row_mask = new_row_mask;
  member.data_mask = survivor.data_mask;
  member.last_sequence = survivor.last_sequence;
  copy_member(durable, live);
  copy_member(durable_peer, peer)
}
#define CUTOVERS(new_row_mask) \
  :: d_step { !is_quiet && !is_paired -> release_credit(); replace_member(peer, live, new_row_mask) } \
  /* A promoted standby has no more than its rows. */ \
  :: d_step { !is_quiet && !is_paired -> live.credit = 0; live.free_count = SPACE; \
              replace_member(live, peer, new_row_mask) }

active proctype Pair() {
  atomic {
    live.free_count = SPACE;
    if
    :: skip
    :: HAS_TRIMS || HAS_SNAPSHOTS -> live.data_mask = 1; peer.data_mask = 1
    fi;
    copy_member(durable, live);
    copy_member(durable_peer, peer)
  }
  do
  /* The primary. */
  :: d_step { !is_quiet && can_sequence && usable_credit >= write_debit(1) -> sequence_write(1) }
  :: d_step { !is_quiet && can_sequence && usable_credit >= write_debit(2) -> sequence_write(2) }
  :: d_step {
      HAS_TRIMS && !is_quiet && can_sequence && usable_credit >= trim_debit ->
      debit = trim_debit;
      sequence_record(TRIM);
      trimmable_mask = ALL_CHUNKS;
      known_mask = (BUG == TRIM_PROVES_ROW -> ALL_CHUNKS : known_mask)
    }
  :: d_step {
      HAS_SNAPSHOTS && !is_quiet && can_sequence && is_committed ->
      debit = 0;
      sequence_record(SNAPSHOT);
      trimmable_mask = (BUG == KEEP_TRIMMABLE_ACROSS_SNAPSHOT -> trimmable_mask : 0);
      known_mask = (BUG == KEEP_ROWS_ACROSS_SNAPSHOT -> known_mask : 0);
      snapshot_sequence = (BUG == ACCEPT_ROWS_BEFORE_SNAPSHOT -> 0 : primary_sequence)
    }
  :: d_step { !is_quiet && can_send && !is_request_pending -> send_request(GROW) }
  :: d_step {
      !is_quiet && can_send && !is_request_pending ->
      usable_credit = 0;
      is_shrink_pending = BUG != TRUST_STATEMENT_DURING_SHRINK;
      send_request(SHRINK)
    }
  :: d_step {
      HAS_ROW_LOSS && !is_quiet && can_send && !is_request_pending ->
      known_mask = 0;
      trimmable_mask = 0;
      send_request(DROP_ROWS)
    }
  :: d_step {
      HAS_ROW_LOSS && HAS_TRIMS && !is_quiet && can_send && !is_request_pending ->
      known_mask = 0;
      send_request(FREE_EMPTY_ROWS)
    }
  :: d_step {
      nempty(statements) ->
      statements?kind, sequence, stated_credit, chunks, trimmable_chunks;
      if
      :: kind == REPLY ->
        is_request_pending = false;
        is_shrink_pending = false;
        trimmable_mask = trimmable_mask | (sequence >= snapshot_sequence -> trimmable_chunks : 0);
        known_mask = known_mask | (sequence >= snapshot_sequence && BUG != NO_ROW_QUERY -> chunks : 0)
      :: else
      fi;
      debit = (BUG == FORGET_LATER_DEBITS -> 0 : debits[primary_sequence] - debits[sequence]);
      if
      :: !is_shrink_pending -> usable_credit = (stated_credit > debit -> stated_credit - debit : 0)
      :: else
      fi
    }

  /* The mirror. */
  :: d_step {
      nempty(to_mirror) ->
      to_mirror?kind;
      if
      :: kind != RECORD -> handle_request(kind)
      :: kind == RECORD && is_primary -> apply_record(peer, false)
      :: kind == RECORD && !is_primary -> apply_record(live, true)
      fi
    }

  /* The member states its credit after a flush, which refunds the debits that it did not need. */
  :: d_step {
      is_paired && empty(statements) && (!is_quiet || is_reply_due) ->
      if
      :: BUG != VOLATILE_CREDIT || !is_reply_due -> copy_member(durable, live)
      :: else
      fi;
      statements!(is_reply_due -> REPLY : ACKNOWLEDGEMENT), live.last_sequence, live.credit,
                 (is_reply_due -> live.row_mask : 0),
                 (is_reply_due && HAS_TRIMS -> ALL_CHUNKS & ~shared_mask(live) : 0);
      is_reply_due = false
    }

  /* Rejoin. */
  :: d_step { !is_paired && live.last_sequence < peer.last_sequence ->
              copy_member(durable_peer, peer); catch_up(live, true, peer) }
  :: d_step { !is_paired && peer.last_sequence < live.last_sequence ->
              copy_member(durable, live); catch_up(peer, false, live) }
  :: d_step {
      !is_paired && live.last_sequence == peer.last_sequence ->
      copy_member(durable, live);
      copy_member(durable_peer, peer);
      is_paired = true;
      if
      :: IS_PIN_CREDIT -> release_credit()
      :: else
      fi;
      usable_credit = (BUG == STATE_RELEASED_CREDIT -> durable.credit : live.credit)
    }

  /* Faults and other volumes. A crash keeps any prefix of the log. */
  :: d_step { !is_quiet -> copy_member(durable, live) }
  :: d_step { !is_quiet -> copy_member(durable_peer, peer) }
  :: d_step { !is_quiet -> copy_member(live, durable); unpair_members() }
  :: d_step { !is_quiet -> copy_member(peer, durable_peer); unpair_members() }
  :: d_step { !is_quiet && is_paired -> unpair_members() }
  :: d_step { !is_quiet && !is_paired -> is_primary = !is_primary }
  :: d_step { !is_quiet && live.free_count > 0 -> live.free_count--; copy_member(durable, live) }
  CUTOVERS(0)
  CUTOVERS(1)
  :: d_step { BUG == RELEASE_ON_SEAL && !is_quiet && !is_paired -> release_credit() }
  :: d_step { BUG == SHRINK_ALONE && !is_quiet && is_paired && !is_primary -> release_credit() }
  :: d_step { BUG == FREE_ROW_ALONE && !is_quiet -> live.row_mask = live.row_mask & live.data_mask }
  :: d_step { BUG == FETCH_ALONE && !is_quiet -> live.row_mask = live.row_mask & ~live.data_mask }

  /* Progress. A reply may predate a snapshot, so the write may need a second request. */
  :: d_step { !is_quiet && live.last_sequence < MAX_SEQUENCE && peer.last_sequence < MAX_SEQUENCE ->
              is_quiet = true; waiting_write = 1 }
  :: d_step { waiting_write && can_sequence && usable_credit >= write_debit(waiting_write) ->
              sequence_write(waiting_write); waiting_write = 0 }
  :: d_step { waiting_write && can_send && !is_request_pending && request_count < 2 ->
              request_count++; send_request(GROW) }
  :: timeout ->
    assert(is_paired && live.last_sequence == peer.last_sequence);
    assert(!waiting_write || (!(live.row_mask & waiting_write) && live.credit + live.free_count == 0));
    break
  od
}
