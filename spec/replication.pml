/*
 * The protocol of docs/internals/replication.md, for one block of one volume. README.md lists the
 * abstractions. Every d_step is one action; a message is a variable that a later action consumes,
 * so it can be late by any amount, or lost.
 */

#ifndef NODE_COUNT
#define NODE_COUNT 3
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef MAX_WRITE_COUNT
#define MAX_WRITE_COUNT 2
#endif
/* A resent write takes a new sequence number. */
#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE MAX_WRITE_COUNT
#endif
/* Client i holds attachment number i, so the second client implies a force-detach. */
#ifndef CLIENT_COUNT
#define CLIENT_COUNT 1
#endif
/* 0 leaves out reads and leases, which makes room for more nodes and epochs. */
#ifndef HAS_READS
#define HAS_READS 1
#endif

/* 1 lets the disk of node 0 forget its seal and its last config. history.pml covers lost writes. */
#ifndef HAS_OLD_DISK
#define HAS_OLD_DISK 0
#endif

/* 1 adds writes that go to the mirror first, and reads whose client asks the mirror. */
#ifndef HAS_OVERLAP
#define HAS_OVERLAP 0
#endif

/* -DBUG=NAME removes one mechanism. */
#define NO_SEAL 1
#define NO_LEASE_WAIT 2
#define NO_COMPARE_AND_SWAP 3
#define NO_MIRROR_WAIT 4
#define NO_PRIMARY_FLUSH 5
#define NO_IN_DOUBT_WAIT 6
#define NO_WRITE_PROOF 7
#define READ_UNSETTLED 8
#define VOLATILE_SEAL 9
#define FENCE_BY_LEASE_EXPIRY 10
#define REJOIN_ON_TIMEOUT 11
#define LOG_BEFORE_ANSWER 12
#define ACCEPT_UNPAIRED 13
#define REUSE_MIRROR_ANSWER 14
#define ANSWER_UNPAIRED 15
#define DELEGATE_UNPAIRED 16
#ifndef BUG
#define BUG 0
#endif

#define NOBODY 7

/* The committed history of the volume's record, by version. */
typedef Config {
  unsigned epoch : 3;
  unsigned primary : 3;
  unsigned mirror : 3;
  unsigned attachment : 1
};
Config configs[MAX_EPOCH + CLIENT_COUNT - 1];
byte latest_version;
/* Later versions are withheld from all but this version's primary. */
byte published_version;

#define ABSENT 0
#define COMPLETE_CANDIDATE 1
#define MEMBER 2
typedef Replica {
  /* Durable. */
  unsigned version : 3;
  unsigned kind : 2;
  unsigned sequence : 3;
  unsigned value : 2;
  unsigned is_in_doubt : 1; /* The last write is above the committed sequence. */
  unsigned is_sealed : 1;
  unsigned has_first_writer : 1; /* The peer may hold a write of client 0; see writers.pml. */
  /* Volatile. */
  unsigned is_unflushed : 1;
  unsigned previous_value : 2; /* What a crash leaves while is_unflushed. */
  unsigned is_paired : 1;      /* Each end of a pair has its own view. */
  unsigned has_lease : 1;
  unsigned is_unchecked : 1;     /* It has restarted, and no controller has answered it. */
  unsigned can_forget_config : 1 /* No write follows its last config in the log. */
};
Replica replicas[NODE_COUNT];

/* A client's request at a primary, from its sending to its reply. */
#define IDLE 0
#define READ_SENT 1
#define READ_EXECUTED 2
#define WRITE_SENT 3
#define WRITE_PROVEN 4
#define WRITE_LOGGED 5
#define WRITE_MIRRORED 6
#define WRITE_FORWARDED 7 /* Sent to the mirror, and not logged. */
#define WRITE_ACCEPTED 8  /* The mirror's confirmation of it is in flight. */
typedef Request {
  unsigned state : 4;
  unsigned is_delegated : 1; /* A read whose client obtains the proof. */
  unsigned value : 2;
  unsigned is_in_doubt : 1;
  unsigned is_awaited : 1;  /* The client has not moved on to another session. */
  unsigned is_forbidden : 1 /* The operation began after its attachment was fenced. */
};
Request requests[NODE_COUNT];

