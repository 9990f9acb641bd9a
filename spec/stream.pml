/* A standby's stream (docs/internals/copies.md): passes, the queue of writes beside the last pass, batches
 * that are late or lost, a crash of the standby, and a cutover from either member.
 * Properties: a standby with a consistent prefix equals the volume at that write, and the standby
 * equals the survivor once that has sent what either lists after the watermark. A promoted standby
 * is the volume at its last sequence number, and has no higher version. No batch replaces a block
 * with an older write. No block holds a later write than its chunk's version, on which a repair
 * from the standby relies. As the next source, the standby lists each block that differs from the
 * volume at any earlier write.
 * From `copy` it takes the passes' pieces. The volume has one chunk of two blocks, and the value 0
 * is a block without data. A trim that finds no data gets no version, so no listing shows it.
 * A chunk of zeros shows no version to a pass. Each message is one step of the standby's
 * log, so a crash loses a suffix of the messages, as a broken connection does. */
#define PASS_VOUCHES_FOR_QUEUE 1 /* A pass raises the watermark past queued writes. */
#define PASS_HIDES_QUEUED_TRIM 2 /* A pass sends a freed chunk with the version of its dirty blocks. */
#define VOUCH_FOR_OMITTED 3      /* The watermark passes a write whose blocks were omitted. */
#define EARLY_PREFIX 4           /* The prefix does not wait until the stream has passed it. */
#define SEND_BESIDE_PASS 5
#define SEND_UNCOMMITTED 6
#define DROP_QUEUE 7             /* The end of a stream leaves its writes clean. */
#define PASS_KEEPS_PREFIX 8
#define IGNORE_REVERT 9
#define SKIP_LOST_BATCH 10
#define PROMOTE_AS_LISTED 11     /* A promotion trusts the prefix that the operator has seen. */
#define REPLAY_OLD_BLOCKS 12     /* A queued write replaces the later content that a pass has sent. */
#define IGNORE_PASS_VERSION 13   /* A batch lowers the version that a pass has installed. */
#define OMIT_REPEATED_TRIM 14    /* A queued trim supersedes an earlier trim. */
#define VOUCH_FOR_REPEATED_TRIM 15 /* Likewise, and the watermark passes the omitted trim. */
#define OMIT_TRIMMED_WRITE 16    /* A queued trim supersedes an earlier write. */
#ifndef BUG
#define BUG 0
#endif
#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 3
#endif
#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 1
#endif
#ifndef HAS_OLD_DISK
#define HAS_OLD_DISK 1
#endif
#ifndef HAS_LATER_DELTA
#define HAS_LATER_DELTA 1
#endif
#define STOPPED 0
#define QUEUING 1
#define SENDING 2
#define NONE 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

#define BLOCK_MASK(left_condition, right_condition) \
  (((left_condition) -> 1 : 0) | ((right_condition) -> 2 : 0))
#define HAS_DATA(number) (first[number] != 0 || second[number] != 0)
#define IS_TRIM(number) (trims >> (number) & 1)
#define OMITS_TRIMS (BUG == OMIT_REPEATED_TRIM || BUG == VOUCH_FOR_REPEATED_TRIM)
#define SUPERSEDES(later, earlier) (BUG != REPLAY_OLD_BLOCKS && \
  (!IS_TRIM(later) || (IS_TRIM(earlier) -> OMITS_TRIMS : BUG == OMIT_TRIMMED_WRITE)))
#define VOUCHES_EARLY (BUG == EARLY_PREFIX || BUG == VOUCH_FOR_OMITTED || BUG == VOUCH_FOR_REPEATED_TRIM)
#define VERSION MAX(versions[0], versions[1])

/* The source after each write, the blocks that got its version, and one bit for each trim. Its peer
 * has the writes up to `peer_last`. */
byte first[MAX_WRITE_COUNT + 1] = 9, second[MAX_WRITE_COUNT + 1] = 9, listed[MAX_WRITE_COUNT + 1];
byte trims, last, peer_last, committed, fault_count;
/* The source's copy. The queue holds these blocks of the writes after `sent`. */
byte queued[MAX_WRITE_COUNT + 1];
byte state, sent, pass_version, dirty_mask, dirty_version;
/* The standby. A block's version is an upper bound, and the chunk's is the highest of them. */
byte blocks[2] = 9, versions[2], watermark, prefix = NONE;
bool was_listed; /* For an operator, who may promote it at any later time. */

