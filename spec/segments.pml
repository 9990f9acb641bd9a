/*
 * Two live clients claim the segments of one attachment ("One writer" in docs/using/segments.md). A
 * claim may take any time, as on a degraded segment, while a probe is answered.
 */

#ifndef SEGMENT_COUNT
#define SEGMENT_COUNT 3
#endif

#define SKIP_UNCLAIMED_SEGMENTS 1
#define SKIP_CLAIMED_SEGMENTS 2
#define SKIP_LATE_CHECK 3
#define COUNT_CLAIM_DURING_CHECK 4
#ifndef BUG
#define BUG 0
#endif

#define ALL_SEGMENTS ((1 << SEGMENT_COUNT) - 1)
#define NOBODY 2
#define has(set, index) ((set) & (1 << (index)))

byte owners[SEGMENT_COUNT] = NOBODY;
/* For the property only: the client that began to write last. */
byte last_writer = NOBODY;
bool has_written[2];

active [2] proctype Client() {
  /* Sets of segments. */
  byte answered, complete, checked, probed;
  byte index;
  do
  :: d_step { index = (index + 1) % SEGMENT_COUNT }
  :: d_step { !has(answered, index) -> owners[index] = _pid; answered = answered | (1 << index) }
  /* A check begins, or begins again. */
  :: d_step { answered != complete -> checked = answered; probed = 0 }
  :: d_step {
      checked != 0 &&
      ((owners[index] == _pid && (has(checked, index) || BUG == COUNT_CLAIM_DURING_CHECK)) ||
       owners[index] == NOBODY ||
       (BUG == SKIP_UNCLAIMED_SEGMENTS && !has(checked, index)) ||
       (BUG == SKIP_CLAIMED_SEGMENTS && has(checked, index))) ->
      probed = probed | (1 << index)
    }
  :: d_step {
      checked != 0 && (complete == 0 -> probed == ALL_SEGMENTS
                                      : (probed & complete) != 0 || BUG == SKIP_LATE_CHECK) ->
      complete = checked;
      checked = 0;
      probed = 0
    }
  /* An acknowledged write. Once the other client has followed this one, there is no further. */
  :: d_step {
      has(complete, index) && owners[index] == _pid ->
      assert(last_writer == _pid || !has_written[_pid]);
      has_written[_pid] = true;
      last_writer = _pid
    }
  od
}