/* A write in flight to a node: from its primary, or in a rejoin from its peer. */
typedef Transfer {
  unsigned sequence : 3;
  unsigned value : 2;
  unsigned is_rejoin : 1
};
Transfer transfers[NODE_COUNT];

/* In flight from a node. It survives the node's crash, like a transaction that timed out. */
typedef Proposal {
  unsigned epoch : 3;
  unsigned candidate : 3
};
Proposal proposals[NODE_COUNT];

#define READING 1
#define WRITING 2
typedef Client {
  unsigned operation : 2;
  unsigned value : 2; /* The value to write, or the oldest that the read may return. */
  unsigned is_forbidden : 1;
  unsigned confirmed_epoch : 3; /* Of the mirror's answer for this read, or 0. */
  unsigned has_observed : 1;
  unsigned observed_value : 2
};
Client clients[CLIENT_COUNT];

/* For the properties only. Writes carry the values 1, 2, ... in the order of their start. */
byte write_count;
byte visible_value; /* The newest value that was acknowledged or read. */
bool is_fenced;     /* The detach was reported, so the first attachment must have no further effect. */

#define latest configs[latest_version]
#define view(n) configs[replicas[n].version]
#define peer_of(n) (view(n).primary + view(n).mirror - n)
#define is_primary(n) (replicas[n].kind == MEMBER && view(n).primary == n)
#define is_open(n) \
  (replicas[n].kind == MEMBER && !replicas[n].is_unchecked && (!replicas[n].is_sealed || BUG == NO_SEAL))
#define is_withheld (published_version < latest_version)
#define visible_version(n) \
  (configs[published_version].primary == n -> latest_version : published_version)
/* Both ends are on one connection. A change of epoch or attachment, or a seal, ends it. */
#define is_connected(n)                                       \
  (replicas[n].is_paired && replicas[peer_of(n)].is_paired && \
   replicas[n].version == replicas[peer_of(n)].version)
/* A lease, or a confirmation from the mirror. */
#define has_proof(n) (replicas[n].has_lease || is_connected(n))
#define durable_value(n) \
  (replicas[n].is_unflushed -> replicas[n].previous_value : replicas[n].value)
#define holds_visible_value(n) (replicas[n].kind != ABSENT && durable_value(n) >= visible_value)

hidden byte other;
hidden byte newest_version;

inline clear_request(node) {
  requests[node].state = IDLE;
  requests[node].value = 0;
  requests[node].is_delegated = false;
  requests[node].is_in_doubt = false;
  requests[node].is_awaited = false;
  requests[node].is_forbidden = false
}

inline set_transfer(node, new_sequence, new_value, new_is_rejoin) {
  transfers[node].sequence = new_sequence;
  transfers[node].value = new_value;
  transfers[node].is_rejoin = new_is_rejoin
}

inline flush_log(node) {
  replicas[node].is_unflushed = false;
  replicas[node].previous_value = 0
}

inline commit_log(node) {
  replicas[node].is_in_doubt = false;
  requests[node].is_in_doubt = false
}

inline leave_pair(node) {
  replicas[node].is_paired = false;
  if
  :: requests[node].state >= WRITE_LOGGED -> clear_request(node)
  :: else
  fi;
  if
  :: !transfers[node].is_rejoin -> set_transfer(node, 0, 0, false)
  :: else
  fi
}

inline apply_config(node, new_version) {
  replicas[node].can_forget_config =
      HAS_OLD_DISK && node == 0 && replicas[node].kind == MEMBER && new_version == replicas[node].version + 1;
  leave_pair(node);
  if
  :: configs[new_version].primary != node || configs[new_version].attachment != view(node).attachment ->
    clear_request(node)
  :: else
  fi;
  if
  :: configs[new_version].epoch == view(node).epoch
  :: else ->
    set_transfer(node, 0, 0, false);
    replicas[node].is_sealed = false;
    if
    :: configs[new_version].primary == node || configs[new_version].mirror == node ->
      /* A cutover leaves no peer that could bring a write. */
      replicas[node].has_first_writer = replicas[node].has_first_writer &&
          configs[new_version].primary + configs[new_version].mirror == view(node).primary + view(node).mirror;
      replicas[node].kind = (replicas[node].kind == ABSENT -> ABSENT : MEMBER)
    :: else ->
      flush_log(node);
      replicas[node].kind = ABSENT;
      replicas[node].sequence = 0;
      replicas[node].value = 0;
      replicas[node].is_in_doubt = false;
      replicas[node].has_first_writer = false
    fi
  fi;
  replicas[node].has_lease = replicas[node].has_lease && configs[new_version].primary == node;
  replicas[node].version = new_version
}

