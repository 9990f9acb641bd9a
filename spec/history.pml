/*
 * Disks that go back in time, and the deletion of former members ("Restarts and old disks" and
 * docs/operating/former-members.md). Node 0 is the one that loses data.
 *
 * replication.pml covers seals, leases and roles, so here a cutover is one step, and either member
 * may act as the primary. Every write goes to a block of its own.
 */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef MAX_CUTOVER_COUNT
#define MAX_CUTOVER_COUNT 2
#endif
#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 2
#endif
/* 0: the store notices that it has dropped a damaged batch. 1: it may also get an old disk. */
#ifndef HAS_OLD_DISK
#define HAS_OLD_DISK 0
#endif

/* 1: a copy may begin on a kept copy, or on its source's stale peer. */
#ifndef HAS_LAST_RESORT
#define HAS_LAST_RESORT 0
#endif

/* 1: nodes stay away, and their stops are recorded. 0: an operator may remove any of them. */
#ifndef HAS_STOPS
#define HAS_STOPS 0
#endif

#define TRUST_DAMAGED_LOG 1
#define IGNORE_CLIENT_EVIDENCE 2
#define DELETE_ON_REMOVAL 3
#define ASSUME_PROOF 4
#define SERVE_WITHOUT_WITNESS 5
#define RECORD_STOP_WITHOUT_PROOF 6
#define IGNORE_REGISTRATION 7
#define OVERWRITE_LAST_RESORT 8
#ifndef BUG
#define BUG 0
#endif

/* Config i > 0 was formed by cutover i. */
typedef Config {
  unsigned source : 2;
  unsigned target : 2;
  unsigned last_sequence : 2;
  unsigned has_proof : 1
};
Config configs[MAX_CUTOVER_COUNT + 1];
byte cutover_count;

#define PROVEN 0
#define PRESUMED 1
#define UNVERIFIED 2
#define SUSPECT 3
#define STALE 4
typedef Replica {
  unsigned exists : 1;
  unsigned cutover_count : 2; /* Its history is that many cutovers long. */
  unsigned writes : 3;        /* One bit for each write. Their order is that of the bits. */
  unsigned committed_sequence : 2;
  unsigned required_sequence : 2;
  unsigned integrity : 3;
  unsigned is_commit_exact : 1;
  unsigned is_witness_waived : 1;
  /* The positions in its log of the records of its own and its peer's stop: the last sequence + 1. */
  unsigned stop_position : 2;
  unsigned peer_stop_position : 2;
  unsigned was_refuted : 1 /* For the properties: a client has shown it a later sequence. */
};
Replica replicas[NODE_COUNT];
byte set_aside_writes; /* Of all copies that were set aside. */

/* The node has stopped, and has not registered since. */
bit is_stopped[NODE_COUNT];

#define NOBODY 7
byte paired_primary = 0;
byte client_sequence; /* The last one that was acknowledged to the present client. */

/* For the properties only. */
byte write_count;
byte acknowledged_writes;
byte client_writes;
bool had_old_disk;
bool had_false_removal;

#define latest configs[cutover_count]
#define is_member(n) (latest.source == n || latest.target == n)
#define peer_of(n) (latest.source + latest.target - n)
#define count_bits(mask) (((mask) & 1) + (((mask) >> 1) & 1) + (((mask) >> 2) & 1))
#define highest_bit(mask) ((mask) >= 4 -> 4 : ((mask) >= 2 -> 2 : (mask)))
#define last_sequence_of(n) count_bits(replicas[n].writes)
#define is_usable(n) (is_member(n) && replicas[n].integrity <= PRESUMED)
#define is_trusted(n)                                                                   \
  (is_usable(n) && (replicas[n].integrity == PROVEN || replicas[n].is_witness_waived || \
                    BUG == SERVE_WITHOUT_WITNESS))
