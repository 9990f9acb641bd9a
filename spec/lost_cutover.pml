/*
 * A cutover that is lost with etcd and with its candidate ("Copy and cutover" in
 * docs/internals/replication.md). Either member may have an unacknowledged write, and either may
 * seal. etcd may be lost again before a member has stored the rebuilt config.
 */

#define MAX_EPOCH 4

#define TRUST_PEER 1
#define TRUST_SEALED_PEER 2
#define FORGET_SEALS 3
#define REPLACE_SEALS 4
#ifndef BUG
#define BUG 0
#endif

bool has_write[2], has_proof[2] = true;
byte stored_epoch[2] = 1, sealed_epoch[2];
byte epoch = 1;
/* LiftedSeals, of the record and of each member's config. Bit i stands for member i. */
byte lifted_epoch, lifted_mask, stored_lifted_epoch[2], stored_lifted_mask[2];
bool is_cut_over, is_candidate_lost, was_write_read;

#define is_sealed(member) (sealed_epoch[member] == stored_epoch[member])
#define is_current(member) (!is_cut_over && stored_epoch[member] == epoch)

active [2] proctype Member() {
  byte peer = 1 - _pid;
  do
  :: d_step { epoch == 1 && !is_sealed(_pid) -> has_write[_pid] = true }
  :: d_step { epoch == 1 -> sealed_epoch[_pid] = 1 }
  /* Only the candidate hears of the cutover, and a read returns its data. */
  :: d_step {
      is_current(_pid) && is_sealed(_pid) && !is_candidate_lost ->
      is_cut_over = true;
      was_write_read = has_write[_pid]
    }
  :: d_step {
      !is_cut_over && stored_epoch[_pid] < epoch ->
      if
      :: stored_epoch[_pid] < lifted_epoch && (lifted_mask & (1 << peer)) && BUG != TRUST_PEER &&
         !(BUG == TRUST_SEALED_PEER && is_sealed(_pid)) -> has_proof[_pid] = false
      :: else
      fi;
      stored_epoch[_pid] = epoch;
      stored_lifted_epoch[_pid] = lifted_epoch;
      stored_lifted_mask[_pid] = lifted_mask
    }
  /* A rejoin. */
  :: d_step {
      is_current(0) && is_current(1) && !is_sealed(0) && !is_sealed(1) ->
      has_write[0] = has_write[0] || has_write[1];
      has_write[1] = has_write[0];
      has_proof[_pid] = true
    }
  /* It serves alone, or is the source of a copy. */
  :: d_step { is_current(_pid) && has_proof[_pid] -> assert(has_write[_pid] || !was_write_read) }
  od
}

active proctype Rebuild() {
  byte latest, mask;
  do
  :: d_step {
      epoch < MAX_EPOCH ->
      is_candidate_lost = true;
      is_cut_over = false;
      epoch++;
      latest = (stored_epoch[1] > stored_epoch[0] -> 1 : 0);
      lifted_epoch = (BUG == FORGET_SEALS -> 0 : stored_lifted_epoch[latest]);
      lifted_mask = stored_lifted_mask[latest];
      mask = is_sealed(0) + 2 * is_sealed(1);
      if
      :: mask != 0 -> lifted_epoch = epoch; lifted_mask = mask | (BUG == REPLACE_SEALS -> 0 : lifted_mask)
      :: else
      fi
    }
  od
}