/* The compare-and-swap refuses a proposal for an earlier epoch, so the search forgets it early. */
inline drop_stale_proposals() {
  for (other : 0 .. NODE_COUNT - 1) {
    if
    :: proposals[other].epoch != latest.epoch && BUG != NO_COMPARE_AND_SWAP ->
      proposals[other].epoch = 0;
      proposals[other].candidate = 0
    :: else
    fi
  }
  skip /* A d_step must not end with the exit of a loop. */
}

inline propose(node, new_candidate) {
  proposals[node].epoch = view(node).epoch;
  proposals[node].candidate = new_candidate;
  drop_stale_proposals()
}

/* A change of the primary stays withheld; any other change is published with its predecessor. */
inline commit_config(new_epoch, new_primary, new_mirror, new_attachment) {
  configs[latest_version + 1].epoch = new_epoch;
  configs[latest_version + 1].primary = new_primary;
  configs[latest_version + 1].mirror = new_mirror;
  configs[latest_version + 1].attachment = new_attachment;
  latest_version++;
  drop_stale_proposals();
  if
  :: latest.primary == configs[published_version].primary -> published_version = latest_version
  :: else
  fi
}

inline complete_operation(node, client) {
  if
  :: requests[node].is_awaited ->
    visible_value = (requests[node].value > visible_value -> requests[node].value : visible_value);
    clients[client].operation = IDLE;
    clients[client].value = 0;
    clients[client].is_forbidden = false;
    clients[client].confirmed_epoch = (BUG == REUSE_MIRROR_ANSWER) * clients[client].confirmed_epoch;
    clients[client].has_observed = client;
    clients[client].observed_value = client * requests[node].value
  :: else
  fi;
  clear_request(node)
}

/* P2: no other node is the primary of a later epoch. Fencing: the attachment is current. */
inline check_right_to_serve(node) {
  for (other : 0 .. NODE_COUNT - 1) {
    assert(!(is_primary(other) && view(other).epoch > view(node).epoch))
  }
  assert(!requests[node].is_forbidden)
}

/* P2: the read is not stale, and the block changes only by the attachment's own writes. */
inline complete_read(node, client) {
  assert(!requests[node].is_awaited || requests[node].value >= clients[client].value);
  assert(!requests[node].is_awaited || !clients[client].has_observed ||
         requests[node].value == clients[client].observed_value);
  complete_operation(node, client)
}

inline log_write(node) {
  assert(!requests[node].is_forbidden);
  replicas[node].previous_value = replicas[node].value;
  replicas[node].is_unflushed = true;
  replicas[node].is_in_doubt = true;
  replicas[node].value = requests[node].value;
  replicas[node].sequence++;
  replicas[node].can_forget_config = false
}

#define self replicas[n]
#define peer replicas[peer_of(n)]
#define request requests[n]
#define requester clients[view(n).attachment]
#define can_sequence_write                                                   \
  (self.is_paired && !self.is_unflushed && self.sequence < MAX_SEQUENCE && \
   (CLIENT_COUNT == 1 || view(n).attachment == 1 || self.has_first_writer))