#define can_record_stop(n) \
  (is_member(n) && replicas[n].integrity <= (BUG == RECORD_STOP_WITHOUT_PROOF -> PRESUMED : PROVEN))
#define holds(n, mask) ((replicas[n].writes & (mask)) == (mask))

/* decide_disposal. The first later cutover has the lowest sequence unless a disk went back. */
#define removal_of(n) configs[replicas[n].cutover_count + 1]
#define needed_sequence(n)                                                      \
  (removal_of(n).has_proof || replicas[n].is_commit_exact || BUG == ASSUME_PROOF \
       -> replicas[n].committed_sequence : last_sequence_of(n))
#define is_covered_by(n, member)                                                           \
  (is_usable(member) && needed_sequence(n) <= last_sequence_of(member) &&                  \
   needed_sequence(n) <= removal_of(n).last_sequence && needed_sequence(n) <= latest.last_sequence)

#define self replicas[n]
#define peer replicas[peer_of(n)]

inline unpair(node) {
  paired_primary = (is_member(node) -> NOBODY : paired_primary)
}

inline delete_replica(node) {
  replicas[node].exists = false;
  replicas[node].cutover_count = 0;
  replicas[node].writes = 0;
  replicas[node].committed_sequence = 0;
  replicas[node].required_sequence = 0;
  replicas[node].integrity = PROVEN;
  replicas[node].is_commit_exact = false;
  replicas[node].is_witness_waived = false;
  replicas[node].stop_position = 0;
  replicas[node].peer_stop_position = 0;
  replicas[node].was_refuted = false
}

inline restart(node) {
  unpair(node);
  replicas[node].is_commit_exact = false;
  replicas[node].is_witness_waived = false;
  replicas[node].integrity = (replicas[node].integrity == PROVEN -> PRESUMED : replicas[node].integrity)
}

/* The records that follow the write in the log are lost with it. */
inline drop_last_write(node) {
  replicas[node].stop_position =
      (replicas[node].stop_position > last_sequence_of(node) -> 0 : replicas[node].stop_position);
  replicas[node].peer_stop_position =
      (replicas[node].peer_stop_position > last_sequence_of(node) -> 0 : replicas[node].peer_stop_position);
  replicas[node].writes = replicas[node].writes - highest_bit(replicas[node].writes);
  if
  :: replicas[node].committed_sequence > last_sequence_of(node) -> replicas[node].committed_sequence--
  :: else
  fi
}

inline finish_pairing(node) {
  replicas[node].committed_sequence = last_sequence_of(node);
  replicas[node].required_sequence = 0;
  replicas[node].integrity = PROVEN;
  replicas[node].was_refuted = false
}

#define is_open_pair(n) \
  (is_member(n) && paired_primary == NOBODY && self.integrity != STALE && peer.integrity != STALE && \
   !is_stopped[n] && !is_stopped[peer_of(n)])
#define is_stale(n, witness)                                                          \
  (last_sequence_of(n) < replicas[witness].committed_sequence ||                       \
   (replicas[n].integrity == SUSPECT && replicas[witness].integrity != SUSPECT &&      \
    last_sequence_of(n) > replicas[n].committed_sequence))
#define can_rejoin(n)                                                            \
  (is_open_pair(n) && !is_stale(n, peer_of(n)) && !is_stale(peer_of(n), n) &&     \
   !(self.integrity == SUSPECT && peer.integrity == SUSPECT))
#define is_writing(n) (paired_primary == n && self.writes == peer.writes)
#define can_lose_write(n) \
  (n == 0 && self.exists && last_sequence_of(n) > configs[self.cutover_count].last_sequence)

