/* The comparison of two replicas' checksums while writes go on (docs/internals/copies.md). Each side
 * reads at a moment of its own, and either member may be ahead, because a write may be forwarded.
 * Properties: a member marks no block in which the two agree. When the comparison ends, a block in
 * which they differ is marked, or a write to it is on its way to both. A copy that has recorded its
 * comparison equals its source, also after a crash. The volume has one block. */
#define IGNORE_UNCOMMITTED_WRITES 1 /* It exempts only the writes that it observes. */
#define IGNORE_LATER_WRITES 2       /* It exempts only the writes from before its start. */
#define SKIP_PEER_SEQUENCE 3        /* It does not wait for the writes that the peer has. */
#define RECORD_BEFORE_RESEND 4      /* A copy records the comparison before it has the block. */
#ifndef BUG
#define BUG 0
#endif
#ifndef IS_COPY
#define IS_COPY 0 /* The other replica is a copy, which gets the block again. */
#endif
#define MAX_WRITE_COUNT 2
#define IDLE 0
#define STARTED 1
#define REQUESTED 2
#define ANSWERED 3
#define FINISHED 4
#define ZEROS 8
#define OLD_DATA 9

byte submitted, committed, own_last, other_last, own_value = ZEROS, other_value = ZEROS;
byte state, own_checksum, other_checksum, reply_sequence;
bool was_wrong, is_written, is_marked, is_dirty, is_recorded;

init {
  if :: was_wrong = true; other_value = OLD_DATA :: true fi;
  do
  :: atomic { submitted < MAX_WRITE_COUNT -> submitted++ }
  :: atomic { own_last < submitted ->
       own_last++; own_value = own_last; is_marked = false;
       is_written = is_written || (state != IDLE && BUG != IGNORE_LATER_WRITES) }
  :: atomic { other_last < (IS_COPY -> own_last : submitted) -> other_last++; other_value = other_last }
  :: atomic { committed < own_last && committed < other_last -> committed++ }

  :: atomic { state == IDLE ->
       state = STARTED; is_written = (own_last > committed && BUG != IGNORE_UNCOMMITTED_WRITES) }
  :: atomic { state == STARTED -> state = REQUESTED; own_checksum = own_value }
  :: atomic { state == REQUESTED ->
       state = ANSWERED; other_checksum = other_value; reply_sequence = other_last }
  :: atomic { state == ANSWERED && (own_last >= reply_sequence || BUG == SKIP_PEER_SEQUENCE) ->
       state = FINISHED;
       is_marked = (own_checksum != other_checksum && own_value != other_checksum && !is_written);
       is_dirty = IS_COPY && is_marked;
       assert(!is_marked || (was_wrong && own_last == 0));
       assert(is_marked || !was_wrong || own_last > 0) }

  :: atomic { is_dirty -> is_dirty = false; other_value = own_value }
  :: atomic { IS_COPY && state == FINISHED && !is_recorded && (!is_dirty || BUG == RECORD_BEFORE_RESEND) ->
       is_recorded = true }
  /* The source fails. The next one sends only the writes that the copy lacks. */
  :: atomic { is_recorded -> assert(other_last < own_last || other_value != OLD_DATA); break }
  od
}