/* The mask, both blocks, the version, the progress, whether it is a piece, a batch, or a batch
 * that proves a prefix, and whether it is a trim. */
#define PIECE 0
#define BATCH 1
#define LATE_BATCH 2
chan link = [2] of { byte, byte, byte, byte, byte, byte, bool };
byte mask, left, right, sequence, progress, kind, index;
bool is_trim;

inline add_dirty(added_version) {
  dirty_mask = dirty_mask | mask;
  dirty_version = (mask != 0 -> MAX(dirty_version, added_version) : dirty_version)
}
/* The blocks of a long trim, which covers the chunk, are found by a listing. */
inline add_unsent(number) {
  mask = (IS_TRIM(number) && queued[number] == 3 -> listed[number] : queued[number]);
  add_dirty(number);
  queued[number] = 0; mask = 0
}
inline stop_stream() {
  do
  :: state != STOPPED && sent < last ->
     sent++; if :: BUG != DROP_QUEUE -> add_unsent(sent) :: else -> queued[sent] = 0 fi
  :: else -> break
  od;
  state = STOPPED; sent = 0; pass_version = 0
}
inline append_write() {
  last++; queued[last] = mask; trims = trims | is_trim << last;
  first[last] = (mask & 1 -> left : first[last - 1]); second[last] = (mask & 2 -> left : second[last - 1]);
  listed[last] = (is_trim && !HAS_DATA(last - 1) -> 0 : (is_trim && !HAS_DATA(last) -> 3 : mask))
}
/* What a member with the writes up to `end` and the standby list after the watermark. */
inline list_changes(end) {
  dirty_mask = BLOCK_MASK(versions[0] > watermark, versions[1] > watermark); dirty_version = watermark;
  sequence = watermark;
  do :: sequence < end -> sequence++; mask = listed[sequence]; add_dirty(sequence) :: else -> break od
}
/* The piece of a pass for a member with the writes up to `end`. */
inline read_piece(end) {
  mask = dirty_mask; left = first[end]; right = second[end]; sequence = end;
  if
  :: HAS_DATA(end) -> do :: sequence > 0 && listed[sequence] == 0 -> sequence-- :: else -> break od
  :: else ->
     mask = 3;
     sequence = (state == STOPPED || BUG == PASS_HIDES_QUEUED_TRIM -> dirty_version : end)
  fi;
  dirty_mask = 0; dirty_version = 0
}
inline install_blocks() {
  if :: mask & 1 -> blocks[0] = left :: else fi;
  if :: mask & 2 -> blocks[1] = right :: else fi;
  if
  :: mask != 0 ->
     versions[0] = (mask & 1 -> sequence : MIN(versions[0], sequence));
     versions[1] = (mask & 2 -> sequence : MIN(versions[1], sequence))
  :: else
  fi
}
inline clear_scratch() {
  mask = 0; left = 0; right = 0; sequence = 0; progress = 0; kind = 0; index = 0; is_trim = false
}