/* What a node does for clients. */
proctype Frontend(byte n) {
  do
  /* The client opens a session, which ends the previous one, and sends or resends its request. */
  :: d_step {
      is_primary(n) && requester.operation != IDLE && request.state < WRITE_LOGGED ->
      for (other : 0 .. NODE_COUNT - 1) {
        requests[other].is_awaited =
            requests[other].is_awaited && view(other).attachment != view(n).attachment
      }
      clear_request(n);
      request.state = (requester.operation == READING -> READ_SENT : WRITE_SENT);
      request.value = (requester.operation == READING -> 0 : requester.value);
      request.is_awaited = true;
      request.is_forbidden = requester.is_forbidden
    }
  :: d_step {
      request.state == READ_SENT &&
      (!self.has_first_writer || view(n).attachment == 0 || self.is_paired || BUG == READ_UNSETTLED) ->
      request.state = READ_EXECUTED;
      request.value = self.value;
      request.is_delegated = HAS_OVERLAP && (self.is_paired || BUG == DELEGATE_UNPAIRED);
      request.is_in_doubt = self.is_in_doubt && BUG != NO_IN_DOUBT_WAIT
    }
  :: d_step {
      request.state == READ_EXECUTED && !request.is_in_doubt && has_proof(n) ->
      check_right_to_serve(n);
      complete_read(n, view(n).attachment)
    }
  /* A mirror answers a client, before or after the primary has executed the read. */
  :: d_step {
      HAS_OVERLAP && self.kind == MEMBER && !is_primary(n) && requester.operation == READING &&
      (self.is_paired || BUG == ANSWER_UNPAIRED) ->
      requester.confirmed_epoch = view(n).epoch
    }
  /* The client has both answers. The epoch stands for the pairing id, which is more specific. */
  :: d_step {
      request.state == READ_EXECUTED && !request.is_in_doubt && request.is_delegated &&
      request.is_awaited && requester.confirmed_epoch == view(n).epoch ->
      assert(!request.is_forbidden);
      complete_read(n, view(n).attachment)
    }
  :: d_step {
      request.state == WRITE_SENT && (has_proof(n) || BUG == NO_WRITE_PROOF) ->
      request.state = WRITE_PROVEN
    }
  /* Both members record the writer before its first write. */
  :: d_step {
      CLIENT_COUNT > 1 && (request.state == WRITE_PROVEN || HAS_OVERLAP) && view(n).attachment == 0 &&
      is_connected(n) ->
      self.has_first_writer = true;
      peer.has_first_writer = true
    }
  :: d_step {
      request.state == WRITE_PROVEN && can_sequence_write ->
      request.state = WRITE_LOGGED;
      log_write(n);
      if
      :: is_connected(n) -> set_transfer(peer_of(n), self.sequence, self.value, false)
      :: else
      fi
    }
  /* A write without proof goes to the mirror first. */
  :: d_step {
      HAS_OVERLAP && request.state == WRITE_SENT && can_sequence_write ->
      request.state = WRITE_FORWARDED;
      if
      :: is_connected(n) || BUG == ACCEPT_UNPAIRED ->
        /* The mirror can log it at once. */
        assert(!request.is_forbidden);
        set_transfer(peer_of(n), self.sequence + 1, request.value, false)
      :: else
      fi
    }
  :: d_step {
      request.state == WRITE_ACCEPTED || (request.state == WRITE_FORWARDED && BUG == LOG_BEFORE_ANSWER) ->
      request.state = (request.state == WRITE_ACCEPTED -> WRITE_MIRRORED : WRITE_LOGGED);
      log_write(n)
    }
  :: d_step {
      (request.state == WRITE_MIRRORED || (request.state == WRITE_LOGGED && BUG == NO_MIRROR_WAIT)) &&
      (!self.is_unflushed || BUG == NO_PRIMARY_FLUSH) ->
      commit_log(n);
      complete_operation(n, view(n).attachment)
    }
  od
}

