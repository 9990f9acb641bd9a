/*
 * The removal of a live migration's peer (docs/internals/replication.md), which keeps the attachment
 * number, with failovers and members that stop. A member may miss any config for ever.
 *
 * From `replication`: a primary reads under a lease, which follows its config, or with the proof of a
 * mirror that has the same epoch and attachment number.
 */

#define MAX_EPOCH 3

#define FENCE_ON_ANY_MEMBER 1
#ifndef BUG
#define BUG 0
#endif

/* The volume's record. */
byte epoch = 1;
bool has_peer = true;
bool is_fence_reported;

typedef Member {
  byte epoch = 1;
  bool has_peer = true;
  bool has_lease;
  bool is_stopped /* It serves again only with the controller's config. */
};
Member members[2];

#define self members[n]
#define other members[1 - n]
#define get_primary(config_epoch) (config_epoch % 2)
#define has_stored_record(index) (members[index].epoch == epoch && !members[index].has_peer)
/* A lease that preceded the fence has expired. */
#define has_no_earlier_lease(index) (!members[index].has_peer || !members[index].has_lease)

proctype Server(byte n) {
  do
  :: d_step { self.epoch = epoch; self.has_peer = has_peer; self.is_stopped = false; self.has_lease = true }
  :: d_step { self.has_lease = false }
  :: d_step { self.is_stopped = true; self.has_lease = false }
  :: d_step {
      !self.is_stopped && get_primary(self.epoch) == n && self.has_peer &&
      (self.has_lease || (!other.is_stopped && other.epoch == self.epoch)) ->
      /* The removed host reads nothing once its detach has succeeded. */
      assert(!is_fence_reported)
    }
  od
}

proctype Controller() {
  do
  :: d_step { has_peer = false }
  :: d_step { epoch < MAX_EPOCH -> epoch++ }
  :: d_step {
      has_no_earlier_lease(0) && has_no_earlier_lease(1) && (has_stored_record(0) || has_stored_record(1)) &&
      (has_stored_record(get_primary(epoch)) || members[get_primary(epoch)].is_stopped ||
       BUG == FENCE_ON_ANY_MEMBER) ->
      is_fence_reported = true
    }
  od
}

init {
  atomic { run Server(0); run Server(1); run Controller() }
}
