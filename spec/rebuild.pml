/*
 * The rebuild of one volume's record after a loss of etcd (docs/operating/etcd-recovery.md). The controller
 * knows no server until it reports, and any server may be late.
 */

#ifndef NODE_COUNT
#define NODE_COUNT 4
#endif
#ifndef MAX_CUTOVER_COUNT
#define MAX_CUTOVER_COUNT 2
#endif
/* 1: the operator may accept a config before all servers have reported. */
#ifndef HAS_EARLY_ACCEPT
#define HAS_EARLY_ACCEPT 0
#endif

/* 1: one of the first members may come back with its first disk before the first report. */
#ifndef HAS_OLD_DISK
#define HAS_OLD_DISK 0
#endif

#define TRUST_ABSENCE 1
#define IGNORE_SEALS 2
#define DELETE_ON_REMOVAL 3
#define TRUST_RESTARTED_MEMBER 4
#ifndef BUG
#define BUG 0
#endif

/* Config i > 0 was formed by cutover i. */
typedef Config {
  unsigned source : 3;
  unsigned target : 3
};
Config configs[MAX_CUTOVER_COUNT + 1];
byte latest_version;

typedef Replica {
  unsigned exists : 1;
  unsigned version : 2;       /* Of its config. */
  unsigned cutover_count : 2; /* Of its history. A complete candidate is one ahead of `version`. */
  unsigned is_sealed : 1;
  unsigned data : 3 /* 1 + the version of the config in which it last took a write, or 0. */
};
Replica replicas[NODE_COUNT];

#define RUNNING 0
#define REBUILDING 1
#define REBUILT 2
byte phase;
/* Sets of nodes. */
byte reported_nodes;
byte confirming_nodes; /* They hold a replica, have not sealed it, and have not restarted. */
byte restarted_nodes;  /* They pair with nobody until their config is confirmed. */
byte rebuilt_version;  /* The highest that was reported. */
bool is_volume_known;

byte acknowledged_data; /* For the properties only. */

#define self replicas[n]
#define names(version, n) (configs[version].source == n || configs[version].target == n)
#define members_of(version) ((1 << configs[version].source) | (1 << configs[version].target))
#define contains(set, subset) (((set) & (subset)) == (subset))
#define is_open_member(n, config_version) \
  (replicas[n].exists && replicas[n].version == config_version && !replicas[n].is_sealed)
#define source_of(version) replicas[configs[version].source]
#define target_of(version) replicas[configs[version].target]
/* decide_disposal: both members record the cutover that removed n. */
#define is_released(n, version)                                  \
  (BUG == DELETE_ON_REMOVAL ||                                   \
   (source_of(version).cutover_count > replicas[n].cutover_count && \
    target_of(version).cutover_count > replicas[n].cutover_count))

inline delete_replica(node) {
  replicas[node].exists = false;
  replicas[node].version = 0;
  replicas[node].cutover_count = 0;
  replicas[node].is_sealed = false;
  replicas[node].data = 0
}