/* What a node does with its peer, the controller and its disk. */
proctype Backend(byte n) {
  do
  :: d_step { self.is_unflushed -> flush_log(n) }
  /* A transfer arrives. Only the next sequence number applies. */
  :: d_step {
      transfers[n].sequence != 0 ->
      if
      :: is_open(n) && transfers[n].sequence == self.sequence + 1 ->
        flush_log(n);
        self.sequence++;
        self.can_forget_config = false;
        self.value = transfers[n].value;
        self.is_in_doubt = true;
        if
        :: !transfers[n].is_rejoin && is_connected(n) &&
           requests[peer_of(n)].state == WRITE_LOGGED ->
          requests[peer_of(n)].state = WRITE_MIRRORED
        :: !transfers[n].is_rejoin && is_connected(n) &&
           requests[peer_of(n)].state == WRITE_FORWARDED ->
          requests[peer_of(n)].state = WRITE_ACCEPTED
        :: else
        fi
      :: else
      fi;
      set_transfer(n, 0, 0, false)
    }
  /* The committed sequence reaches the mirror. */
  :: d_step { self.is_in_doubt && is_connected(n) && !peer.is_in_doubt &&
              peer.sequence == self.sequence -> commit_log(n) }
  /* Rejoin. */
  :: d_step {
      is_primary(n) && is_open(n) && !self.is_paired && is_open(peer_of(n)) &&
      peer.version == self.version ->
      flush_log(n);
      flush_log(peer_of(n));
      leave_pair(peer_of(n));
      if
      :: self.sequence == peer.sequence ->
        assert(self.value == peer.value);
        commit_log(n);
        commit_log(peer_of(n));
        set_transfer(n, 0, 0, false);
        set_transfer(peer_of(n), 0, 0, false);
        self.is_paired = true;
        peer.is_paired = true;
        self.has_first_writer = false;
        peer.has_first_writer = false
      :: self.sequence > peer.sequence ->
        set_transfer(peer_of(n), peer.sequence + 1, self.value, true)
      :: else -> set_transfer(n, self.sequence + 1, peer.value, true)
      fi
    }
  /* This end sees its connection fail. */
  :: d_step { self.is_paired -> leave_pair(n) }
  /* A crash and a restart. */
  :: d_step {
      self.kind == MEMBER ->
      leave_pair(n);
      clear_request(n);
      set_transfer(n, 0, 0, false);
      self.has_lease = false;
      self.is_sealed = self.is_sealed && BUG != VOLATILE_SEAL;
      if
      :: self.is_unflushed ->
        self.sequence--;
        self.value = self.previous_value;
        flush_log(n)
      :: else
      fi
    }
  /* A restart with an old disk. */
  :: d_step {
      HAS_OLD_DISK && n == 0 && self.kind == MEMBER && !self.is_unflushed ->
      leave_pair(n);
      clear_request(n);
      set_transfer(n, 0, 0, false);
      self.has_lease = false;
      self.is_sealed = false;
      self.version = self.version - self.can_forget_config;
      self.can_forget_config = false;
      self.is_unchecked = true
    }
  /* The controller's answer waits for the node's cutover, and voids its other proposals. */
  :: d_step {
      self.is_unchecked && self.version >= visible_version(n) && !(is_withheld && latest.primary == n) ->
      self.is_unchecked = false;
      proposals[n].epoch = 0;
      proposals[n].candidate = 0
    }
  :: d_step { self.is_unchecked && BUG == REJOIN_ON_TIMEOUT -> self.is_unchecked = false }
  /* A config arrives from anyone who knows it: the next one, or the newest. */
  :: d_step { self.version < visible_version(n) && self.kind != ABSENT ->
              apply_config(n, self.version + 1) }
  :: d_step { self.version < visible_version(n) && self.kind != ABSENT ->
              newest_version = visible_version(n); apply_config(n, newest_version) }
  /* A lease follows every config that the controller has sent. It expires at any time. */
  :: d_step { HAS_READS && is_primary(n) && !self.is_unchecked && self.version >= visible_version(n) ->
              self.has_lease = true }
  :: d_step { self.has_lease -> self.has_lease = false }
  /* Seal, and propose unchanged members. */
  :: d_step {
      self.kind == MEMBER && !self.is_unchecked && view(n).epoch < MAX_EPOCH && NODE_COUNT > 2 ->
      flush_log(n);
      leave_pair(n);
      self.is_sealed = true
    }
  :: d_step { self.is_sealed -> propose(n, NOBODY) }
  od
}

/* The final pass of a copy from n to `candidate`, and the proposal that follows it. */
proctype Cutover(byte n; byte candidate) {
  do
  :: d_step {
      self.is_sealed && candidate != peer_of(n) && replicas[candidate].kind == ABSENT &&
      view(candidate).epoch <= view(n).epoch ->
      replicas[candidate].kind = COMPLETE_CANDIDATE;
      replicas[candidate].version = self.version;
      replicas[candidate].sequence = self.sequence;
      replicas[candidate].value = self.value;
      replicas[candidate].is_in_doubt = self.is_in_doubt;
      propose(n, candidate)
    }
  od
}