init {
  do
  :: atomic { last < MAX_WRITE_COUNT ->
       if
       :: mask = 1; left = last + 1
       :: mask = 2; left = last + 1
       :: mask = 1 /* A write of zeros gets a version. */
       :: mask = 1; is_trim = true
       :: mask = 3; is_trim = true
       fi;
       append_write();
       if :: state == STOPPED -> add_unsent(last) :: else fi;
       clear_scratch() }
  /* A revert has no data to queue. */
  :: atomic { last < MAX_WRITE_COUNT && committed == last && fault_count < MAX_FAULT_COUNT ->
       fault_count++;
       if :: BUG != IGNORE_REVERT -> stop_stream() :: else fi;
       mask = 3; left = 9; append_write();
       if :: state == STOPPED -> add_unsent(last) :: else -> queued[last] = 0 fi;
       clear_scratch() }
  :: atomic { peer_last < last -> peer_last++ }
  :: atomic { committed < peer_last -> committed++ }

  :: atomic { state == STOPPED -> state = QUEUING; sent = last }
  :: atomic { dirty_mask != 0 && nfull(link) ->
       progress = (state == STOPPED || BUG == PASS_VOUCHES_FOR_QUEUE -> committed : MIN(committed, sent));
       read_piece(last);
       link ! mask, left, right, sequence, progress, PIECE, false;
       clear_scratch() }
  :: atomic { state == QUEUING && (dirty_mask == 0 || BUG == SEND_BESIDE_PASS) ->
       state = SENDING; pass_version = last;
       for (index : sent + 1 .. last) {
         for (sequence : index + 1 .. last) {
           if :: SUPERSEDES(sequence, index) -> queued[index] = queued[index] & ~queued[sequence] :: else fi
         }
       }
       clear_scratch() }
  :: atomic { state == SENDING && sent < (BUG == SEND_UNCOMMITTED -> last : committed) && nfull(link) ->
       sent++;
       link ! queued[sent], first[sent], second[sent],
              (BUG == IGNORE_PASS_VERSION -> sent : MAX(sent, pass_version)),
              (sent >= pass_version || VOUCHES_EARLY -> sent : 0),
              (sent >= pass_version || BUG == EARLY_PREFIX -> LATE_BATCH : BATCH), IS_TRIM(sent);
       queued[sent] = 0 }
  /* An overflow or an unpairing. */
  :: atomic { state != STOPPED && fault_count < MAX_FAULT_COUNT -> fault_count++; stop_stream() }

  :: atomic { nempty(link) ->
       link ? mask, left, right, sequence, progress, kind, is_trim;
       assert(kind == PIECE || !(mask & 1) || left == 0 || blocks[0] == 9 || left >= blocks[0]);
       /* The standby skips a trim of blocks without data, and frees a chunk that keeps none. */
       index = BLOCK_MASK(blocks[0] != 0, blocks[1] != 0);
       if
       :: is_trim && (index & mask) == 0 -> mask = 0
       :: is_trim && (index & mask) != 0 && (index & ~mask) == 0 -> mask = 3; left = 0; right = 0
       :: else
       fi;
       install_blocks(); watermark = MAX(watermark, progress);
       assert((blocks[0] == 9 || blocks[0] <= VERSION) && (blocks[1] == 9 || blocks[1] <= VERSION));
       if
       :: kind == LATE_BATCH -> prefix = progress
       :: kind == BATCH || (kind == PIECE && BUG != PASS_KEEPS_PREFIX) -> prefix = NONE
       :: else
       fi;
       was_listed = was_listed || prefix != NONE;
       assert(prefix == NONE ||
              (prefix <= peer_last && blocks[0] == first[prefix] && blocks[1] == second[prefix]));
       clear_scratch() }
  /* The connection breaks, the standby crashes, or a resize makes the copy begin again. */
  :: atomic { fault_count < MAX_FAULT_COUNT ->
       fault_count++;
       do :: link ? _, _, _, _, _, _, _ :: empty(link) -> break od;
       if :: BUG != SKIP_LOST_BATCH -> stop_stream(); list_changes(last) :: else fi;
       clear_scratch() }

  /* The standby learns of its promotion, and continues the volume after its last write. */
  :: atomic { was_listed && (prefix != NONE || BUG == PROMOTE_AS_LISTED) ->
       sequence = (prefix != NONE -> prefix : watermark);
       assert(blocks[0] == first[sequence] && blocks[1] == second[sequence] && VERSION <= sequence);
       break }

  /* One member dies. The other's BeginCopy makes the standby refuse the messages in flight.
   * With an old disk, the survivor may lack any write after the watermark (see `witness_timeout`). */
  :: atomic { true ->
       if :: progress = last :: progress = peer_last fi;
       assert(watermark <= progress);
       do :: HAS_OLD_DISK && progress > watermark -> progress-- :: break od;
       state = STOPPED; list_changes(progress);
       if :: dirty_mask != 0 -> read_piece(progress); install_blocks() :: else fi;
       assert(blocks[0] == first[progress] && blocks[1] == second[progress]);
       /* As a member, it sends a delta to a copy with any watermark. */
       for (index : 0 .. progress) {
         assert(!HAS_LATER_DELTA || ((blocks[0] == first[index] || versions[0] > index) &&
                                     (blocks[1] == second[index] || versions[1] > index)))
       }
       break }
  od
}