proctype Node(byte n) {
  do
  /* A pair takes writes with or without a controller. */
  :: d_step {
      phase != REBUILT && configs[self.version].source == n && is_open_member(n, self.version) &&
      is_open_member(configs[self.version].target, self.version) &&
      (restarted_nodes & members_of(self.version)) == 0 ->
      acknowledged_data = self.version + 1;
      self.data = acknowledged_data;
      target_of(self.version).data = acknowledged_data
    }
  :: d_step { phase != REBUILT && self.exists && names(self.version, n) -> self.is_sealed = true }
  /* The latest config arrives. After the loss of etcd, only another node can pass it on. */
  :: d_step {
      self.exists && self.version < latest_version &&
      (phase == RUNNING || (phase == REBUILDING && (source_of(latest_version).version == latest_version ||
                                                    target_of(latest_version).version == latest_version))) ->
      self.version = latest_version;
      self.is_sealed = false;
      self.cutover_count = (names(latest_version, n) -> latest_version : self.cutover_count)
    }
  :: d_step { phase != REBUILT && self.exists && !names(self.version, n) &&
              self.cutover_count <= self.version && is_released(n, self.version) -> delete_replica(n) }
  :: d_step {
      HAS_OLD_DISK && phase == REBUILDING && reported_nodes == 0 && restarted_nodes == 0 && names(0, n) ->
      restarted_nodes = 1 << n;
      delete_replica(n);
      self.exists = true
    }
  :: d_step {
      phase == REBUILDING && !contains(reported_nodes, 1 << n) ->
      reported_nodes = reported_nodes | (1 << n);
      is_volume_known = is_volume_known || self.exists;
      rebuilt_version = (self.version > rebuilt_version -> self.version : rebuilt_version);
      confirming_nodes = confirming_nodes |
        ((self.exists && (!self.is_sealed || BUG == IGNORE_SEALS) &&
          (!contains(restarted_nodes, 1 << n) || BUG == TRUST_RESTARTED_MEMBER)) << n)
    }
  /* The rebuilt config has a higher epoch than any other, so it removes every node that it omits. */
  :: d_step { phase == REBUILT && self.exists && !names(rebuilt_version, n) &&
              is_released(n, rebuilt_version) -> delete_replica(n) }
  od
}

/* The final pass of a copy from n, and the commit of its cutover. */
proctype Cutover(byte n; byte target) {
  do
  :: d_step {
      phase == RUNNING && latest_version < MAX_CUTOVER_COUNT && self.is_sealed &&
      self.version == latest_version && !replicas[target].exists ->
      replicas[target].exists = true;
      replicas[target].version = latest_version;
      replicas[target].cutover_count = latest_version + 1;
      replicas[target].data = self.data;
      latest_version++;
      configs[latest_version].source = n;
      configs[latest_version].target = target
    }
  od
}

#define can_finish (phase == REBUILDING && is_volume_known)
#define is_complete(replica) (replica.data == acknowledged_data)
/* A complete peer exposes an old disk when the two pair. */
#define can_catch_up(n) (is_complete(replicas[n]) || contains(restarted_nodes, 1 << n))
/* Otherwise the volume waits for `accept-volume`. Without an old disk, the property holds anyway. */
#define have_members_replicas (source_of(rebuilt_version).exists && target_of(rebuilt_version).exists)

proctype Controller() {
  do
  :: d_step { phase == RUNNING -> phase = REBUILDING }
  :: d_step {
      can_finish && contains(confirming_nodes, members_of(rebuilt_version)) ->
      assert(is_complete(source_of(rebuilt_version)) || is_complete(target_of(rebuilt_version)));
      assert(can_catch_up(configs[rebuilt_version].source) && can_catch_up(configs[rebuilt_version].target));
      phase = REBUILT
    }
  /* The operator accepts the config once all servers have reported. TRUST_ABSENCE does that by
     itself once those that the config names have. A member without a replica is then suspect. */
  :: d_step {
      can_finish && contains(reported_nodes, (BUG == TRUST_ABSENCE -> members_of(rebuilt_version) : (1 << NODE_COUNT) - 1)) &&
      (restarted_nodes == 0 || have_members_replicas) ->
      assert(is_complete(source_of(rebuilt_version)) || is_complete(target_of(rebuilt_version)));
      phase = REBUILT
    }
  :: d_step { can_finish && HAS_EARLY_ACCEPT -> phase = REBUILT }
  od
}

hidden byte other;
hidden byte copy_count;

/* The last copy of an acknowledged write is never deleted. */
proctype Monitor() {
  do
  :: d_step {
      copy_count = 0;
      for (other : 0 .. NODE_COUNT - 1) { copy_count = copy_count + is_complete(replicas[other]) }
      assert(copy_count > 0)
    }
  od
}

init {
  byte n, target;
  atomic {
    configs[0].target = 1;
    replicas[0].exists = true;
    replicas[1].exists = true;
    for (n : 0 .. NODE_COUNT - 1) {
      run Node(n);
      for (target : 0 .. NODE_COUNT - 1) { run Cutover(n, target) }
    }
    run Controller();
    run Monitor()
  }
}
