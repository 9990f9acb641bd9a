/* Copies with watermarks (docs/internals/copies.md): three replicas of two chunks, several cutovers, either
 * member as the source, and copies that stop at any message.
 * Property: the candidate equals its source at every cutover.
 * From `replication` it takes that the members hold prefixes of one sequence of writes. A chunk has
 * two halves, so that it can be partly sent. A write sets both; the value 0 is a trim. */
#define IGNORE_DIRTY_CHUNKS 1      /* The candidate does not list its own changes. */
#define FORMER_WATERMARK_IS_LAST 2 /* A former member counts its uncommitted writes. */
#define WATERMARK_AT_PASS_END 3
#define OMIT_TRIM_VERSIONS 4       /* The copy does not record that it lacks them, either. */
#define FIRST_PIECE_CLEANS_CHUNK 5
#define KEEP_WATERMARK_WITHOUT_PROOF 6
#ifndef BUG
#define BUG 0
#endif
#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 3
#endif
#ifndef MAX_CUTOVER_COUNT
#define MAX_CUTOVER_COUNT 3
#endif
#ifndef MAX_INTERRUPTION_COUNT
#define MAX_INTERRUPTION_COUNT 1
#endif
#ifndef HAS_LOST_WRITE
#define HAS_LOST_WRITE 0
#endif
#define UNKNOWN_VERSION 255

typedef Replica { byte head[2]; byte tail[2]; byte version[2]; byte last; byte committed }
Replica replicas[3];
byte members[2], spare = 2, watermarks[2];
byte write_count, cutover_count, interruption_count;
bool is_paired = true;
/* A member that has lost its last write, and must be the source of a cutover without proof. */
bool has_lost_write, lacks_proof, can_undo;
byte undo_chunk, undo_data, undo_version;

/* The running copy. */
bool is_copying, is_in_pass, is_half_sent, is_dirty[2];
byte side, next_chunk, pass_sequence, read_data;
byte chunk, value, index;

#define SOURCE replicas[members[side]]
#define PEER replicas[members[1 - side]]
#define TARGET replicas[spare]
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IS_FINISHED (!is_dirty[0] && !is_dirty[1] && !is_half_sent)

inline apply_write(member) {
  replicas[members[member]].last++;
  replicas[members[member]].head[chunk] = value;
  replicas[members[member]].tail[chunk] = value;
  replicas[members[member]].version[chunk] = replicas[members[member]].last;
  is_dirty[chunk] = is_dirty[chunk] || (is_copying && side == member)
}
inline end_copy() {
  is_copying = false; is_in_pass = false; is_half_sent = false; is_dirty[0] = false; is_dirty[1] = false;
  side = 0; next_chunk = 0; pass_sequence = 0; read_data = 0
}
inline list_chunk(i) {
  watermarks[i] = MIN(watermarks[i], SOURCE.committed);
  is_dirty[i] = SOURCE.version[i] > watermarks[i] ||
                (TARGET.version[i] > watermarks[i] && BUG != IGNORE_DIRTY_CHUNKS)
}
inline finish_chunk() {
  next_chunk++;
  if
  :: BUG == WATERMARK_AT_PASS_END && next_chunk == 2 -> pass_sequence = SOURCE.committed
  :: else
  fi;
  watermarks[0] = MAX(watermarks[0], pass_sequence);
  if
  :: next_chunk == 2 ->
     watermarks[1] = MAX(watermarks[1], pass_sequence);
     is_in_pass = false; next_chunk = 0; pass_sequence = 0
  :: else
  fi
}

init {
  members[1] = 1;
  do
  :: atomic { is_paired && write_count < MAX_WRITE_COUNT ->
       write_count++;
       if :: chunk = 0 :: chunk = 1 fi;
       if :: value = write_count :: value = 0 fi;
       if
       :: if
          :: HAS_LOST_WRITE ->
             can_undo = true; undo_chunk = chunk;
             undo_data = replicas[members[0]].head[chunk]; undo_version = replicas[members[0]].version[chunk]
          :: else
          fi;
          apply_write(0); apply_write(1)
       /* Only one member gets the write, and a cutover may drop it. */
       :: apply_write(0); is_paired = false; can_undo = false
       :: apply_write(1); is_paired = false; can_undo = false
       fi;
       chunk = 0; value = 0 }
  :: atomic { !lacks_proof ->
       if :: index = 0 :: index = 1 fi;
       replicas[members[index]].committed = MIN(replicas[members[0]].last, replicas[members[1]].last);
       index = 0 }
  :: atomic { can_undo && !has_lost_write ->
       end_copy(); has_lost_write = true; lacks_proof = true; is_paired = false; can_undo = false;
       SOURCE.head[undo_chunk] = undo_data; SOURCE.tail[undo_chunk] = undo_data;
       SOURCE.version[undo_chunk] = undo_version; SOURCE.last--;
       SOURCE.committed = MIN(SOURCE.committed, SOURCE.last) }
  :: atomic { !is_copying && cutover_count < MAX_CUTOVER_COUNT ->
       if :: side = 0 :: !lacks_proof -> side = 1 fi;
       if
       :: watermarks[0] > SOURCE.last -> side = 0 /* The candidate refuses. */
       :: else -> is_copying = true; list_chunk(0); list_chunk(1)
       fi }
  :: atomic { is_copying && interruption_count < MAX_INTERRUPTION_COUNT -> interruption_count++; end_copy() }
  :: atomic { is_copying && !is_in_pass ->
       is_in_pass = true; pass_sequence = SOURCE.committed }
  :: atomic { is_in_pass && !is_half_sent && !is_dirty[next_chunk] -> finish_chunk() }
  :: atomic { is_in_pass && !is_half_sent && is_dirty[next_chunk] ->
       is_dirty[next_chunk] = false; is_half_sent = true; read_data = SOURCE.head[next_chunk];
       TARGET.head[next_chunk] = read_data;
       TARGET.version[next_chunk] =
           (BUG == FIRST_PIECE_CLEANS_CHUNK -> SOURCE.version[next_chunk] : UNKNOWN_VERSION) }
  :: atomic { is_half_sent ->
       TARGET.tail[next_chunk] = read_data;
       TARGET.version[next_chunk] =
           (BUG == OMIT_TRIM_VERSIONS && read_data == 0 -> 0 : SOURCE.version[next_chunk]);
       is_half_sent = false; read_data = 0; finish_chunk() }
  :: atomic { is_copying && IS_FINISHED ->
       assert(TARGET.head[0] == SOURCE.head[0] && TARGET.tail[0] == SOURCE.tail[0] &&
              TARGET.head[1] == SOURCE.head[1] && TARGET.tail[1] == SOURCE.tail[1]);
       cutover_count++;
       SOURCE.committed = SOURCE.last; TARGET.last = SOURCE.last; TARGET.committed = SOURCE.last;
       watermarks[0] = (BUG == FORMER_WATERMARK_IS_LAST -> PEER.last : PEER.committed);
       if :: lacks_proof && BUG != KEEP_WATERMARK_WITHOUT_PROOF -> watermarks[0] = 0 :: else fi;
       watermarks[1] = watermarks[0];
       PEER.last = 0; PEER.committed = 0;
       index = members[1 - side]; members[0] = members[side]; members[1] = spare; spare = index; index = 0;
       is_paired = true; lacks_proof = false; can_undo = false; end_copy() }
  od
}
