/*
 * The physical space of a disk with two shards (docs/operating/space.md), in rows. Each shard has one volume
 * and one standby, which may be promoted beyond the provisioned capacity. `credits` shows that a
 * member's writes stay within its credit. A write pins a row for a snapshot only while the sizes
 * and the pinned rows fit the capacity.
 *
 * Once `is_quiet` is set, only the pool moves, and the volume of shard 0 waits for one row of credit.
 */

#define CAPACITY 5
#define SIZE 2
#define SHARD_COUNT 2

#define SHRINK_QUOTA_BEFORE_CHECKPOINT 1
#define QUOTA_OMITS_CREDIT 2
#define QUOTA_KEEPS_SIZE 3
#define PROMOTE_WITHOUT_ROWS 4
#define NO_EVICTION_FOR_CREDIT 5
#define PIN_WITH_HEAD_CREDIT 6
#ifndef BUG
#define BUG 0
#endif

typedef Usage {
  unsigned head_count : 2;
  unsigned credit : 2;
  unsigned pinned_count : 2;
  unsigned standby_count : 2;
  unsigned is_promoted : 1
};
Usage live[SHARD_COUNT], durable[SHARD_COUNT];
byte quota[SHARD_COUNT];
byte peak_count[SHARD_COUNT]; /* The most that a state in its log has claimed. */
bool is_quiet, is_waiting;

#define max(left, right) ((left) > (right) -> (left) : (right))
#define self live[s]
#define row_count(s) (live[s].head_count + live[s].pinned_count + live[s].standby_count)
/* A standby may use the rows of a credit. A promoted one may not. */
#define committed_count(s) \
  (live[s].head_count + live[s].credit + live[s].pinned_count + \
   (live[s].is_promoted -> live[s].standby_count : 0))
#define claimed_count(s) \
  max(row_count(s), committed_count(s) - (BUG == QUOTA_OMITS_CREDIT -> live[s].credit : 0))
#define min_quota(s) \
  max(BUG == QUOTA_KEEPS_SIZE -> SIZE : 0, \
      BUG == SHRINK_QUOTA_BEFORE_CHECKPOINT -> claimed_count(s) : peak_count[s])
#define unassigned_count (CAPACITY - quota[0] - quota[1])
#define provisioned_count (SHARD_COUNT * SIZE + live[0].pinned_count + live[1].pinned_count)
#define has_standby(s) (live[s].standby_count > 0 && !live[s].is_promoted)
#define can_grow(s) (live[s].head_count + live[s].credit < SIZE)

inline copy_state(target, source) {
  target.head_count = source.head_count;
  target.credit = source.credit;
  target.pinned_count = source.pinned_count;
  target.standby_count = source.standby_count;
  target.is_promoted = source.is_promoted
}

/* Rows plus credits never exceed the capacity, and a row needs no other eviction than a standby's. */
inline log_change(s) {
  if
  :: row_count(s) > quota[s] && has_standby(s) -> live[s].standby_count = 0
  :: else
  fi;
  assert(row_count(s) <= quota[s]);
  assert(committed_count(0) + committed_count(1) <= CAPACITY);
  peak_count[s] = max(peak_count[s], claimed_count(s))
}

inline take_checkpoint(s) {
  copy_state(durable[s], live[s]);
  peak_count[s] = claimed_count(s)
}

proctype Shard(byte s) {
  do
  :: d_step { !is_quiet && can_grow(s) && committed_count(s) < quota[s] -> self.credit++; log_change(s) }
  :: d_step { !is_quiet && self.credit > 0 -> self.credit--; log_change(s) }
  :: d_step { !is_quiet && self.credit > 0 -> self.credit--; self.head_count++; log_change(s) }
  :: d_step { !is_quiet && self.head_count > 0 -> self.head_count--; log_change(s) } /* A trim. */
  :: d_step { !is_quiet && committed_count(s) < quota[s] && provisioned_count < CAPACITY ->
              self.pinned_count++; log_change(s); take_checkpoint(s) }
  :: d_step { BUG == PIN_WITH_HEAD_CREDIT && !is_quiet && self.credit > 0 && self.pinned_count < 2 ->
              self.credit--; self.pinned_count++; log_change(s) }
  :: d_step { !is_quiet && !self.is_promoted && self.standby_count < SIZE && row_count(s) < quota[s] ->
              self.standby_count++; log_change(s) }
  :: d_step {
      !is_quiet && has_standby(s) &&
      (BUG == PROMOTE_WITHOUT_ROWS || committed_count(s) + self.standby_count <= quota[s]) ->
      self.is_promoted = true;
      log_change(s)
    }
  :: d_step { !is_quiet && self.is_promoted -> self.is_promoted = false; self.standby_count = 0 }
  :: d_step { !is_quiet || peak_count[s] > claimed_count(s) -> take_checkpoint(s) }

  /* The pool serves a request first, and evicts a standby only for one. */
  :: d_step { unassigned_count > 0 && (!is_quiet || (is_waiting && s == 0)) -> quota[s]++ }
  :: d_step { quota[s] > min_quota(s) && (!is_quiet || s != 0) -> quota[s]-- }
  :: d_step { is_waiting && BUG != NO_EVICTION_FOR_CREDIT && has_standby(s) && unassigned_count == 0 ->
              self.standby_count = 0 }
  od
}

init {
  byte s;
  atomic { run Shard(0); run Shard(1) }
  do
  /* Quotas are not stored. After a restart, each shard claims what its state needs. */
  :: d_step {
      !is_quiet ->
      for (s : 0 .. SHARD_COUNT - 1) {
        copy_state(self, durable[s]);
        quota[s] = claimed_count(s);
        peak_count[s] = quota[s]
      }
      s = 0;
      assert(unassigned_count >= 0)
    }
  :: d_step { !is_quiet && can_grow(0) -> is_quiet = true; is_waiting = true }
  :: d_step { is_waiting && committed_count(0) < quota[0] ->
              is_waiting = false; live[0].credit++; log_change(0) }
  /* A credit is refused only if members fill the disk, and never on a disk within a ratio of 1. */
  :: timeout ->
    assert(!is_waiting || committed_count(0) + committed_count(1) == CAPACITY);
    assert(!is_waiting || live[0].is_promoted || live[1].is_promoted);
    break
  od
}
