/* A standby's stream (docs/internals/copies.md): passes, the queue of writes beside the last pass, batches
 * that are late or lost, a crash of the standby, and a cutover from either member.
 * Properties: a standby with a consistent prefix equals the volume at that write, and the standby
 * equals the survivor once that has sent what either lists after the watermark. A promoted standby
 * is the volume at its last sequence number, and has no higher version. No batch replaces a block
 * with an older write. No block holds a later write than its chunk's version, on which a repair
 * from the standby relies.
 * From `copy` it takes the passes' pieces. The volume has one chunk of two blocks, and the value 0
 * is a trim. A chunk of zeros shows no version to a pass. Each message is one step of the standby's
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
#ifndef BUG
#define BUG 0
#endif
#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 3
#endif
#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 1
#endif
#define STOPPED 0
#define QUEUING 1
#define SENDING 2
#define NONE 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* The source after each write. Its peer has those up to `peer_last`. */
byte first[MAX_WRITE_COUNT + 1] = 9, second[MAX_WRITE_COUNT + 1] = 9, masks[MAX_WRITE_COUNT + 1];
byte last, peer_last, committed, fault_count;
/* The source's copy. The queue holds the writes after `sent`. */
byte state, sent, pass_version, dirty_mask, dirty_version;
/* The standby. A block's version is an upper bound, and the chunk's is the highest of them. */
byte blocks[2] = 9, version, changed_mask, watermark, prefix = NONE;
bool was_listed; /* For an operator, who may promote it at any later time. */

/* The mask, both blocks, the version, the progress, and whether it is a piece, a batch, or a batch
 * that proves a prefix. */
#define PIECE 0
#define BATCH 1
#define LATE_BATCH 2
chan link = [2] of { byte, byte, byte, byte, byte, byte };
byte mask, left, right, sequence, progress, kind;

inline add_dirty(number) { dirty_mask = dirty_mask | masks[number]; dirty_version = MAX(dirty_version, number) }
inline stop_stream() {
  do
  :: state != STOPPED && sent < last -> sent++; if :: BUG != DROP_QUEUE -> add_dirty(sent) :: else fi
  :: else -> break
  od;
  state = STOPPED; sent = 0; pass_version = 0
}
inline append_write() {
  last++; masks[last] = mask;
  first[last] = (mask & 1 -> left : first[last - 1]); second[last] = (mask & 2 -> left : second[last - 1])
}
/* What a member with the writes up to `end` and the standby list after the watermark. */
inline list_changes(end) {
  dirty_mask = (version > watermark -> changed_mask : 0); dirty_version = watermark;
  sequence = watermark;
  do :: sequence < end -> sequence++; add_dirty(sequence) :: else -> break od
}
inline clear_scratch() { mask = 0; left = 0; right = 0; sequence = 0; progress = 0; kind = 0 }

init {
  do
  :: atomic { last < MAX_WRITE_COUNT ->
       if :: mask = 1; left = last + 1 :: mask = 2; left = last + 1 :: mask = 3; left = 0 fi;
       append_write();
       if :: state == STOPPED -> add_dirty(last) :: else fi;
       clear_scratch() }
  /* A revert has no data to queue. */
  :: atomic { last < MAX_WRITE_COUNT && committed == last && fault_count < MAX_FAULT_COUNT ->
       fault_count++;
       if :: BUG != IGNORE_REVERT -> stop_stream() :: else fi;
       mask = 3; left = 9; append_write();
       if :: state == STOPPED -> add_dirty(last) :: else -> masks[last] = 0 fi;
       clear_scratch() }
  :: atomic { peer_last < last -> peer_last++ }
  :: atomic { committed < peer_last -> committed++ }

  :: atomic { state == STOPPED -> state = QUEUING; sent = last }
  :: atomic { dirty_mask != 0 && nfull(link) ->
       progress = (state == STOPPED || BUG == PASS_VOUCHES_FOR_QUEUE -> committed : MIN(committed, sent));
       if
       :: first[last] == 0 && second[last] == 0 ->
          dirty_mask = 3;
          sequence = (state == STOPPED || BUG == PASS_HIDES_QUEUED_TRIM -> dirty_version : last)
       :: else -> sequence = last
       fi;
       link ! dirty_mask, first[last], second[last], sequence, progress, PIECE;
       dirty_mask = 0; dirty_version = 0; clear_scratch() }
  :: atomic { state == QUEUING && (dirty_mask == 0 || BUG == SEND_BESIDE_PASS) ->
       state = SENDING; pass_version = last }
  :: atomic { state == SENDING && sent < (BUG == SEND_UNCOMMITTED -> last : committed) && nfull(link) ->
       sent++; mask = masks[sent]; sequence = sent;
       do
       :: sequence < pass_version && BUG != REPLAY_OLD_BLOCKS -> sequence++; mask = mask & ~masks[sequence]
       :: else -> break
       od;
       link ! mask, first[sent], second[sent],
              (BUG == IGNORE_PASS_VERSION -> sent : MAX(sent, pass_version)),
              (sent >= pass_version || BUG == EARLY_PREFIX || BUG == VOUCH_FOR_OMITTED -> sent : 0),
              (sent >= pass_version || BUG == EARLY_PREFIX -> LATE_BATCH : BATCH);
       clear_scratch() }
  /* An overflow or an unpairing. */
  :: atomic { state != STOPPED && fault_count < MAX_FAULT_COUNT -> fault_count++; stop_stream() }

  :: atomic { nempty(link) ->
       link ? mask, left, right, sequence, progress, kind;
       assert(kind == PIECE || !(mask & 1) || left == 0 || blocks[0] == 9 || left >= blocks[0]);
       if :: mask & 1 -> blocks[0] = left :: else fi;
       if :: mask & 2 -> blocks[1] = right :: else fi;
       changed_mask = (version > watermark -> changed_mask : 0) | mask;
       version = sequence; watermark = MAX(watermark, progress);
       assert((blocks[0] == 9 || blocks[0] <= version) && (blocks[1] == 9 || blocks[1] <= version));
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
       do :: link ? _, _, _, _, _, _ :: empty(link) -> break od;
       if
       :: BUG != SKIP_LOST_BATCH -> state = STOPPED; sent = 0; pass_version = 0; list_changes(last)
       :: else
       fi;
       clear_scratch() }

  /* The standby learns of its promotion, and continues the volume after its last write. */
  :: atomic { was_listed && (prefix != NONE || BUG == PROMOTE_AS_LISTED) ->
       sequence = (prefix != NONE -> prefix : watermark);
       assert(blocks[0] == first[sequence] && blocks[1] == second[sequence] && version <= sequence);
       break }

  /* One member dies. The other's BeginCopy makes the standby refuse the messages in flight.
   * With an old disk, the survivor may lack any write after the watermark (see `witness_timeout`). */
  :: atomic { true ->
       if :: progress = last :: progress = peer_last fi;
       assert(watermark <= progress);
       do :: progress > watermark -> progress-- :: break od;
       list_changes(progress);
       assert((dirty_mask & 1 || blocks[0] == first[progress]) &&
              (dirty_mask & 2 || blocks[1] == second[progress]));
       break }
  od
}