proctype Node(byte n) {
  do
  /* A write reaches either member first. */
  :: d_step {
      paired_primary != NOBODY && is_member(n) && self.writes == peer.writes &&
      replicas[paired_primary].committed_sequence == last_sequence_of(n) &&
      client_sequence <= last_sequence_of(n) && write_count < MAX_WRITE_COUNT ->
      self.writes = self.writes | (1 << write_count);
      write_count++
    }
  :: d_step { paired_primary != NOBODY && is_member(n) && peer.writes > self.writes ->
              self.writes = peer.writes }
  :: d_step {
      is_writing(n) && self.committed_sequence < last_sequence_of(n) ->
      self.committed_sequence = last_sequence_of(n);
      client_sequence = last_sequence_of(n);
      acknowledged_writes = acknowledged_writes | highest_bit(self.writes);
      client_writes = client_writes | highest_bit(self.writes)
    }
  :: d_step { is_writing(n) -> peer.committed_sequence = self.committed_sequence }
  :: d_step { is_member(n) -> unpair(n) }
  :: d_step { self.exists -> restart(n) }
  /* A commit is not flushed by itself. */
  :: d_step { self.committed_sequence > configs[self.cutover_count].last_sequence ->
              restart(n); self.committed_sequence-- }
  :: d_step {
      can_lose_write(n) ->
      restart(n);
      drop_last_write(n);
      self.integrity = (self.integrity == PRESUMED && BUG != TRUST_DAMAGED_LOG -> UNVERIFIED : self.integrity)
    }
  :: d_step { HAS_OLD_DISK && can_lose_write(n) ->
              restart(n); drop_last_write(n); had_old_disk = true }
  /* An operator forces the removal of a peer that still has its data, and returns. */
  :: d_step { !HAS_STOPS && is_member(n) && self.integrity == PRESUMED ->
              self.is_witness_waived = true; had_false_removal = true }
  /* A clean stop, an exit that the controller sees, and the peer's record of either. */
  :: d_step { HAS_STOPS && !is_stopped[n] && can_record_stop(n) ->
              self.stop_position = last_sequence_of(n) + 1; restart(n); is_stopped[n] = true }
  :: d_step { HAS_STOPS && !is_stopped[n] && is_member(n) -> restart(n); is_stopped[n] = true }
  :: d_step { !is_stopped[n] && can_record_stop(n) && is_stopped[peer_of(n)] ->
              self.peer_stop_position = last_sequence_of(n) + 1 }
  /* A registration voids the records that name the node's earlier incarnation. */
  :: d_step {
      is_stopped[n] ->
      is_stopped[n] = false;
      self.integrity = (self.stop_position > 0 && self.integrity <= UNVERIFIED -> PROVEN : self.integrity);
      if
      :: BUG != IGNORE_REGISTRATION && is_member(n) -> self.stop_position = 0; peer.peer_stop_position = 0
      :: else
      fi
    }
  :: d_step { is_member(n) && !is_stopped[n] && self.integrity == PRESUMED && peer.integrity == STALE &&
              !is_stale(n, peer_of(n)) -> self.is_witness_waived = true }
  /* The client opens a session, and names its last acknowledged sequence. */
  :: d_step {
      is_member(n) && self.integrity != STALE && client_sequence > last_sequence_of(n) ->
      self.was_refuted = true;
      if
      :: BUG != IGNORE_CLIENT_EVIDENCE ->
        unpair(n);
        self.integrity = SUSPECT;
        self.required_sequence = client_sequence
      :: else
      fi
    }
  /* Verification by the peer's stop, by the client that wrote last, or by a peer whose history is no longer. */
  :: d_step {
      is_member(n) && !is_stopped[n] && self.integrity <= UNVERIFIED &&
      (self.peer_stop_position > 0 ||
       (client_sequence > 0 && client_sequence <= last_sequence_of(n)) ||
       (last_sequence_of(peer_of(n)) <= last_sequence_of(n) && peer.required_sequence <= last_sequence_of(n))) ->
      self.integrity = PROVEN
    }
  /* Rejoin. */
  :: d_step { is_open_pair(n) && is_stale(n, peer_of(n)) -> self.integrity = STALE }
  :: d_step { can_rejoin(n) && last_sequence_of(n) < last_sequence_of(peer_of(n)) ->
              assert(holds(peer_of(n), self.writes)); self.writes = peer.writes }
  :: d_step {
      can_rejoin(n) && last_sequence_of(n) == last_sequence_of(peer_of(n)) &&
      self.required_sequence <= last_sequence_of(n) && peer.required_sequence <= last_sequence_of(n) ->
      assert(self.writes == peer.writes);
      finish_pairing(n);
      finish_pairing(peer_of(n));
      self.is_commit_exact = true;
      peer.is_commit_exact = false;
      paired_primary = n
    }
  /* A former member is released. */
  :: d_step {
      self.exists && !is_member(n) &&
      (BUG == DELETE_ON_REMOVAL || (is_covered_by(n, latest.source) && is_covered_by(n, latest.target))) ->
      delete_replica(n)
    }
  od
}

