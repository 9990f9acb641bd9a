/*
 * One call that has to outlive the loss of etcd together with one server: a fence, another change
 * (an attach or a deletion), or a promotion (docs/operating/etcd-recovery.md). Nodes 0 and 1 are the members,
 * and any node may be cut off, restart, or be late for the rebuild. The one server is lost, or has
 * an old disk. Before a fence succeeds, a member may also be removed. `rebuild` has the cutovers.
 */

#define NODE_COUNT 4

#define SKIP_HINTS 1
#define TRUST_SILENT_MEMBERS 2
#define TRUST_RESTARTED_MEMBER 3
#define ACCEPT_SURVIVOR_EARLY 4
#define KEEP_ATTACHMENT 5
#define FENCE_ON_ONE_SERVER 6
#define FENCE_WITH_STOPPED_PEER 7
#ifndef BUG
#define BUG 0
#endif

mtype = { FENCE, CHANGE, PROMOTION };
mtype call;
bool is_committed, has_succeeded, is_etcd_lost;

/* Sets of nodes. */
#define MEMBERS 3
#define ALL_NODES 15
#define PROMOTED_NODE 4
byte storing_nodes;   /* They have the call's config, as a replica's or as a hint. */
byte restarted_nodes; /* No controller has checked them since, so they pair with nobody. */
byte exited_nodes;    /* The controller has seen that restart. */
byte lost_node;
byte old_disk_node;
byte removed_node;
byte reported_nodes;
byte vouching_nodes; /* They had not restarted when they reported. */
bool is_call_reported;

#define contains(set, subset) (((set) & (subset)) == (subset))
#define has_two(set) (((set) & ((set) - 1)) != 0)
#define is_pair_broken (((storing_nodes | exited_nodes) & MEMBERS) != 0 || BUG == TRUST_SILENT_MEMBERS)
#define is_member_stored ((storing_nodes & MEMBERS) != 0)

proctype Node(byte node) {
  do
  :: d_step { !is_etcd_lost && is_committed && !(restarted_nodes & node) -> storing_nodes = storing_nodes | node }
  :: d_step { restarted_nodes = restarted_nodes | node }
  :: d_step { !is_etcd_lost && (restarted_nodes & node) -> exited_nodes = exited_nodes | node }
  /* A registration brings a member its latest config. */
  :: d_step {
      !is_etcd_lost && (restarted_nodes & node) && node != removed_node ->
      restarted_nodes = restarted_nodes & ~node;
      exited_nodes = exited_nodes & ~node;
      storing_nodes = storing_nodes | (is_committed -> node & MEMBERS : 0)
    }
  :: d_step {
      !is_etcd_lost && call == FENCE && !has_succeeded && (node & MEMBERS) && removed_node == 0 ->
      removed_node = node;
      lost_node = node;
      storing_nodes = storing_nodes & ~node;
      restarted_nodes = restarted_nodes | node
    }
  :: d_step {
      is_etcd_lost && lost_node == removed_node && old_disk_node == 0 && !(reported_nodes & node) ->
      old_disk_node = node;
      storing_nodes = storing_nodes & ~node;
      restarted_nodes = restarted_nodes | node
    }
  :: d_step {
      is_etcd_lost && lost_node == 0 && old_disk_node == 0 && !(reported_nodes & node) ->
      lost_node = node;
      restarted_nodes = restarted_nodes | node
    }
  :: d_step {
      is_etcd_lost && node != lost_node && !(reported_nodes & node) ->
      reported_nodes = reported_nodes | node;
      vouching_nodes = vouching_nodes | (node & (BUG == TRUST_RESTARTED_MEMBER -> ALL_NODES : ~restarted_nodes));
      is_call_reported = is_call_reported || (storing_nodes & node)
    }
  od
}

#define is_stored_twice (has_two(storing_nodes) || (BUG == SKIP_HINTS && storing_nodes != 0))
#define can_succeed                                                                        \
  ((call == CHANGE && is_pair_broken && is_stored_twice) ||                                \
   (call == PROMOTION && is_pair_broken && (storing_nodes & PROMOTED_NODE)) ||             \
   (call == FENCE && is_member_stored &&                                                   \
    (is_stored_twice || removed_node != 0 || BUG == FENCE_ON_ONE_SERVER ||                 \
     (BUG == FENCE_WITH_STOPPED_PEER && (exited_nodes & MEMBERS & ~storing_nodes)))))
#define ends_attachment ((lost_node & MEMBERS) && !(vouching_nodes & MEMBERS) && BUG != KEEP_ATTACHMENT)
#define is_call_kept (!has_succeeded || is_call_reported)

proctype Controller() {
  do
  :: d_step { !is_etcd_lost -> is_committed = true }
  :: d_step { !is_etcd_lost && is_committed && can_succeed -> has_succeeded = true }
  :: is_etcd_lost = true
  /* The earlier pair serves without a controller. */
  :: d_step { ((storing_nodes | restarted_nodes) & MEMBERS) == 0 -> assert(!has_succeeded) }
  /* Its members confirm their config. */
  :: d_step { contains(vouching_nodes, MEMBERS) -> assert(is_call_kept) }
  /* The operator accepts the rebuild. A promotion is lost with the only copy of its history. */
  :: d_step {
      is_etcd_lost && contains(reported_nodes | lost_node, (BUG == ACCEPT_SURVIVOR_EARLY -> MEMBERS : ALL_NODES)) ->
      assert(is_call_kept || (call == FENCE && ends_attachment) ||
             (call == PROMOTION && (lost_node | old_disk_node) == PROMOTED_NODE))
    }
  od
}

init {
  byte index;
  atomic {
    if
    :: call = FENCE
    :: call = CHANGE
    :: call = PROMOTION
    fi;
    for (index : 0 .. NODE_COUNT - 1) { run Node(1 << index) }
    run Controller()
  }
}