#define can_change_epoch (!is_withheld && latest.epoch < MAX_EPOCH)

/* The controller handles the proposal of n. */
proctype Arbiter(byte n) {
  do
  :: d_step {
      proposals[n].epoch != 0 && can_change_epoch ->
      if
      :: proposals[n].candidate == NOBODY ->
        commit_config(latest.epoch + 1, latest.primary, latest.mirror, latest.attachment)
      :: else -> commit_config(latest.epoch + 1, n, proposals[n].candidate, latest.attachment)
      fi;
      proposals[n].epoch = 0;
      proposals[n].candidate = 0
    }
  od
}

#define old_primary replicas[configs[published_version].primary]
#define has_stored_detach(n) (view(n).attachment == 1)

proctype Controller() {
  do
  /* Failover, whether or not the primary has failed. */
  :: d_step {
      can_change_epoch ->
      commit_config(latest.epoch + 1, latest.mirror, latest.primary, latest.attachment)
    }
  :: d_step {
      is_withheld && (configs[old_primary.version].epoch == latest.epoch ||
                      !old_primary.has_lease || BUG == NO_LEASE_WAIT) ->
      published_version = latest_version
    }
  :: d_step {
      latest.attachment < CLIENT_COUNT - 1 ->
      commit_config(latest.epoch, latest.primary, latest.mirror, 1)
    }
  :: d_step {
      !is_withheld && (has_stored_detach(latest.primary) ||
                       (has_stored_detach(latest.mirror) && !replicas[latest.primary].has_lease)) ->
      is_fenced = true
    }
  :: d_step {
      BUG == FENCE_BY_LEASE_EXPIRY && !is_withheld && latest.attachment == 1 &&
      !replicas[latest.primary].has_lease && !replicas[latest.mirror].has_lease ->
      is_fenced = true
    }
  od
}

#define can_start(client) \
  (clients[client].operation == IDLE && (client == 0 || is_fenced))

proctype Guest(byte client) {
  do
  :: d_step {
      can_start(client) && HAS_READS ->
      clients[client].operation = READING;
      clients[client].value = visible_value;
      clients[client].is_forbidden = client == 0 && is_fenced
    }
  /* The first client restarts and forgets its write, which may still take effect. */
  :: d_step {
      client == 0 && clients[client].operation == WRITING && HAS_READS ->
      for (other : 0 .. NODE_COUNT - 1) {
        requests[other].is_awaited = requests[other].is_awaited && view(other).attachment != client
      }
      clients[client].operation = IDLE;
      clients[client].value = 0;
      clients[client].is_forbidden = false
    }
  :: d_step {
      can_start(client) && write_count < MAX_WRITE_COUNT ->
      write_count++;
      clients[client].operation = WRITING;
      clients[client].value = write_count;
      clients[client].is_forbidden = client == 0 && is_fenced
    }
  od
}

/* P1 and P3: both members of the committed config durably hold all that clients have seen. */
#define is_replicated (holds_visible_value(latest.primary) && holds_visible_value(latest.mirror))

proctype Monitor() {
  do
  :: d_step { !is_replicated -> assert(is_replicated) }
#ifdef WITNESS
  /* Fails if the bounds let the last write complete on a new member in the last epoch. */
  :: d_step {
      latest.epoch == MAX_EPOCH && latest.primary == NODE_COUNT - 1 &&
      requests[latest.primary].state == WRITE_MIRRORED &&
      requests[latest.primary].value == MAX_WRITE_COUNT -> assert(false)
    }
#endif
  od
}

init {
  byte n, candidate;
  atomic {
    configs[0].epoch = 1;
    configs[0].mirror = 1;
    replicas[0].kind = MEMBER;
    replicas[1].kind = MEMBER;
    for (n : 0 .. NODE_COUNT - 1) {
      run Frontend(n);
      run Backend(n);
      run Arbiter(n);
      for (candidate : 0 .. NODE_COUNT - 1) {
        if
        :: candidate != n -> run Cutover(n, candidate)
        :: else
        fi
      }
    }
    for (n : 0 .. CLIENT_COUNT - 1) { run Guest(n) }
    run Controller();
    run Monitor()
  }
}