/* decide_reuse for a stale member, as if a cutover from n had removed it. */
#define is_stale_peer_covered(n) \
  ((self.integrity == PROVEN -> peer.committed_sequence : last_sequence_of(peer_of(n))) <= last_sequence_of(n))
#define can_overwrite(n, target) \
  (is_member(target) -> is_stale_peer_covered(n) : (!replicas[target].exists || is_covered_by(target, n)))
#define is_target(n, target) \
  (is_member(target) -> HAS_LAST_RESORT && target != n && replicas[target].integrity == STALE \
                      : HAS_LAST_RESORT || can_overwrite(n, target))

inline set_aside(n, target) {
  if
  :: !can_overwrite(n, target) && BUG != OVERWRITE_LAST_RESORT ->
    set_aside_writes = set_aside_writes | replicas[target].writes
  :: else
  fi
}

/* A copy from n. It overwrites only writes that n has, or that are set aside. */
proctype Cutover(byte n; byte target) {
  do
  /* The rebuild of a stale member begins, and may never finish. */
  :: d_step {
      is_trusted(n) && is_member(target) && is_target(n, target) && !is_stopped[n] && !is_stopped[target] ->
      set_aside(n, target);
      delete_replica(target);
      replicas[target].exists = true;
      replicas[target].cutover_count = cutover_count;
      replicas[target].integrity = STALE
    }
  :: d_step {
      cutover_count < MAX_CUTOVER_COUNT && is_trusted(n) && is_target(n, target) &&
      !is_stopped[n] && !is_stopped[target] ->
      set_aside(n, target);
      paired_primary = NOBODY;
      cutover_count++;
      latest.source = n;
      latest.target = target;
      latest.last_sequence = last_sequence_of(n);
      latest.has_proof = self.integrity == PROVEN;
      self.cutover_count = cutover_count;
      self.peer_stop_position = 0;
      delete_replica(target);
      replicas[target].exists = true;
      replicas[target].cutover_count = cutover_count;
      replicas[target].writes = self.writes;
      replicas[target].committed_sequence = last_sequence_of(n);
      replicas[target].integrity = self.integrity
    }
  od
}

proctype Client() {
  do
  :: d_step { client_sequence = 0; client_writes = 0 } /* It restarts. */
  od
}

hidden byte stored_writes;
hidden byte other;

proctype Monitor() {
  do
  :: d_step {
      stored_writes = set_aside_writes;
      for (other : 0 .. NODE_COUNT - 1) {
        stored_writes = stored_writes | replicas[other].writes;
        if
        :: is_trusted(other) ->
          /* A member that may serve alone has every acknowledged write, unless the operator gave it up. */
          assert((had_old_disk && had_false_removal) || holds(other, acknowledged_writes));
          assert(client_sequence > last_sequence_of(other) || holds(other, client_writes));
          assert(!replicas[other].was_refuted)
        :: else
        fi
      }
      /* The last copy of an acknowledged write is never deleted. */
      assert((stored_writes & acknowledged_writes) == acknowledged_writes)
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
    run Client();
    run Monitor()
  }
}
